package node_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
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
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// scribble overwrites the start of each file under path.
func scribble(t *testing.T, path string) {
	t.Helper()
	must(t, filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = f.Write(bytes.Repeat([]byte("scribble"), 8))
		return errors.Join(err, f.Close())
	}))
}

func TestLostOrDamagedStoreIsRebuiltFromPeers(t *testing.T) {
	t.Parallel()
	for _, damaged := range []string{"everything is lost", "store", "CLUSTER"} {
		t.Run(damaged, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.FS = halfEmptyDisk() }})
			check := write(t, c)
			old := c.Node(0).StoreID()
			c.Stop(0)
			_, err := os.Stat(filepath.Join(c.Dir(0), damaged))
			wiped := err != nil
			if wiped {
				c.Wipe(0)
			} else {
				scribble(t, filepath.Join(c.Dir(0), damaged))
			}
			c.Restart(0)
			eventually(t, "a store to run", func() bool { return c.Node(0).StoreID() != 0 })
			if _, err := c.Admin(0).Init(t.Context(), &seampb.InitRequest{}); status.Code(err) != codes.AlreadyExists {
				t.Errorf("init: %v", err)
			}
			if _, err := os.Stat(filepath.Join(c.Dir(0), "store.aside")); (err != nil) != wiped || c.Node(0).StoreID() == old {
				t.Errorf("the store is %d, and was %d; the copy aside: %v", c.Node(0).StoreID(), old, err)
			}
			c.WaitHealthy()
			c.WaitStatus("the old store to be forgotten", func(s *seampb.StatusResponse) bool { return len(s.Nodes) == 3 })
			c.Kill(1)
			check()
		})
	}
}

func TestSecondCopySetAsideSparesTheFirst(t *testing.T) {
	t.Parallel()
	disk := halfEmptyDisk()
	c := testcluster.Start(t, testcluster.Config{Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	for range 2 {
		c.WaitStatus("the store to have joined", func(s *seampb.StatusResponse) bool {
			return len(s.Nodes) == 3 && slices.ContainsFunc(s.Nodes, func(n *seampb.NodeStatus) bool { return n.GetStore() == c.Node(0).StoreID() })
		})
		c.WaitHealthy()
		c.Stop(0)
		scribble(t, filepath.Join(c.Dir(0), "store"))
		c.Restart(0)
		eventually(t, "a store to run", func() bool { return c.Node(0).StoreID() != 0 })
	}
	if kept, _ := filepath.Glob(filepath.Join(c.Dir(0), "store.aside*", "state")); len(kept) != 2 {
		t.Errorf("kept %v", kept)
	}
}

// A bug would leave the same on every replica, under good checksums.
func TestSenselessVersionLeavesOtherRangesServing(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"put", "get", "put out of order"} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{})
			check, kv, key := write(t, c), connect(t, c.Endpoints(), nil), []byte("k")
			must(t, kv.Split(t.Context(), key))
			c.WaitHealthy()
			var stores [3]uint64
			afterSplit := client.At(kv.Now())
			for i := range stores {
				eventually(t, "the split to reach the node", func() bool {
					_, err := kv.Get(briefly(t), key, afterSplit, client.OnNode(c.Node(i).Addr()))
					return err == nil
				})
				stores[i] = c.Node(i).StoreID()
			}
			for i := range stores {
				c.Stop(i)
			}
			for i := range stores {
				engine, err := mvcc.Open(vfs.Default, filepath.Join(c.Dir(i), "store", "state"), mvcc.Options{})
				must(t, err)
				b := engine.NewBatch()
				senseless := mvcc.Version{Timestamp: 1, Created: 2, Count: 1}
				if request == "put out of order" {
					senseless.Timestamp = 1 << 62
				}
				b.Damage(key, senseless)
				must(t, errors.Join(b.Commit(), engine.Close()))
			}
			for range 2 {
				for i := range stores {
					c.Restart(i)
				}
				eventually(t, "the range to lose its majority to halting", func() bool {
					var err error
					if request != "get" {
						_, err = kv.Put(briefly(t), key, []byte("v"))
					} else {
						_, err = kv.Get(briefly(t), key)
					}
					if err == nil {
						t.Fatal("the request was answered")
					}
					halted := 0
					for i := range stores {
						select {
						case err := <-c.Node(i).Failed():
							t.Fatalf("node %d has given up: %v", i, err)
						default:
						}
						if _, metrics := fetch(t, c.Node(i), nil, "/metrics"); strings.Contains(metrics, "\nseam_replicas_halted 1\n") {
							halted++
						}
					}
					return halted >= 2
				})
				check()
			}
			c.WaitStatus("three stores that will stay", func(s *seampb.StatusResponse) bool {
				return len(s.Nodes) == 3 && !slices.ContainsFunc(s.Nodes, (*seampb.NodeStatus).GetDraining)
			})
			for i, id := range stores {
				if _, err := os.Stat(filepath.Join(c.Dir(i), "store.aside")); err == nil || c.Node(i).StoreID() != id {
					t.Errorf("node %d set its store aside", i)
				}
			}
		})
	}
}

