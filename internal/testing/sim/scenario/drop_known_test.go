//go:build knownbugs

package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func startWithQuickDeaths(t *testing.T) *Script {
	config := Config()
	config.Settings.NodeDeadAfter = 2 * time.Second
	s := start(t, config)
	do(t, s, "transfer a A", "put a 1", "put x 7", "join", "settle")
	return s
}

// C is away for long enough to be dropped. B dies during the refill, and C returns, so two of the three disks are up.
func TestRangeServesOnceItsDroppedVoterIsBack(t *testing.T) {
	if knownbug.Shows(t, "early-drop-strands") {
		return
	}
	s := startWithQuickDeaths(t)
	do(t, s, "drop refill >D snapshot", "crash C kill", "run 6s", "crash B kill", "start C", "run 20s")
	if got := do(t, s, "get a"); got != "a=1\n" {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}

// This is the second story of the script last_copy_of_a_right_half, with the default node.drop-after.
func TestRightHalfServesFromItsLastCopyThoughThatWasDropped(t *testing.T) {
	if knownbug.Shows(t, "early-drop-strands") {
		return
	}
	s := startWithQuickDeaths(t)
	do(t, s, "on C get x recent", "partition away C A,B,D", "split g", "drop right >D (r2|snapshot.*r2)", "until ^D r1 .*live", "run 5s")
	do(t, s, "crash A,B kill", "release away right", "run 20s", "start A", "run 20s")
	if got := do(t, s, "get x"); !strings.Contains(got, "x=7") {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
