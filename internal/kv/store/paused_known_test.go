//go:build knownbugs

package store

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The paused replica has the longest log, and counts votes by the voters that it has applied.
func TestPausedReplicaHandsItsLogOnThoughAVoterWasReplaced(t *testing.T) {
	if knownbug.Shows(t, "paused-behind-its-voters") {
		return
	}
	c := newStepped(t)
	leader, _ := c.pauseAndMove(true)
	c.leavePausedAhead(leader, c.stores[3])
}