func TestOnlyCopyIsNeverSetAside(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	c.Stop(0)
	scribble(t, filepath.Join(c.Dir(0), "store"))
	expectHeldAlone(t, node.Config{Dir: c.Dir(0), Listen: c.Endpoints()[0]})
}

// expectHeldAlone starts a cluster's only node, which must neither run its store nor set it aside, and closes it.
func expectHeldAlone(t *testing.T, cfg node.Config) {
	t.Helper()
	log := newSite(t)
	cfg.Insecure, cfg.Logger = true, slog.New(slog.NewTextHandler(log, nil))
	n, err := node.Start(cfg)
	must(t, err)
	defer n.Close()
	eventually(t, "the node to hold its store", func() bool { return n.Held() != nil && log.warned("no other nodes") != "" })
	ready := n.Ready() == nil
	n.Close()
	if _, err := os.Stat(filepath.Join(cfg.Dir, "store.aside")); err == nil || ready || n.StoreID() != 0 {
		t.Fatal("the node has set its store aside, was ready, or has run a store")
	}
}

// faultyDisk is the real one, with switches.
type faultyDisk struct {
	vfs.FS
	full, noRoom, syncsFail atomic.Bool
}

func newFaultyDisk() *faultyDisk {
	d := new(faultyDisk)
	d.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && d.syncsFail.Load() {
			return errorfs.ErrInjected
		}
		if op.Kind == errorfs.OpFileWrite && d.noRoom.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *faultyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 100 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

func TestDiskThatFillsOrFailsAndRecovers(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	check, kv, id := write(t, c), connect(t, c.Endpoints(), nil), c.Node(0).StoreID()
	put := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := kv.Put(ctx, []byte("new"), []byte("data"))
		return err
	}

	disk.full.Store(true)
	c.WaitStatus("a full disk", func(s *seampb.StatusResponse) bool { return slices.ContainsFunc(s.Nodes, (*seampb.NodeStatus).GetFull) })
	if put(300*time.Millisecond) == nil {
		t.Error("a full disk took a write")
	}
	check()
	disk.full.Store(false)
	must(t, put(30*time.Second))

	disk.syncsFail.Store(true)
	if put(time.Second) == nil {
		t.Error("a write was acknowledged although fsync failed")
	}
	eventually(t, "the node to turn unready", func() bool {
		code, _ := fetch(t, c.Node(0), nil, "/readyz")
		return code != 200
	})
	disk.syncsFail.Store(false)
	must(t, put(30*time.Second))
	check()
	if c.Node(0).StoreID() != id {
		t.Error("the store was replaced")
	}
}

func TestNodeThatStartsOnAFullDiskWaitsForRoom(t *testing.T) {
	t.Parallel()
	disk := newFaultyDisk()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.FS = disk }})
	check, id := write(t, c), c.Node(0).StoreID()
	c.Kill(0)
	disk.full.Store(true)
	disk.noRoom.Store(true)
	c.Restart(0)
	c.Stop(0)
	c.Restart(0)
	_, metrics := fetch(t, c.Node(0), nil, "/metrics")
	if code, _ := fetch(t, c.Node(0), nil, "/readyz"); code == 200 || !strings.Contains(metrics, "\nseam_store_up 0\n") || !strings.Contains(metrics, "\nseam_disk_full 1\n") {
		t.Errorf("/readyz gave %d, and /metrics:\n%s", code, metrics)
	}
	disk.noRoom.Store(false)
	disk.full.Store(false)
	c.WaitHealthy()
	check()
	if c.Node(0).StoreID() != id {
		t.Error("the store was replaced")
	}
}

// The copy names no other voter to ask, and no other node at all (R19).
func TestCopyFromWhenTheNodeWasAloneGivesNoOldAnswer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(i int, cfg *node.Config) {
		if i == 0 {
			cfg.Join = nil
		}
	}})
	backup := growPastABackup(t, c)

	c.Wipe(0)
	must(t, os.CopyFS(c.Dir(0), os.DirFS(backup)))
	c.Restart(0)
	if got, err := connect(t, c.Endpoints()[:1], nil).Get(t.Context(), []byte("k")); err != nil || string(got.Value) != "new" {
		t.Fatalf("got %q, %v", got.Value, err)
	}
	c.WaitHealthy()
}

func TestPassingErrorOnTheClusterFileSetsNothingAside(t *testing.T) {
	t.Parallel()
	var away atomic.Bool // until the store is opened
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if name := filepath.Base(op.Path); name == "state" {
			away.Store(false)
		} else if name == "CLUSTER" && away.Load() {
			return syscall.EIO
		}
		return nil
	}))
	c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if i == 0 {
			cfg.FS = disk
		}
	}})
	old := c.Node(0).StoreID()
	c.Stop(0)
	away.Store(true)
	if c.Restart(0); c.Node(0).StoreID() != old {
		t.Fatal("a sound store was set aside")
	}
}
