package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func put(t *testing.T, c *clientv3.Client, key, value string) int64 {
	t.Helper()
	resp, err := c.Put(t.Context(), key, value)
	check(t, err)
	return resp.Header.Revision
}

// expectEvents takes one response, which must be a whole revision.
func expectEvents(t *testing.T, watch clientv3.WatchChan, revision int64, want string) {
	t.Helper()
	resp := <-watch
	var got []string
	for _, e := range resp.Events {
		text := fmt.Sprintf("%v %s=%.8s v%d", e.Type, e.Kv.Key, e.Kv.Value, e.Kv.Version)
		if e.PrevKv != nil {
			text += fmt.Sprintf(" was %s", e.PrevKv.Value)
		}
		if got = append(got, text); e.Kv.ModRevision != revision || e.IsCreate() != (e.Kv.Version == 1) {
			t.Errorf("%s has the revisions %d and %d, at %d", text, e.Kv.CreateRevision, e.Kv.ModRevision, revision)
		}
	}
	if strings.Join(got, ", ") != want || resp.Header.GetRevision() != revision {
		t.Fatalf("got %q at %d (%v), want %q at %d", got, resp.Header.GetRevision(), resp.Err(), want, revision)
	}
}

func TestWatch(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), patient(t)
	split(t, cluster, "k/5")
	c := dial(t, cluster.Endpoints()...)
	old := put(t, c, "k/1", "a")
	all := c.Watch(ctx, "k/", clientv3.WithPrefix(), clientv3.WithPrevKV())
	past := c.Watch(ctx, "k/1", clientv3.WithRev(old), clientv3.WithFilterDelete())
	deletes := c.Watch(ctx, "", clientv3.WithFromKey(), clientv3.WithFilterPut())
	brief, cancel := context.WithCancel(ctx)
	canceled := c.Watch(brief, "k/1")
	cancel()
	if resp, open := <-canceled; open {
		t.Errorf("a canceled watch gave %v", resp)
	}
	never := dial(t, cluster.Endpoints()...).Watch(ctx, "k/1", clientv3.WithRev(math.MaxInt64))

	txn, err := c.Txn(ctx).Then(clientv3.OpPut("k/9", "z"), clientv3.OpPut("k/2", "y"), clientv3.OpPut("k/1", "b"), clientv3.OpPut("other", "")).Commit()
	check(t, err)
	expectEvents(t, all, txn.Header.Revision, "PUT k/9=z v1, PUT k/2=y v1, PUT k/1=b v2 was a")
	gone, err := c.Delete(ctx, "k/", clientv3.WithRange("k/5"))
	check(t, err)
	expectEvents(t, all, gone.Header.Revision, "DELETE k/1= v0 was b, DELETE k/2= v0 was y")
	last := put(t, c, "k/1", "c")
	check(t, c.RequestProgress(ctx))
	expectEvents(t, all, last, "PUT k/1=c v1")
	expectEvents(t, deletes, gone.Header.Revision, "DELETE k/1= v0, DELETE k/2= v0")
	expectEvents(t, past, old, "PUT k/1=a v1")
	expectEvents(t, past, txn.Header.Revision, "PUT k/1=b v2")
	expectEvents(t, past, last, "PUT k/1=c v1")
	for _, watch := range []clientv3.WatchChan{all, past, deletes} {
		if resp := <-watch; !resp.IsProgressNotify() || resp.Header.Revision < last {
			t.Errorf("got %v, want progress through %d", resp, last)
		}
	}
	select {
	case resp := <-never:
		t.Errorf("a watch of the far future gave %v", resp)
	default:
	}
}

func TestCompact(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), patient(t)
	split(t, cluster, "i", "j")
	c := dial(t, cluster.Endpoints()[0])
	old, floor := put(t, c, "k", "1"), put(t, c, "k", "2")
	for revision, want := range map[int64]error{floor: nil, floor + int64(time.Hour): rpctypes.ErrFutureRev, -1: rpctypes.ErrCompacted} {
		if _, err := c.Compact(ctx, revision); !errors.Is(err, want) {
			t.Fatalf("a compaction at %d gave %v, want %v", revision, err, want)
		}
	}
	for _, endpoint := range cluster.Endpoints() {
		c := dial(t, endpoint)
		for _, revision := range []int64{old, floor} { // a node that has missed the first has now heard of it
			if _, err := c.Compact(ctx, revision); !errors.Is(err, rpctypes.ErrCompacted) {
				t.Errorf("another compaction gave %v", err)
			}
		}
		for revision, want := range map[int64]error{old: rpctypes.ErrCompacted, floor: nil} {
			get, scan := clientv3.OpGet("k", clientv3.WithRev(revision)), clientv3.OpGet("k", clientv3.WithRev(revision), clientv3.WithPrefix())
			for i, op := range []clientv3.Op{get, scan, clientv3.OpTxn(nil, []clientv3.Op{get}, nil), clientv3.OpTxn(nil, []clientv3.Op{scan, clientv3.OpPut("z", "")}, nil)} {
				if _, err := c.Do(ctx, op); !errors.Is(err, want) {
					t.Errorf("read %d gave %v, want %v", i, err, want)
				}
			}
		}
		if resp := <-c.Watch(ctx, "k", clientv3.WithRev(old)); !errors.Is(resp.Err(), rpctypes.ErrCompacted) || resp.CompactRevision != floor {
			t.Errorf("a watch from before %d gave %v", floor, resp)
		}
		expectEvents(t, c.Watch(ctx, "k", clientv3.WithRev(floor)), floor, "PUT k=2 v2")
	}

	// Operators compact at the revision of Status, which is later than any write.
	_, err := c.Get(ctx, "idle")
	check(t, err)
	status, err := c.Status(ctx, cluster.Endpoints()[0])
	check(t, err)
	_, err = c.Compact(ctx, status.Header.Revision)
	check(t, err)
	if got, err := c.Get(ctx, "idle"); err != nil || got.Header.Revision < status.Header.Revision {
		t.Errorf("after a compaction at %d, a current read gave %v, %v", status.Header.Revision, got, err)
	}
}

func TestWatchOfCollectedHistoryIsCompacted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) { s.HistoryKeep = time.Second }})
	c, ctx := dial(t, cluster.Endpoints()...), patient(t)
	for first := put(t, c, "k", "1"); ; {
		put(t, c, "k", strings.Repeat("v", 10_000))
		brief, cancel := context.WithCancel(ctx)
		resp := <-c.Watch(brief, "k", clientv3.WithRev(first))
		if cancel(); resp.CompactRevision > first {
			return
		} else if len(resp.Events) == 0 || resp.Events[0].Kv.ModRevision != first {
			t.Fatalf("a watch from %d began with %v: %v", first, resp.Header, resp.Err())
		}
		time.Sleep(100 * time.Millisecond)
	}
}
