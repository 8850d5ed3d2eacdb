package node_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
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

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/transport"
)

// electionsWait is ample for replicas that are a quorum to elect a leader and answer.
const electionsWait = 6 * time.Second

// letSyncsBeHeard gives gossip the time to spread each store's count of syncs.
func letSyncsBeHeard() { time.Sleep(3 * time.Second) }

func TestClusterReformsAfterRestartsWithoutANetwork(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(4)
	s.powerOff(all...)
	for _, m := range all {
		for range 17 {
			s.start(m)
			time.Sleep(50 * time.Millisecond) // for it to save its tenure
			s.powerOff(m)
		}
	}
	s.start(all...)
	s.awaitWhole(all...)
	s.expect("old", all...)
}

func TestOldDiskRejoinsAfterItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	backup := all[0].backUp()
	s.replace(all[1], all)
	s.replace(all[2], all)
	s.put("new", all...)

	all[0].replaceDisk(backup)
	s.start(all[0])
	s.awaitWhole(all...)
	s.expect("new", all[0])
}

func TestRestoresOneAtATimeAllRejoin(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	first := all[0].backUp()
	s.put("later", all...)
	letSyncsBeHeard()
	s.powerOff(all[2]) // which has the others save what they have heard
	s.start(all[2])
	s.awaitWhole(all...)
	second := all[1].backUp()
	s.put("new", all...)

	all[0].replaceDisk(first)
	s.start(all[0])
	s.awaitWhole(all...)
	s.replace(all[2], all)
	all[1].replaceDisk(second)
	s.start(all[1])
	s.awaitWhole(all...)
	s.expect("new", all[1])
}

// Of the peers that it knew, one has been restored and the others replaced, so none is an heir.
func TestNodeThatWasOffDuringARestoreAndRemovalsRejoins(t *testing.T) {
	t.Parallel()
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

func (m *machine) lead() {
	t, kv := m.site.t, m.site.client(m)
	eventually(t, "a transfer of leadership", func() bool { return kv.TransferLeader(briefly(t), []byte("k"), m.node.StoreID()) == nil })
}

// C has logged that a copy took B's place, but the news of it was held up. A is then restored.
func TestOustedOriginalMakesNoQuorumWithARestoredDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated, s.settings.NodeDeadAfter = true, time.Hour
	all := s.found(3)
	a, b, c, copied := all[0], all[1], all[2], s.add(1, all...)[0]
	backup := a.backUp()
	s.awaitWhole(all...)
	copied.replaceDisk(b.backUp())
	s.awaitWhole(all...)
	a.lead()

	s.setCuts(func(x, y *machine, lane transport.Lane) bool {
		return x == b || x == c && (y == copied || lane == transport.Lane_NEWS)
	})
	s.start(copied)
	a.awaitNode("the copy to be admitted", func(n *seampb.NodeStatus) bool {
		return n.Addr == copied.addr && n.State == seampb.NodeStatus_LIVE && n.Replicas == 1 && n.Waiting == 0
	})
	time.Sleep(2 * time.Second) // for the range to record it
	s.isolate(a, copied)
	s.put("new", a)

	copied.kill()
	a.replaceDisk(backup)
	s.isolate(copied)
	s.start(a)
	s.expectOnly("new", electionsWait, c)
}

// holds reports whether the machine's node is one of just three members of the first range.
func (m *machine) holds() bool {
	kv := m.site.client(m)
	defer kv.Close()
	ranges, err := kv.Ranges(briefly(m.site.t), nil, nil)
	return err == nil && len(ranges[0].Replicas) == 3 && slices.ContainsFunc(ranges[0].Replicas, func(r client.Replica) bool { return r.Store == m.node.StoreID() })
}

