package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// damage spoils the machine's store, and starts it again. It returns the store that is then set aside.
func (m *machine) damage() uint64 {
	old := m.node.StoreID()
	m.kill()
	scribble(m.site.t, filepath.Join(m.dir, "store"))
	m.site.start(m)
	m.awaitStore()
	return old
}

// damageSpared is damage for a store whose ranges spared it just before they lost their majority.
func (m *machine) damageSpared() uint64 {
	stopped := m.node
	m.kill()
	scribble(m.site.t, filepath.Join(m.dir, "store"))
	must(m.site.t, stopped.SetAsideUnasked())
	m.site.start(m)
	return stopped.StoreID()
}

// awaitStore waits while the node holds a store that cannot open.
func (m *machine) awaitStore() uint64 {
	eventually(m.site.t, "a store to run", func() bool { return m.node.StoreID() != 0 })
	return m.node.StoreID()
}

// awaitDisowned waits until some machines count a store as gone.
func (s *site) awaitDisowned(store uint64, machines ...*machine) {
	s.t.Helper()
	for _, m := range machines {
		eventually(s.t, "the damaged store to be gone", func() bool { return m.countsAsGone(store) })
	}
}

func (m *machine) countsAsGone(store uint64) bool {
	return slices.ContainsFunc(m.status().GetDeparted(), func(n *seampb.NodeStatus) bool { return n.Store == store && n.State == seampb.NodeStatus_GONE })
}

func TestDamagedStoreIsNotWaitedForThoughItsNodeRestartedWhileRefilling(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	damaged, dead, rebooted := all[0], all[1], all[2]
	s.put("new", all...)
	old := damaged.damage()
	damaged.kill()
	s.start(damaged)
	s.awaitWhole(all...)
	s.awaitDisowned(old, all...)

	lost := dead.node.StoreID()
	dead.kill()
	s.removeByForce([]uint64{lost}, damaged, rebooted)
	rebooted.awaitDropped(lost)
	s.powerOff(rebooted)
	s.start(rebooted)
	s.expect("new", damaged, rebooted)
}

func TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.settings.NodeDeadAfter = 2 * time.Second // a leader that never saw another store at the old address waits this long to replace it
	all := s.found(3)
	damaged, away := all[0], all[2]
	damaged.fs = halfEmptyDisk()
	away.kill() // so that no refill ends
	first := damaged.damageSpared()
	damaged.awaitNode("its peer", func(n *seampb.NodeStatus) bool { return n.Addr == all[1].addr && n.State == seampb.NodeStatus_LIVE })
	all[1].awaitNode("the second store", func(n *seampb.NodeStatus) bool {
		return n.Store == damaged.node.StoreID() && n.State == seampb.NodeStatus_LIVE
	})
	second := damaged.damageSpared()
	damaged.kill()
	damaged.listen = s.address()
	damaged.addr = damaged.listen
	s.start(damaged, away)
	s.awaitDisowned(first, all...)
	s.awaitDisowned(second, all...)
	eventually(t, "both folders to be released, and the list to go", func() bool {
		released, _ := filepath.Glob(filepath.Join(damaged.dir, "store.aside*", "RELEASE"))
		_, err := os.Stat(filepath.Join(damaged.dir, "DAMAGED"))
		return len(released) == 2 && os.IsNotExist(err)
	})
}

// The first folder may have writes that were given up when its backup took over, so only the operator may delete it.
func TestDamagedStoreWhosePlaceItsBackupTookIsNotReleased(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	m, backup := all[0], all[0].backUp()
	m.fs = halfEmptyDisk()
	s.awaitWhole(all...)
	s.kill(all[1:]...) // so that it is not replaced
	store := m.damageSpared()
	m.kill()
	must(t, os.Rename(filepath.Join(m.dir, "store.aside"), filepath.Join(backup, "store.aside")))
	m.replaceDisk(backup)
	s.start(all...)
	s.awaitWhole(all...)
	if m.damage() != store {
		t.Fatal("the backup did not run as the same store")
	}
	var released []string
	eventually(t, "a release", func() bool {
		released, _ = filepath.Glob(filepath.Join(m.dir, "store.aside*", "RELEASE"))
		return len(released) > 0
	})
	if want := []string{filepath.Join(m.dir, "store.aside.2", "RELEASE")}; !slices.Equal(released, want) {
		t.Errorf("got %v, want %v", released, want)
	}
}

// The node that it finds has lost its own store, and remembers nothing of its peers but their addresses.
func TestCopyFromBeforeAStoreJoinedDoesNotHaveItDeclaredGone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.add(3)
	damaged, restored, away := all[0], all[1], all[2]
	s.start(all...)
	unused := restored.backUp()
	_, err := s.operator(damaged).Init(t.Context(), false)
	must(t, err)
	s.awaitWhole(all...)
	away.kill()
	s.put("new", damaged, restored)

	store, newest := restored.node.StoreID(), restored.dir
	restored.replaceDisk(unused)
	lost := damaged.damageSpared()
	s.start(restored)
	restored.awaitNode("its peer", func(n *seampb.NodeStatus) bool { return n.Addr == damaged.addr && n.State == seampb.NodeStatus_LIVE })
	time.Sleep(2500 * time.Millisecond) // for it to look at its list twice
	if restored.countsAsGone(store) {
		t.Fatal("the only store with the last write was declared gone")
	}
	restored.replaceDisk(newest)
	s.start(restored, away)
	s.expectStranded(lost, all...)
	s.expectSalvaged("new", all...)
}

// No peer ever sees the new store at the old one's address.
func TestDamagedStoreIsReplacedAtOnceThoughItsNodeHasMoved(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	damaged := all[0]
	damaged.fs = halfEmptyDisk()
	damaged.listen = s.address()
	damaged.addr = damaged.listen
	damaged.damageSpared()
	s.awaitWhole(all...)
}
