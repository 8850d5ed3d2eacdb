//go:build knownbugs

package scenario

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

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
