//go:build knownbugs

package scenario

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// C is a copy of B, so the two cannot outvote A, which is behind the log when it objects.
func TestDisputeWithAnObjectorEndsAfterAReboot(t *testing.T) {
	if knownbug.Shows(t, "dispute-behind-reboot") {
		return
	}
	s := startWithAWrongLeader(t)
	do(t, s, "transfer a B", "run 2s", "crash C kill", "fill b e 10", "run 2s", "crash A kill", "start C", "run 15s", "fill b e 10", "run 2s")
	do(t, s, "start A", "until ^B r1 .*disputed", "crash C power-loss", "start C", "run 5s")
	if got := do(t, s, "keep a B", "run 10s", "get a"); got != "a=1\n" {
		t.Errorf("got %s%s", got, s.Status())
	}
}

func TestWrongReplicaThatObjectsDuringARebootIsRefilled(t *testing.T) {
	if knownbug.Shows(t, "dispute-behind-reboot") {
		return
	}
	expectRefillDuringAReboot(t, "run 5s")
}

func TestWrongLeaderThatIsContradictedDuringARebootIsFoundOut(t *testing.T) {
	if knownbug.Shows(t, "dispute-behind-reboot") {
		return
	}
	s := startWithAWrongLeader(t, "crash B kill", "fill b e 10", "run 2s")
	do(t, s, "crash C power-loss", "start B", "run 5s", "start C", "run 30s")
	expectUndecided(t, s)
	do(t, s, "keep a C")
	expectRightEverywhere(t, s)
}
