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

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

type sizedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.free.Load()}, nil
}

// halfEmptyDisk is for a test that looks at a released folder. A node deletes that at once if
// less than a quarter of its disk is free, as may be so of the real one.
func halfEmptyDisk() *sizedDisk {
	disk := &sizedDisk{FS: vfs.Default}
	disk.free.Store(50 << 30)
	return disk
}

func TestStoreSetAsideIsNamedAndKeptUntilItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	disk := halfEmptyDisk()
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if i == 0 {
			cfg.FS = disk
		}
	}})
	check, aside := write(t, c), filepath.Join(c.Dir(0), "store.aside")
	kept := func() bool { _, err := os.Stat(aside); return err == nil }
	c.Stop(0)
	scribble(t, filepath.Join(c.Dir(0), "store"))
	disk.free.Store(100 << 20)
	c.Restart(0)
	eventually(t, "the alert", func() bool {
		_, metrics := fetch(t, c.Node(0), nil, "/metrics")
		return strings.Contains(metrics, "\nseam_kept_blocking 1\n")
	})

	disk.free.Store(50 << 30)
	c.WaitHealthy()
	c.WaitStatus("the folder to be named", func(s *seampb.StatusResponse) bool {
		return slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return slices.Contains(n.Kept, aside) })
	})
	if !kept() {
		t.Fatal("it was deleted too soon")
	}
	disk.free.Store(20 << 30)
	eventually(t, "the folder to be deleted", func() bool { return !kept() })
	check()
}

func TestStoreThatCannotBeReadIsRebuilt(t *testing.T) {
	t.Parallel()
	var lost os.FileInfo
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt {
			if info, err := os.Stat(op.Path); err == nil && os.SameFile(info, lost) {
				return syscall.EIO
			}
		}
		return nil
	}))
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if i == 0 && lost != nil {
			cfg.FS = disk
		}
	}})
	check, old := write(t, c), c.Node(0).StoreID()
	c.Stop(0)
	segments, _ := filepath.Glob(filepath.Join(c.Dir(0), "store", "log", "*.log"))
	lost, _ = os.Stat(segments[0])
	c.Restart(0)
	if c.Node(0).StoreID() == old {
		t.Fatal("the store was not replaced")
	}
	c.WaitStatus("the old store to be forgotten", func(s *seampb.StatusResponse) bool {
		return !slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.Store == old })
	})
	c.WaitHealthy()
	c.Kill(1)
	check()
}

func TestDamagedStoresAreKeptWhileTheirRangesHaveNoMajority(t *testing.T) {
	checkDamagedStoresAreKept(t, "store")
}

func TestStoresThatWereSetAsideAreKeptWhileTheirRangesHaveNoMajority(t *testing.T) {
	checkDamagedStoresAreKept(t, "store.aside")
}

func checkDamagedStoresAreKept(t *testing.T, folder string) {
	t.Parallel()
	disk := &sizedDisk{FS: vfs.Default}
	disk.free.Store(20 << 30)
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	write(t, c)
	exists := func(i int, name string) bool { _, err := os.Stat(filepath.Join(c.Dir(i), name)); return err == nil }
	c.Kill(2)
	_, err := connect(t, c.Endpoints()[:2], nil).Put(t.Context(), []byte("late"), []byte("only on two"))
	must(t, err)
	for i := range 2 {
		stopped := c.Node(i)
		c.Kill(i)
		scribble(t, filepath.Join(c.Dir(i), "store"))
		must(t, os.WriteFile(filepath.Join(c.Dir(i), "store", "marked"), nil, 0o600))
		if folder != "store" {
			must(t, stopped.SetAsideUnasked()) // as ef3e152a did
		}
	}
	for i := range 3 {
		c.Restart(i)
	}

	// Room is short, so the folders are due, and are looked at every three seconds.
	time.Sleep(7 * time.Second)
	if !exists(0, folder+"/marked") || !exists(1, folder+"/marked") {
		t.Fatal("the last copy of a write was deleted")
	}
}

func TestDamagedStoreIsNotDeletedOnAnotherClustersWord(t *testing.T) {
	t.Parallel()
	disk := &sizedDisk{FS: vfs.Default}
	disk.free.Store(20 << 30)
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	write(t, c)
	for i := range 3 {
		c.Kill(i)
	}
	for i := range 3 {
		scribble(t, c.Dir(i))
		c.Restart(i)
	}
	_, err := c.Admin(0).Init(t.Context(), &seampb.InitRequest{})
	must(t, err)
	c.WaitHealthy()
	time.Sleep(7 * time.Second) // room is short, so the folders are due
	for i := range 3 {
		if _, err := os.Stat(filepath.Join(c.Dir(i), "store.aside")); err != nil {
			t.Errorf("the old cluster's data was deleted: %v", err)
		}
	}
}
