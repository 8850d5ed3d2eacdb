package node_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// frameSpoiler fails one sync of a frame, once it is armed, and leaves its new sectors unreadable.
type frameSpoiler struct {
	*scarredDisk
	armed atomic.Bool
}

type spoiledFile struct {
	vfs.File
	disk     *frameSpoiler
	name     string
	unsynced [][2]int64
}

func (d *frameSpoiler) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.scarredDisk.OpenReadWrite(name, c, opts...)
	if err != nil || !strings.Contains(name, "store/log/") {
		return f, err
	}
	return &spoiledFile{File: f, disk: d, name: name}, nil
}

func (f *spoiledFile) WriteAt(p []byte, offset int64) (int, error) {
	f.unsynced = append(f.unsynced, [2]int64{(offset + 511) &^ 511, offset + int64(len(p))})
	return f.File.WriteAt(p, offset)
}

func (f *spoiledFile) SyncData() error {
	writes := f.unsynced
	f.unsynced = nil
	if len(writes) != 1 || writes[0][1]-writes[0][0] < 1024 || !f.disk.armed.Swap(false) {
		return f.File.SyncData()
	}
	f.disk.locked(func() {
		for _, w := range writes {
			f.disk.addScar(f.name, w[0], w[1])
		}
	})
	return syscall.EIO
}

func TestFailedWritesOfEveryLogThatCannotBeReadBackCostNoStore(t *testing.T) {
	t.Parallel()
	var disks [3]frameSpoiler
	c := testcluster.Start(t, testcluster.Config{Nodes: len(disks), Prepare: func(i int, cfg *node.Config) {
		disks[i].scarredDisk, cfg.FS = &scarredDisk{FS: vfs.Default}, &disks[i]
	}})
	c.WaitHealthy()
	check, kv := write(t, c), connect(t, c.Endpoints(), nil)
	for i := range disks {
		id := c.Node(i).StoreID()
		disks[i].armed.Store(true)
		eventually(t, "the store to fail and open again", func() bool {
			_, _ = kv.Put(briefly(t), []byte("k"), make([]byte, 2<<10))
			_, metrics := fetch(t, c.Node(i), nil, "/metrics")
			return c.Node(i).StoreID() != id || strings.Contains(metrics, "\nseam_store_reopens_total 1\n") && strings.Contains(metrics, "\nseam_store_up 1\n")
		})
		if c.WaitHealthy(); c.Node(i).StoreID() != id {
			t.Errorf("the store of node %d was replaced", i)
		}
	}
	check()
}
