//go:build knownbugs

package node_test

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The nodes see what those of TestRecoveredBackupIsKeptOutThoughItsOriginalIsDown do, which must go on.
func TestMajorityThatReturnsAfterABackupWasRecoveredGivesNoOldAnswer(t *testing.T) {
	if knownbug.Shows(t, "originals-beside-a-restore") {
		return
	}
	s, all, _, backups := stoppedWithWitnesses(t, 0)
	s.start(all...)
	s.powerOff(all[0]) // the others remember a reboot through their restarts, and tell the backup by it
	s.start(all[0])
	s.awaitWhole(all...)
	s.put("before", all...)
	lost := storesOf(all[1:]...)
	s.kill(all...)
	s.startOn(backups[:1], all[0])
	must(t, s.operator(all[0]).Recover(t.Context(), lost, nil))
	s.put("new", all[0])
	s.start(all[1:]...)
	time.Sleep(5 * time.Second) // for them to meet
	s.expectOnly("new", 10*time.Second, all[1:]...)
}