// B cannot save its list of peers while its range moves from ABC to BDE, and is then damaged.
// If it counted as gone, C and a restored A would ask neither D nor E, and revive ABC.
func TestDamagedStoreIsNotGoneWithoutItsSuccessors(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated, s.settings.NodeDeadAfter = true, 2*time.Second
	all := s.found(3)
	later := s.add(2, all...)
	a, b, c, d, e := all[0], all[1], all[2], later[0], later[1]
	var refusing atomic.Bool
	b.kill()
	b.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if refusing.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "PEERS.new") {
			return syscall.EIO
		}
		return nil
	}))
	s.start(b)
	s.awaitWhole(all...)
	backup := a.backUp()
	s.awaitWhole(all...)

	refusing.Store(true)
	c.kill()
	s.start(d)
	eventually(t, "D to replace C", d.holds)
	a.kill()
	s.start(e)
	eventually(t, "E to replace A", e.holds)
	s.put("new", b)

	b.kill()
	refusing.Store(false)
	s.isolate(d, e)
	scribble(t, filepath.Join(b.dir, "store"))
	a.replaceDisk(backup)
	s.start(c, a, b)
	s.expectOnly("new", electionsWait, c)
}

// removeByForce declares stores gone, in order.
func (s *site) removeByForce(stores []uint64, endpoints ...*machine) {
	operator := s.operator(endpoints...)
	for _, store := range stores {
		eventually(s.t, "a forced removal", func() bool { return operator.DeclareGone(s.t.Context(), &seampb.NodeStatus{Store: store}) == nil })
	}
}

// One machine has lost its disk, and is being refilled when the power fails, which empties its disk again.
func TestPowerCutDuringARefillNeedsASalvageUnlessTheLostStoreWasDeclaredGone(t *testing.T) {
	t.Parallel()
	for _, declared := range []bool{false, true} {
		t.Run(fmt.Sprint("declared=", declared), func(t *testing.T) {
			t.Parallel()
			cutPowerDuringARefill(t, declared)
		})
	}
}

func cutPowerDuringARefill(t *testing.T, declared bool) {
	s := newSite(t)
	s.settings.SnapshotRate = 256 << 10
	all := s.found(3)
	bad, sound := all[0], all[1:]
	kv := s.client(all...)
	for i := range 32 {
		value := bytes.Repeat([]byte{0}, 256<<10)
		rand.Read(value)
		_, err := kv.Put(t.Context(), fmt.Appendf(nil, "filler/%d", i), value)
		must(t, err)
	}
	lost := storesOf(bad)
	bad.replaceDisk("")
	s.start(bad)
	lost = append(lost, bad.node.StoreID())
	sound[0].awaitNode("the refill to begin", func(n *seampb.NodeStatus) bool { return n.Store == lost[1] && n.Replicas > 0 })
	time.Sleep(500 * time.Millisecond)
	if declared {
		s.removeByForce(lost[:1], sound...)
		sound[0].awaitDropped(lost[0])
	}
	s.powerOff(sound...)
	bad.replaceDisk("")
	s.start(all...)
	if declared {
		s.expect("old", sound...)
		return
	}
	s.expectStranded(lost[0], sound...)
	s.expectSalvaged("old", sound...)
}

// This time the refill is over, and only the leader has logged the promotion.
func TestSalvageLosesNothingAfterAPowerCutDuringAPromotion(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all := s.found(3)
	bad, sound := all[0], all[1:]
	lost := storesOf(bad)
	bad.replaceDisk("")
	s.isolate(bad)
	s.start(bad)
	lost = append(lost, bad.node.StoreID())
	promotion, err := (&wire.MemberChange{Kind: wire.MemberChange_ENTER_JOINT, Store: lost[1]}).MarshalVT()
	must(t, err)
	s.withheld.Store(&promotion)
	s.isolate()
	operator := s.operator(sound...)
	eventually(t, "the promotion to be logged", func() bool {
		return slices.ContainsFunc(sound, func(m *machine) bool {
			answer, _ := operator.Inspect(t.Context(), m.addr, new(seampb.InspectRequest))
			return slices.ContainsFunc(answer.GetReplicas(), func(r *seampb.ReplicaInfo) bool {
				return r.LoggedMemberChanges > 0 && r.Route.Range.OnStore(lost[1]) != nil
			})
		})
	})
	s.powerOff(sound...)
	bad.replaceDisk("")
	s.withheld.Store(nil)
	s.start(all...)
	s.expectStranded(lost[0], sound...)
	s.expectSalvaged("old", sound...)
}

