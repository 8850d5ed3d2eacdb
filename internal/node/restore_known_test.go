//go:build knownbugs

package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// An image has the very same files, and the reboot has lost the sync counter.
func TestFoundersDiskImageDoesNotServeAloneAfterAReboot(t *testing.T) {
	if knownbug.Shows(t, "F18") {
		return
	}
	s := newSite(t)
	founder := s.found(1)[0]
	founder.kill()
	image := t.TempDir()
	must(t, os.CopyFS(image, os.DirFS(founder.dir)))
	must(t, os.Remove(filepath.Join(image, "PEERS")))
	must(t, os.Link(filepath.Join(founder.dir, "PEERS"), filepath.Join(image, "PEERS")))
	s.start(founder)
	s.outgrow(founder, s.add(2, founder))
	founder.replaceDisk(image)
	s.start(founder)
	s.expectOnly("new", 2*soleVotersWait, founder)
}

// The founder is its own only seed.
func TestInitFoundsNoSecondClusterThoughEverySeedIsWiped(t *testing.T) {
	if knownbug.Shows(t, "F20") {
		return
	}
	s := newSite(t)
	founder := s.found(1)[0]
	s.outgrow(founder, s.add(2, founder))
	founder.replaceDisk("")
	s.start(founder)
	if _, err := s.operator(founder).Init(t.Context(), false); err == nil {
		s.expectOnly("new", electionsWait, founder)
	}
}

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
