package systemapi_test

import (
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A hookedDisk asks before it creates a file whose name has some prefix.
type hookedDisk struct {
	vfs.FS
	prefix string
	before func() error
}

func (d hookedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(d.PathBase(name), d.prefix) {
		if err := d.before(); err != nil {
			return nil, err
		}
	}
	return d.FS.Create(name, category)
}

func TestNodeThatCannotSaveAnEntryIsNoCopyOfIt(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"full", "hung"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var failing atomic.Bool
			c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) {
				cfg.FS = hookedDisk{vfs.Default, "AUDIT", func() error {
					if !failing.Load() {
						return nil
					} else if fault == "hung" {
						<-t.Context().Done()
					}
					return syscall.ENOSPC
				}}
			}})
			kv := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true})
			lost := slices.Index(c.Endpoints(), must(kv.Describe(t.Context(), nil)).Leader.Addr)
			failing.Store(true)
			must(kv.DeleteSpan(t.Context(), []byte("a"), []byte("b")))
			for i := range 3 {
				c.Kill((lost + i) % 3)
			}
			failing.Store(false)
			for i := range 3 {
				c.Restart(i)
			}
			if lines, _ := readTrail(t, c, 0); !strings.Contains(lines, `["a", "b")`) {
				t.Errorf("the trail has:\n%s", lines)
			}
		})
	}
}

func TestWriteOffIsRecordedAfterItsEntry(t *testing.T) {
	t.Parallel()
	var saved atomic.Bool
	var dirs sync.Map
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		disk := vfs.NewMem() // which is never late
		dirs.Store(cfg.Dir, disk)
		cfg.FS = hookedDisk{disk, "PEERS", func() error {
			for dir, disk := range dirs.Range {
				if f, err := disk.(vfs.FS).Open(dir.(string) + "/AUDIT"); err == nil {
					if content, _ := io.ReadAll(f); i == 0 && dir != cfg.Dir && strings.Contains(string(content), "remove") {
						saved.Store(true)
					}
					_ = f.Close()
				}
			}
			return nil
		}}
	}})
	must(c.Admin(0).Remove(t.Context(), &seampb.RemoveRequest{Store: c.Node(2).StoreID(), WriteOff: true}))
	if !saved.Load() {
		t.Error("no other node had the entry when the write-off was recorded")
	}
}

// The founder stops just after it has made the first range, whose other replicas would get nothing else from it.
func TestFirstRangeBeginsWithTheEntryForInit(t *testing.T) {
	t.Parallel()
	var writes atomic.Int32
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, NoInit: true, Prepare: func(_ int, cfg *node.Config) {
		cfg.FS = hookedDisk{vfs.Default, "CLUSTER", func() error {
			if writes.Add(1) == 2 {
				return syscall.EIO
			}
			return nil
		}}
	}})
	eventually(t, "the founding fails at its last step", func() bool {
		_, _ = c.Admin(0).Init(t.Context(), &seampb.InitRequest{})
		return writes.Load() >= 2
	})
	c.Kill(0)
	must(0, os.RemoveAll(c.Dir(0)+"/AUDIT"))
	c.Restart(0)
	if lines, _ := readTrail(t, c, 0); !strings.Contains(lines, "init") {
		t.Errorf("the trail has:\n%s", lines)
	}
}

func TestInitThatARestartFinishesHasItsEntry(t *testing.T) {
	t.Parallel()
	var failed, mended atomic.Bool
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, NoInit: true, Prepare: func(_ int, cfg *node.Config) {
		cfg.FS = hookedDisk{vfs.Default, "PEERS", func() error {
			if _, err := os.Stat(cfg.Dir + "/CLUSTER"); err != nil || mended.Load() {
				return nil
			}
			failed.Store(true)
			return syscall.EIO
		}}
	}})
	eventually(t, "the founding fails before the first range", func() bool {
		_, _ = c.Admin(0).Init(t.Context(), &seampb.InitRequest{})
		return failed.Load()
	})
	c.Kill(0)
	mended.Store(true)
	c.Restart(0)
	if lines, _ := readTrail(t, c, 0); !strings.Contains(lines, "init") {
		t.Errorf("the trail has:\n%s", lines)
	}
}

// The command's next step may reach only a node that is cut off, which passes it on later and then loses its disk.
func TestNodesThatAreAskedAboutAWriteOffHaveItsEntry(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	must(c.Admin(0).Inspect(t.Context(), &seampb.InspectRequest{WriteOff: 7}))
	must(c.Admin(0).Inspect(t.Context(), &seampb.InspectRequest{CallOff: 7}))
	lines, _ := readTrail(t, c, 0)
	expect(t, lines, "check removal store 7, whether --force may go ahead", "check removal store 7, whether --cancel may go ahead")
	if strings.Contains(lines, "remove") {
		t.Errorf("nothing was removed, but the trail has:\n%s", lines)
	}
}