// A node that has lost its list of peers meets a copy of its cluster first, and takes that side.
func TestKnownNodeBringsNoWordFromCopies(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.gated = true
	all, copies := s.found(3), s.add(3)
	s.kill(all...)
	for i, m := range copies {
		must(t, os.CopyFS(m.dir, os.DirFS(all[i].dir)))
	}
	s.isolate(copies...)
	s.start(slices.Concat(all, copies)...)
	s.awaitWhole(copies...)
	spare := s.add(1, all...)[0]
	s.start(spare)
	s.awaitWhole(append(all, spare)...)
	s.put("new", all...)
	letSyncsBeHeard()

	spare.kill()
	must(t, os.Remove(filepath.Join(spare.dir, "PEERS")))
	s.isolate(all...)
	spare.join = append(spare.join, copies[0].addr)
	s.start(spare)
	spare.awaitNode("it to meet the copies", func(n *seampb.NodeStatus) bool { return n.Addr == copies[0].addr && n.State == seampb.NodeStatus_LIVE })
	originals := storesOf(all...)
	s.isolate(copies...)
	time.Sleep(electionsWait)
	if !slices.Equal(storesOf(all...), originals) {
		t.Fatal("an original was set aside")
	}
	s.expect("new", all...)
}

// The founder writes CLUSTER more than once, and the earlier versions say that the first range has yet to be made.
func TestFounderWhoseClusterFileGoesBackFoundsNothingAgain(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]string{"alone": nil, "without its peers": {"PEERS"}, "or its store": {"PEERS", "store"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkEarlierClusterFile(t, lost)
		})
	}
}

func checkEarlierClusterFile(t *testing.T, lost []string) {
	s := newSite(t)
	s.gated, s.settings.NodeDeadAfter = true, 2*time.Second
	all := s.add(3)
	founder, spare := all[0], s.add(1, all...)[0]
	file, versions := filepath.Join(founder.dir, "CLUSTER"), make(chan []byte, 10)
	founder.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == file+".new" {
			version, _ := os.ReadFile(op.Path)
			versions <- version
		}
		return nil
	}))
	s.start(all...)
	_, err := s.operator(founder).Init(t.Context(), false)
	must(t, err)
	s.awaitWhole(all...)
	s.put("new", all...)
	founder.kill()
	founder.fs = nil
	s.start(spare)
	eventually(t, "the spare to replace the founder", spare.holds)
	s.start(founder)
	eventually(t, "the founder's replica to be cleared", func() bool {
		answer, err := s.operator(founder).Inspect(t.Context(), founder.addr, new(seampb.InspectRequest))
		return err == nil && len(answer.Replicas) == 0
	})

	founder.kill()
	must(t, os.WriteFile(file, <-versions, 0o600))
	for _, name := range lost {
		must(t, os.RemoveAll(filepath.Join(founder.dir, name)))
	}
	s.isolate(founder)
	s.start(founder)
	s.expectOnly("new", 2*time.Second, founder)
	s.isolate()
	s.awaitWhole(append(all, spare)...)
}

// The founder begins a new history at each reboot, and its folder records that before its store does.
func TestFoundingIsFinishedThoughASecondPowerCutInterruptsItToo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	founder := s.add(1)[0]
	var versions atomic.Int64
	founder.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "CLUSTER.new") && versions.Add(1) == 2 ||
			op.Kind == errorfs.OpOpenDir && op.Path == founder.dir && versions.Load() == 3 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	s.start(founder)
	if _, err := s.operator(founder).Init(t.Context(), false); err == nil {
		t.Fatal("the founding was not interrupted")
	}
	s.powerOff(founder)
	if founder.tryStart() == nil {
		t.Fatal("the restart was not interrupted")
	}
	s.powerOff(founder)
	founder.fs = nil
	s.start(founder)
	s.awaitWhole(founder)
	s.put("new", founder)
}
