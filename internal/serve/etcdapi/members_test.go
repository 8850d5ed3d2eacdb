package etcdapi_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// With AutoSyncInterval, etcd's client replaces its endpoints by whatever MemberList gives. A node
// that has started on a full disk knows of nobody, and must not say so.
func TestAutoSyncOutlastsOneFullDisk(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	cluster := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if i == 2 {
			cfg.FS = disk
		}
	}})
	c, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), AutoSyncInterval: 100 * time.Millisecond, Logger: zap.NewNop()})
	check(t, err)
	defer c.Close()
	_, err = c.Put(t.Context(), "greeting", "hello")
	check(t, err)

	cluster.Kill(2)
	full.Store(true)
	cluster.Restart(2)
	time.Sleep(5 * time.Second)
	full.Store(false)
	cluster.WaitHealthy()

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.Get(ctx, "greeting"); err != nil {
		t.Errorf("all three nodes are healthy, and the client, whose endpoints are now %q, gets: %v", c.Endpoints(), err)
	}
}
