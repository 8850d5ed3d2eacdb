package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
	"github.com/seamkv/seam/internal/ops/admin"
)

// These tests restore or lose two of a range's three disks, where some node or machine can tell.

// refuseInit fails the test unless "seam init --force" is refused, as on any node of a cluster.
func (m *machine) refuseInit() {
	m.site.t.Helper()
	if _, err := m.site.operator(m).Init(m.site.t.Context(), true); admin.Code(err) != codes.AlreadyExists {
		m.site.t.Fatalf("init --force ended with %v", err)
	}
}

// hearGoOn waits until the machine knows that the others are past any backup from before they started.
func (m *machine) hearGoOn(others ...*machine) {
	m.site.t.Helper()
	for _, other := range others {
		eventually(m.site.t, "a count of syncs to be heard", func() bool { return m.node.HasHeardGoOn(other.node) })
	}
}

// onlyGossip lets a node hear of the others, and take no part in their ranges.
func onlyGossip(lane transport.Lane) bool {
	return lane != transport.Lane_STORE && lane != transport.Lane_BULK && lane != transport.Lane_TUNNEL
}

// leaveThirdBehind has the third node hear the others get past their backups, and then miss the write of "new".
func (s *site) leaveThirdBehind(all []*machine) (backups []string) {
	backups = []string{all[0].backUp(), all[1].backUp()}
	s.put("later", all...)
	all[2].lead() // which shows that it has that write
	all[0].lead() // or the third would log the write that it cannot commit
	all[2].hearGoOn(all[:2]...)
	s.isolate(all[2])
	s.put("new", all[:2]...)
	return backups
}

func TestTwoDisksThatAreKnownToBeOldGiveNoAnswer(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	for i, backup := range s.leaveThirdBehind(all) {
		all[i].replaceDisk(backup)
	}
	s.isolate()
	s.start(all[:2]...)
	all[2].awaitNode("the wait to be reported", func(n *seampb.NodeStatus) bool { return len(n.WaitingFor) == 2 })
	all[1].refuseInit()
	s.expectOnly("new", electionsWait, all...)
	s.expectSalvaged("later", all[2])
}

func TestOldDiskAndDamagedDiskGiveNoAnswer(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	all[0].replaceDisk(s.leaveThirdBehind(all)[0])
	s.powerOff(all[1])
	scribble(t, filepath.Join(all[1].dir, "store"))
	s.isolate()
	s.start(all[:2]...)
	s.expectOnly("new", electionsWait, all...)
	if released, _ := filepath.Glob(filepath.Join(all[1].dir, "store.aside", "RELEASE")); len(released) > 0 {
		t.Error("the damaged store, which has the last copy of a write, is released for deletion")
	}
}

// backUpAndOutrunThird copies two folders whose logs are as long as the third's. The third then
// misses the write of "new", and hears only what the lanes that are left open tell it.
func (s *site) backUpAndOutrunThird(all []*machine, open func(transport.Lane) bool) (backups []string) {
	all[2].lead()
	s.put("old", all...)
	time.Sleep(time.Second) // for both followers to log it
	s.kill(all...)
	for _, m := range all[:2] {
		backups = append(backups, s.t.TempDir())
		must(s.t, os.CopyFS(backups[len(backups)-1], os.DirFS(m.dir)))
	}
	s.setCuts(func(a, _ *machine, lane transport.Lane) bool { return a == all[2] && !open(lane) })
	s.start(all...)
	s.put("new", all[:2]...)
	return backups
}

// The third node knows that both disks are old, but the one that counts the votes does not.
func TestTwoOldDisksGiveNoAnswerThoughTheNewsOfThemIsLate(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	backups := s.backUpAndOutrunThird(all, onlyGossip)
	all[2].hearGoOn(all[:2]...)
	for i, backup := range backups {
		all[i].replaceDisk(backup)
	}
	s.setCuts(func(a, b *machine, lane transport.Lane) bool {
		return a == all[2] && (b == all[1] || lane == transport.Lane_NEWS || lane == transport.Lane_TUNNEL)
	})
	s.start(all[:2]...)
	s.expectOnly("new", 2*electionsWait, all[0])
}

