//go:build knownbugs

package scenario

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// B never had the key, and C is gone before B is back. C returns with the right value, to find that it has been replaced.
func TestWrongLeaderIsFoundOutByAReplicaThatWasReplacedWhileAway(t *testing.T) {
	if knownbug.Shows(t, "copied-before-a-check") { // every time
		return
	}
	s := startWithAWrongLeader(t, "crash B kill", "put a 1", "fill b e 10", "run 2s", "crash C kill")
	do(t, s, "start B", "run 5s", "join", "run 30s", "start C", "run 30s")
	if got := do(t, s, "on D get a recent"); got != "a=1\n" && !strings.Contains(got, "UNAVAILABLE") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
