//go:build knownbugs

package node_test

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Of the peers that it knew, one has been restored and the others replaced, so none is an heir.
func TestNodeThatWasOffDuringARestoreAndRemovalsRejoins(t *testing.T) {
	if knownbug.Shows(t, "F31") {
		return
	}
	s := newSite(t)
	s.settings.NodeDeadAfter = 2 * time.Second
	all := s.found(4)
	rest, away := all[:3], all[3]
	backup := rest[0].backUp()
	s.put("later", all...)
	letSyncsBeHeard()
	s.powerOff(rest[1]) // which has the others save what they have heard
	s.start(rest[1])
	s.awaitWhole(all...)
	letSyncsBeHeard()
	away.kill()
	s.awaitWhole(rest...)

	rest[0].replaceDisk(backup)
	s.start(rest[0])
	s.awaitWhole(rest...)
	s.replace(rest[1], rest)
	s.replace(rest[2], rest)
	s.start(away)
	s.awaitWhole(all...)
}
