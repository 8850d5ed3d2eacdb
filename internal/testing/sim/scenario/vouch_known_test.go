//go:build knownbugs

package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// B never had the key, and C is gone before B is back. C returns with the right value, to find that it has been replaced.
func TestWrongLeaderIsFoundOutByAReplicaThatWasReplacedWhileAway(t *testing.T) {
	if knownbug.Shows(t, "copied-before-a-check") { // every time
		return
	}
	s := startWithAWrongLeader(t, "crash B kill", "put a 1", "fill b e 10", "run 2s", "crash C kill")
	do(t, s, "start B", "run 5s", "join", "run 30s", "start C", "run 30s")
	if got := do(t, s, "on B get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

// The same, but C is still a member. The snapshot of the left half clears its right value of y.
func TestWrongLeaderIsFoundOutByAReplicaThatMissedASplit(t *testing.T) {
	if knownbug.Shows(t, "copied-before-a-check") { // every time
		return
	}
	config := Config()
	config.Settings.LogMaxEntries, config.Settings.RangeCheckEvery = 8, 1000*time.Hour
	s := start(t, config)
	do(t, s, "transfer a A", "run 10s", "crash B kill", "put y 1", "fill b e 10", "run 2s", "crash C kill", "corrupt A y")
	do(t, s, "start B", "run 5s", "begin halves split m", "run 5s", "fill b e 10", "run 2s", "start C", "run 30s")
	if got := do(t, s, "on C get y recent"); got != "y=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
