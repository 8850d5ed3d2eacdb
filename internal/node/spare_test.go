package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/salvage"
)

const heldWords = "stays as it is while its ranges may need it"

func (m *machine) hasSetAside() bool {
	kept, _ := filepath.Glob(filepath.Join(m.dir, "store.aside*"))
	return len(kept) > 0
}

// awaitHeld waits until a store that is gone or ousted has decided what to do, and requires that it has stayed.
func (m *machine) awaitHeld() {
	t := m.site.t
	t.Helper()
	eventually(t, "the store to be held", func() bool { return m.hasSetAside() || strings.Contains(m.site.warned(heldWords), m.addr) })
	if m.hasSetAside() {
		t.Fatal("a store that its range needs was set aside")
	}
}

func TestNewestDisksTakeOverFromCopiesThatRanElsewhere(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	two, third, copies := all[:2], all[2], s.add(2, all...)
	backups := []string{two[0].backUp(), two[1].backUp()}
	s.put("new", all...)
	third.lead()
	third.hearGoOn(two...)
	s.kill(two...)
	s.startElsewhere(backups, copies...)
	third.awaitNode("the old disks to be reported", func(n *seampb.NodeStatus) bool { return len(n.OldDisks) == 2 })
	s.kill(copies...)
	s.start(two...)
	s.expect("new", all...)
	if two[0].hasSetAside() || two[1].hasSetAside() {
		t.Error("a newest disk was set aside")
	}
}

// startElsewhere starts copies of folders on machines that cannot see their originals' sync counters.
func (s *site) startElsewhere(backups []string, machines ...*machine) {
	for _, backup := range backups {
		must(s.t, os.Remove(filepath.Join(backup, "WITNESS")))
	}
	s.startOn(backups, machines...)
}

// The first disk alone has the last write. An old copy of it has taken its place, and no range has recorded that.
func TestOustedStoreWithTheLastWriteStaysUntilItsCopyStops(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	a, b, c, copied := all[0], all[1], all[2], s.add(1, all...)[0]
	store, backup := a.node.StoreID(), a.backUp()
	s.awaitWhole(all...)
	c.kill()
	s.put("new", a, b)
	s.kill(a, b)
	s.start(c)
	s.startElsewhere([]string{backup}, copied)
	holds := func(m *machine) func(*seampb.NodeStatus) bool {
		return func(n *seampb.NodeStatus) bool {
			return n.Store == store && n.Addr == m.addr && n.State == seampb.NodeStatus_LIVE
		}
	}
	c.awaitNode("the copy to take over", holds(copied))
	s.start(a)
	a.awaitHeld()
	if a.node.Ready() == nil {
		t.Error("a node whose store serves nobody is ready")
	}
	copied.kill()
	c.awaitNode("the original to take over again", holds(a))
	s.start(b)
	s.expect("new", all...)
}

// goneWithTheLastWrite returns three machines. The first is gone, and has a write that only the second shares. That one is off.
func (s *site) goneWithTheLastWrite() []*machine {
	s.gated = true
	all := s.found(3)
	a, b, c := all[0], all[1], all[2]
	store := a.node.StoreID()
	s.isolate(c)
	s.put("new", a, b)
	s.kill(a, b)
	c.markGone(store)
	s.isolate()
	s.start(a)
	a.awaitHeld()
	return all
}

func TestGoneStoreStaysUntilItsRangesCanSpareIt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.goneWithTheLastWrite()
	s.start(all[1])
	eventually(t, "the store to be set aside", all[0].hasSetAside)
	s.awaitWhole(all...)
	s.expect("new", all...)
}

func TestSalvageReadsAGoneStoreThatWasNeeded(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.goneWithTheLastWrite()
	all[0].kill()
	s.start(all[0])
	s.salvage(all[2], "new", salvage.Support_SOUND)
	if all[0].hasSetAside() {
		t.Error("the store was set aside")
	}
}

// The error stands for a bad page that is met by some work which cannot be given up, such as the install of a snapshot.
func TestStoreThatABadPageStopsIsOpenedAgainWhileItIsNeeded(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	damaged, away := all[0], all[1]
	var armed atomic.Bool
	damaged.fs = errorfs.Wrap(halfEmptyDisk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if isSync && strings.Contains(op.Path, "/store/log/") && armed.Swap(false) {
			return pebble.ErrCorruption
		}
		return nil
	}))
	s.kill(damaged, away)
	s.start(damaged)
	kv := s.client(all[2])
	for _, value := range []string{"once", "twice"} {
		s.put("before", damaged, all[2])
		armed.Store(true)
		eventually(t, "a write after the stop", func() bool {
			met := !armed.Load()
			_, err := kv.Put(briefly(t), []byte("k"), []byte(value))
			return damaged.hasSetAside() || met && err == nil
		})
		if damaged.hasSetAside() {
			t.Fatalf("stopped %s, a store that its range needs was set aside", value)
		}
	}
	s.start(away)
	eventually(t, "the store to be set aside", damaged.hasSetAside)
	s.expect("twice", all...)
}

func TestSalvageNamesAStoreThatWasSetAside(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	all[0].kill()
	scribble(t, filepath.Join(all[0].dir, "store"))
	all[0].fs = halfEmptyDisk() // or the folder would soon be deleted for its room
	s.start(all[0])
	s.awaitWhole(all...)
	run, err := s.operator(all...).FindSurvivors(t.Context(), t.TempDir())
	must(t, err)
	if missing := strings.Join(run.Missing(), "\n"); !strings.Contains(missing, filepath.Join(all[0].dir, "store.aside")) {
		t.Errorf("it leaves out only %q", missing)
	}
}