// No peer has heard them get further, but each machine's sync counter has.
func TestTwoDisksThatTheirSyncCountersShowToBeOldGiveNoAnswer(t *testing.T) {
	t.Parallel()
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

// No peer has heard them get further, and the earlier copies have run since.
func TestOldDisksGiveNoAnswerThoughOlderOnesRanBeforeThem(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	early := []string{all[0].backUp(), all[1].backUp()}
	s.awaitWhole(all...)
	for range 20 {
		s.put("between", all...)
	}
	later := s.backUpAndOutrunThird(all, func(transport.Lane) bool { return false })
	s.kill(all...)
	for i, m := range all[:2] {
		m.dir = early[i]
		s.start(m)
		m.kill()
		m.dir = later[i]
	}
	s.isolate()
	s.start(all...)
	s.expectOnly("new", 2*electionsWait, all...)
}

// The third node has heard the first get past its backup, so the operator is told.
func TestForcedRemovalBesideADiskThatIsKnownToBeOldLosesNoWrite(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	dead := all[1].node.StoreID()
	all[0].replaceDisk(s.leaveThirdBehind(all)[0])
	all[1].kill()
	s.isolate()
	s.start(all[0])
	all[2].awaitNode("the old disk to be reported", func(n *seampb.NodeStatus) bool { return slices.Equal(n.OldDisks, storesOf(all[0])) })
	if err := s.operator(all[2]).DeclareGone(t.Context(), &seampb.NodeStatus{Store: dead}); err == nil || !strings.Contains(err.Error(), "old copy") {
		t.Fatalf("the forced removal gave %v", err)
	}
	s.expectOnly("new", electionsWait, all[2])

	all[0].refuseInit()
	s.expectOnly("new", time.Second, all[2])
	s.expectSalvaged("later", all[2])
}

// Each machine knows that its folder was put back. The first two have since rebooted too.
func TestClusterThatWasPutBackWholeWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.putBackWhole()
	for _, m := range all[:2] {
		s.start(m)
		s.powerOff(m)
	}
	s.start(all...)
	for _, m := range all {
		m.refuseInit()
	}
	s.expectOnly("new", electionsWait, all...)
	if s.warned("old copies of their disks") == "" {
		t.Error("no log says why the range waits")
	}
	s.expectSalvaged("old", all...)
}

// putBackWhole returns three machines that are stopped, and have lost the write of "new". Their sync counters have not.
func (s *site) putBackWhole() []*machine {
	all := s.found(3)
	s.kill(all...)
	var backups []string
	for _, m := range all {
		backups = append(backups, s.t.TempDir())
		must(s.t, os.CopyFS(backups[len(backups)-1], os.DirFS(m.dir)))
	}
	s.start(all...)
	s.awaitWhole(all...)
	s.put("new", all...)
	all[0].hearGoOn(all...)
	s.kill(all...)
	for i, m := range all {
		m.dir = backups[i]
	}
	return all
}

// The forced removal was harmless when it was made, and the third voter has yet to catch up.
func TestDiskThatIsRestoredAfterAForcedRemovalGivesNoAnswer(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	dead, backup := all[1].node.StoreID(), s.leaveThirdBehind(all)[0]
	s.setCuts(func(a, _ *machine, lane transport.Lane) bool { return a == all[2] && !onlyGossip(lane) })
	all[1].kill()
	s.removeByForce([]uint64{dead}, all[0])
	all[0].replaceDisk(backup)
	s.isolate()
	s.start(all[0])
	s.expectOnly("new", electionsWait, all[2])
	s.expectSalvaged("later", all[2])
}

// Two rebooted nodes save their lists of peers once, can then save them no more, and lose power again.
func TestDisksThatCouldNotSaveTheirPeersAreNotTakenForOld(t *testing.T) {
	t.Parallel()
	savePeersOnlyOnce(t, false)
}

