//go:build system

package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// stuckDisk is a volume of which one part stops answering, as a network volume does when one of
// its servers hangs: once stuck, the tables that are on it are not in the page cache, and reads of them wait.
type stuckDisk struct {
	vfs.FS
	stuck   atomic.Bool
	freed   chan struct{}
	nothing *os.File // is empty, so the kernel says that it has none of the pages that are asked for
}

type stuckFile struct {
	vfs.File
	disk *stuckDisk
}

func (d *stuckDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") || d.stuck.Load() {
		return f, err
	}
	return stuckFile{f, d}, nil
}

func (f stuckFile) Fd() uintptr {
	if f.disk.stuck.Load() {
		return f.disk.nothing.Fd()
	}
	return f.File.Fd()
}

func (f stuckFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.stuck.Load() {
		<-f.disk.freed
	}
	return f.File.ReadAt(p, offset)
}

// "A range with a reachable majority serves for as long as a fault lasts." Two nodes are well, and the
// leader's reads hang. A scan waits for them on neither a worker nor a fetch.
func TestLeaderWhoseReadsHangGivesWay(t *testing.T) {
	name := func(i int) []byte { return fmt.Appendf(nil, "statement/%04d", i) }
	for kind, read := range map[string]func(context.Context, *client.Client) error{
		"get": func(ctx context.Context, kv *client.Client) error {
			_, err := kv.Get(ctx, name(100))
			return err
		},
		"scan": func(ctx context.Context, kv *client.Client) error {
			_, err := kv.Scan(ctx, name(100), name(102))
			return err
		},
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			nothing, err := os.Create(filepath.Join(t.TempDir(), "nothing"))
			must(t, err)
			disk := &stuckDisk{FS: vfs.Default, freed: make(chan struct{}), nothing: nothing}
			c := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
				if i == 0 {
					cfg.FS = disk
				}
			}})
			defer close(disk.freed)
			kv := connect(t, c.Endpoints(), nil)
			for i := range 200 {
				_, err := kv.Put(t.Context(), name(i), blobOf(i, 1, 16<<10))
				must(t, err)
			}
			stopFlushed(t, c, 0)
			c.Restart(0)
			c.WaitHealthy()
			must(t, kv.TransferLeader(t.Context(), name(0), c.Node(0).StoreID()))
			time.Sleep(2 * time.Second)

			disk.stuck.Store(true)
			for end := time.Now().Add(40 * time.Second); time.Now().Before(end); {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				err = read(ctx, kv)
				if cancel(); err == nil {
					return
				}
			}
			ready, _ := fetch(t, c.Node(0), nil, "/readyz")
			r, _ := connect(t, c.Endpoints(), nil).Describe(t.Context(), name(0))
			t.Errorf("no read was answered in 40 s; the node still leads: %v, and its /readyz says %d: %v", r.Leader.Store == c.Node(0).StoreID(), ready, err)
		})
	}
}
