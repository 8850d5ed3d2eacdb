//go:build system

package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// delayedSyncs has the syncs of some nodes' real disks take longer by a delay, for the files that are picked.
func delayedSyncs(delay *atomic.Int64, picked func(path string) bool, nodes ...int) func(int, *node.Config) {
	return func(i int, cfg *node.Config) {
		if !slices.Contains(nodes, i) {
			return
		}
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && picked(op.Path) {
				time.Sleep(time.Duration(delay.Load()))
			}
			return nil
		}))
	}
}

func keyOfRange(i int) []byte { return fmt.Appendf(nil, "k%05d", i) }

// One node's disk takes 300 ms over a sync. It keeps up with the log, but once it has been down for long
// enough to need snapshots, they queue for many seconds.
func TestSlowNodeCatchesUpAfterARestart(t *testing.T) {
	const ranges = 12
	var delay atomic.Int64
	c := testcluster.Start(t, testcluster.Config{
		Settings: func(s *settings.Settings) { s.LogMaxEntries = 16 },
		Prepare:  delayedSyncs(&delay, func(string) bool { return true }, 2),
	})
	defer delay.Store(0)
	kv := connect(t, c.Endpoints()[:2], nil)
	for i := 1; i < ranges; i++ {
		must(t, kv.Split(t.Context(), keyOfRange(i)))
	}
	for i := range ranges {
		_, err := kv.Put(t.Context(), append(keyOfRange(i), '+'), make([]byte, 1200<<10))
		must(t, err)
	}
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for range 4 {
		callers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				_, _ = kv.Put(ctx, keyOfRange(rand.IntN(ranges)), []byte("v"))
				cancel()
			}
		})
	}
	c.Kill(2)
	time.Sleep(8 * time.Second)
	c.Restart(2)
	delay.Store(int64(300 * time.Millisecond))
	for began := time.Now(); ; time.Sleep(time.Second) {
		status, err := c.Admin(0).Status(t.Context(), &seampb.StatusRequest{})
		if must(t, err); status.UnderReplicated == 0 {
			return
		}
		if time.Since(began) > 80*time.Second {
			t.Fatalf("after 80 s, %d of %d ranges are still under-replicated", status.UnderReplicated, ranges)
		}
	}
}

const (
	slowRanges = 8
	slowSync   = 2 * time.Second
	slowLimit  = 45 * time.Second
)

// slowLogCluster has its leaders on one node. The disks of the given nodes are slow once slow is called.
func slowLogCluster(t *testing.T, leader int, nodes ...int) (c *testcluster.Cluster, kv *client.Client, slow func()) {
	var delay atomic.Int64
	inLog := func(path string) bool { return filepath.Base(filepath.Dir(path)) == "log" }
	c = testcluster.Start(t, testcluster.Config{Prepare: delayedSyncs(&delay, inLog, nodes...)})
	t.Cleanup(func() { delay.Store(0) })
	kv = connect(t, c.Endpoints(), nil)
	for i := range slowRanges {
		must(t, kv.Split(t.Context(), keyOfRange(i)))
	}
	c.WaitHealthy()
	for i := range slowRanges {
		must(t, kv.TransferLeader(t.Context(), keyOfRange(i), c.Node(leader).StoreID()))
	}
	return c, kv, func() { delay.Store(int64(slowSync)) }
}

// writeEachRange has one caller for each range make some writes, one after another.
func writeEachRange(t *testing.T, kv *client.Client, writes int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), slowLimit)
	defer cancel()
	began, acknowledged := time.Now(), make([]int, slowRanges)
	var callers sync.WaitGroup
	for i := range slowRanges {
		callers.Go(func() {
			for ctx.Err() == nil && acknowledged[i] < writes {
				if _, err := kv.Put(ctx, keyOfRange(i), []byte("v")); err == nil {
					acknowledged[i]++
				}
			}
		})
	}
	callers.Wait()
	if t.Logf("in %v the ranges acknowledged %v writes of %d", time.Since(began).Round(time.Second), acknowledged, writes); slices.Min(acknowledged) < writes {
		t.FailNow()
	}
}

// "A range with a reachable majority serves for as long as a fault lasts." Two nodes whose syncs take 2 s
// commit writes under the third's leaders. When that dies, they must elect one of themselves.
func TestNodesWithSlowDisksServeAfterAFailover(t *testing.T) {
	t.Parallel()
	c, kv, slow := slowLogCluster(t, 0, 1, 2)
	slow()
	writeEachRange(t, kv, 1)
	c.Kill(0)
	writeEachRange(t, kv, 1)
}

// The same promise, with no election. A slow leader must not leave its writes for another replica to answer,
// when no other can lead.
func TestSlowLeaderThatIsNeededAcknowledgesWrites(t *testing.T) {
	t.Parallel()
	c, kv, slow := slowLogCluster(t, 1, 1)
	c.Kill(0)
	writeEachRange(t, kv, 1)
	slow()
	writeEachRange(t, kv, 3)
}

// Every node is up, and every disk takes 2 s over a sync. Each store is thus sick and well by turns,
// and leaders must not be handed to whichever is well.
func TestThreeSlowDisksAcknowledgeWrites(t *testing.T) {
	t.Parallel()
	_, kv, slow := slowLogCluster(t, 0, 0, 1, 2)
	slow()
	writeEachRange(t, kv, 3)
}
