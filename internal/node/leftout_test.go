package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/membership"
)

// markRecovered gives a stopped machine's folder the lineage that a recovery in place by an earlier version left.
func (m *machine) markRecovered() {
	saved, err := membership.Load(vfs.Default, m.dir)
	must(m.site.t, err)
	id := saved.Identity()
	id.Lineage = []uint64{7}
	must(m.site.t, membership.Folder{FS: vfs.Default, Dir: m.dir}.Bind(id))
}

func TestNodeThatAnOldRecoveryLeftOutNeverRejoins(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	leftOut := all[2]
	s.kill(all...)
	all[0].markRecovered()
	all[1].markRecovered()
	s.start(all...)
	eventually(t, "the node to stop", func() bool { return len(leftOut.node.Failed()) > 0 })
	if err := <-leftOut.node.Failed(); !errors.Is(err, membership.ErrLeftBehind) {
		t.Fatalf("it ended with %v", err)
	}
	s.expect("old", all[:2]...)
	s.kill(all...)
	if err := leftOut.tryStart(); !errors.Is(err, membership.ErrLeftBehind) {
		t.Fatalf("it started again, with %v", err)
	}
}

// The copy may be the last of keys whose range has gone back.
func TestCopyOfAReplicaOutlastsAnOldRecovery(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all, disk := s.found(3), halfEmptyDisk()
	s.kill(all...)
	for _, m := range all {
		m.markRecovered()
	}
	all[2].fs = disk
	copied := filepath.Join(all[2].dir, "store", "diverged", "range-1-replica-9.jsonl")
	must(t, os.MkdirAll(filepath.Dir(copied), 0o700))
	must(t, os.WriteFile(copied, nil, 0o600))
	s.start(all...)
	s.awaitWhole(all...)

	disk.free.Store(20 << 30)
	time.Sleep(7 * time.Second) // room is short, so the copy is due
	if _, err := os.Stat(copied); err != nil {
		t.Errorf("the copy was deleted: %v", err)
	}
}

func TestRecoveredStoreInItsOriginalsFolderIsNotLoaded(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	all := s.found(3)
	m, recovered := all[0], all[0].node.StoreID()
	s.kill(all...)
	identity := filepath.Join(m.dir, "CLUSTER")
	original, err := os.ReadFile(identity)
	must(t, err)
	m.markRecovered()
	s.start(m) // for the store to record it
	m.kill()
	must(t, os.WriteFile(identity, original, 0o600))
	if s.start(all...); m.node.StoreID() == recovered {
		t.Fatal("it runs the recovered store")
	}
	s.expect("old", all...)
}