// Their one save fails too, but only after the file is in place.
func TestDisksThatCouldNotSyncTheirPeersAreNotTakenForOld(t *testing.T) {
	t.Parallel()
	savePeersOnlyOnce(t, true)
}

func savePeersOnlyOnce(t *testing.T, unsynced bool) {
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	s.powerOff(all...)
	s.setCuts(func(_, _ *machine, _ transport.Lane) bool { return true })
	for _, m := range all[:2] {
		var saves atomic.Int32
		var renamed atomic.Bool
		m.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "PEERS.new") && saves.Add(1) > 1 {
				return syscall.ENOSPC
			}
			if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "PEERS.new") {
				renamed.Store(true)
			} else if unsynced && op.Kind == errorfs.OpOpenDir && op.Path == m.dir && renamed.Swap(false) {
				return syscall.EIO
			}
			return nil
		}))
		s.start(m)
		eventually(t, "the list to be saved", func() bool { return saves.Load() > 0 })
		m.fs = nil
	}
	s.isolate()
	s.start(all[2])
	s.expectOnly("old", electionsWait, all...)

	s.powerOff(all...)
	s.start(all...)
	s.awaitWhole(all...)
	s.expect("old", all...)
}

// The third node leads all along, and hears the copies before it hears the newest disks.
func TestRangeGoesOnOnceOldDisksGiveWayToTheNewest(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	backups := []string{all[0].backUp(), all[1].backUp()}
	s.put("new", all...)
	all[2].lead()
	all[2].hearGoOn(all[:2]...)
	newest := []string{all[0].dir, all[1].dir}
	s.startOn(backups, all[:2]...)
	all[2].awaitNode("the old disks to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) == 2 })
	s.startOn(newest, all[:2]...)
	s.awaitWhole(all...)
	s.expect("new", all...)
}

// startOn turns the machines off together, and starts each on one of the folders.
func (s *site) startOn(dirs []string, machines ...*machine) {
	for i, m := range machines {
		m.replaceDisk(dirs[i])
	}
	s.start(machines...)
}

// The third node has been deposed unawares. Both copies acknowledge what it has logged since, and it then
// hears that one of them has rebooted, but nothing from the new process's replica.
func TestOldDiskCountsNoMoreForHavingBeenFollowed(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	all[2].lead() // so that the backups know of no later term than the third's
	var backups []string
	for _, m := range all[:2] {
		backups = append(backups, m.backUp())
		s.awaitWhole(all...)
	}
	s.put("later", all...)
	all[2].lead()
	all[2].hearGoOn(all[:2]...)
	s.isolate(all[2])
	s.put("logged by the third too", all[:2]...)
	s.put("new", all[:2]...)
	s.powerOff(all[:2]...)
	s.isolate()
	s.startOn(backups, all[:2]...)
	all[2].awaitNode("the old disks to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) == 2 })
	time.Sleep(time.Second) // for both to acknowledge
	s.setCuts(func(a, _ *machine, lane transport.Lane) bool { return a == all[0] && !onlyGossip(lane) })
	s.startOn(backups, all[0])
	s.expectOnly("new", 2*electionsWait, all[2])
}

// Two nodes move to other machines, and their folders are later put back on the first, whose counters stand still.
func TestCopiesAreNotProvedCurrentByTheCountersThatTheyLeftBehind(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	two, moved := all[:2], s.add(2, all...)
	s.kill(two...)
	var folders []string
	for _, m := range two {
		backup := t.TempDir()
		must(t, os.CopyFS(backup, os.DirFS(m.dir)))
		folders, m.dir = append(folders, m.dir), backup
	}
	s.startElsewhere(folders, moved...)
	s.put("new", append(moved, all[2])...)
	s.kill(append(moved, all[2])...)
	s.start(two...)
	s.expectOnly("new", electionsWait, two...)
}
