//go:build knownbugs

package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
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

// backUpAndOutrunThird copies two folders whose logs are as long as the third's. The third then
// misses the write of "new", and hears only what the lanes that are left open tell it.
func (s *site) backUpAndOutrunThird(all []*machine, open func(transport.Lane) bool) (backups []string) {
	all[2].lead()
	s.put("old", all...)
	letSyncsBeHeard()
	s.kill(all...)
	for _, m := range all[:2] {
		backups = append(backups, s.t.TempDir())
		must(s.t, os.CopyFS(backups[len(backups)-1], os.DirFS(m.dir)))
	}
	s.setCuts(func(a, _ *machine, lane transport.Lane) bool { return a == all[2] && !open(lane) })
	s.start(all...)
	s.put("new", all[:2]...)
	letSyncsBeHeard()
	return backups
}

// The third node knows that both disks are old, but the one that counts the votes does not.
func TestTwoOldDisksGiveNoAnswerThoughTheNewsOfThemIsLate(t *testing.T) {
	if knownbug.Shows(t, "F25") {
		return
	}
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	backups := s.backUpAndOutrunThird(all, func(lane transport.Lane) bool { return lane == transport.Lane_NEWS || lane == transport.Lane_GREETING })
	for i, backup := range backups {
		all[i].replaceDisk(backup)
	}
	s.setCuts(func(a, b *machine, lane transport.Lane) bool {
		return a == all[2] && (b == all[1] || lane == transport.Lane_NEWS)
	})
	s.start(all[:2]...)
	s.expectOnly("new", 2*electionsWait, all[0])
}

// No peer has heard them get further, but each machine's sync counter has.
func TestTwoDisksThatTheirSyncCountersShowToBeOldGiveNoAnswer(t *testing.T) {
	if knownbug.Shows(t, "X1") {
		return
	}
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	for i, backup := range s.backUpAndOutrunThird(all, func(transport.Lane) bool { return false }) {
		all[i].kill()
		all[i].dir = backup
	}
	s.kill(all[2])
	s.isolate()
	s.start(all...)
	s.expectOnly("new", 2*electionsWait, all...)
}

// The third node has heard the first get past its backup, so the operator could be told.
func TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite(t *testing.T) {
	if knownbug.Shows(t, "X5") {
		return
	}
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	dead := all[1].node.StoreID()
	all[0].replaceDisk(s.leaveThirdBehind(all)[0])
	all[1].kill()
	s.isolate()
	s.start(all[0])
	all[2].awaitNode("the wait to be reported", func(n *seampb.NodeStatus) bool { return len(n.WaitingFor) > 0 })
	if s.operator(all[2]).DeclareGone(t.Context(), &seampb.NodeStatus{Store: dead}) == nil {
		s.expectOnly("new", 2*electionsWait, all[2])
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
