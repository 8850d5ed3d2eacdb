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

// B gets a new disk, and is refilled from A. Only a check of all three lets a range drop C, and that waits its turn.
// With a minute in place of the three seconds, all serve.
func TestDeadVoterIsDroppedSoonAfterARefill(t *testing.T) {
	if knownbug.Shows(t, "dead-voter-is-kept") {
		return
	}
	config := Config()
	config.Settings.NodeDeadAfter = 2 * time.Second
	s := start(t, config)
	do(t, s, "transfer a A", "put a 1")
	for _, key := range config.Keys[1:40] {
		do(t, s, "split "+key)
	}
	do(t, s, "settle", "run 30s", "crash B kill", "wipe B", "start B", "settle", "run 3s")
	do(t, s, "crash C power-loss", "drop refill >D snapshot", "join", "run 20s", "crash B power-loss", "start B", "run 20s")
	if got := do(t, s, "scan-all - -"); !strings.Contains(got, "a=1") {
		t.Errorf("a scan gives %s", got)
	}
}

// From six machines on, the first range is such a one.
func TestRangeOfFiveOutlastsAPowerCutWhileADeadVoterIsReplaced(t *testing.T) {
	if knownbug.Shows(t, "first-range-waits") {
		return
	}
	config := Config()
	config.Nodes, config.Policies, config.Settings.NodeDeadAfter = 5, true, 2*time.Second
	s := start(t, config)
	do(t, s, "replicas 5", "run 3s", "settle", "transfer a A", "put a 1", "drop refill >F snapshot", "crash E power-loss", "join", "run 20s")
	do(t, s, "crash A,B,C,D power-loss", "start A,B,C,D", "run 20s")
	if got := do(t, s, "get a"); got != "a=1\n" {
		t.Errorf("a read gives %s%s", got, s.Status())
	}
}
