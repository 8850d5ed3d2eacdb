package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A tightDisk can be left with too little room for its replicas to take entries.
type tightDisk struct {
	vfs.FS
	tight atomic.Bool
}

func (d *tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.tight.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 300 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

// etcd's client repeats no Txn, and its STM makes every read by one. Most of them are serializable.
func TestReadsInTxnPassALaggingReplica(t *testing.T) {
	t.Parallel()
	disk := &tightDisk{FS: vfs.Default}
	cluster, ctx := testcluster.Start(t, testcluster.Config{Prepare: func(i int, cfg *node.Config) {
		if i == 2 {
			cfg.FS = disk
		}
	}}), t.Context()
	c, own := dial(t, cluster.Endpoints()[2]), pb.NewKVClient(cluster.Conn(2))
	disk.tight.Store(true)
	var revision int64
	for deadline, refused := time.Now().Add(time.Minute), 0; refused < 3; time.Sleep(100 * time.Millisecond) {
		put, err := c.Put(ctx, "balance", "100")
		if check(t, err); time.Now().After(deadline) {
			t.Fatal("the replica did not fall behind")
		}
		if _, err := own.Range(ctx, &pb.RangeRequest{Key: []byte("balance"), Serializable: true}); err != nil {
			revision, refused = put.Header.Revision, refused+1
		}
	}

	if _, err := c.Txn(ctx).Then(clientv3.OpGet("balance", clientv3.WithRev(revision), clientv3.WithSerializable())).Commit(); err != nil {
		t.Errorf("a read at a revision: %v", err)
	}
	read := func(s concurrency.STM) error { s.Get("balance"); return nil }
	if _, err := concurrency.NewSTM(c, read, concurrency.WithIsolation(concurrency.RepeatableReads)); err != nil {
		t.Errorf("a recent read: %v", err)
	}
}

func TestTxnReadsThePastWithoutAMajority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c := dial(t, cluster.Endpoints()[0])
	put, err := c.Put(ctx, "balance", "100")
	check(t, err)
	read := c.Txn(ctx).Then(clientv3.OpGet("balance", clientv3.WithRev(put.Header.Revision), clientv3.WithSerializable()))
	_, err = c.Get(ctx, "balance", clientv3.WithRev(put.Header.Revision), clientv3.WithSerializable()) // so that it has the write
	check(t, err)
	cluster.Kill(1)
	cluster.Kill(2)
	time.Sleep(2 * time.Second) // until nothing is recent
	if resp, err := read.Commit(); err != nil || resp.Header.Revision != put.Header.Revision {
		t.Errorf("got %v: %v", resp, err)
	}
}
