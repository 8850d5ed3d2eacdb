package etcdapi_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func startCluster(t testing.TB) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Config{})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t testing.TB, endpoints ...string) *clientv3.Client {
	c, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), MaxCallSendMsgSize: 4 << 20})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func split(t testing.TB, cluster *testcluster.Cluster, keys ...string) {
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	check(t, err)
	defer c.Close()
	for _, key := range keys {
		check(t, c.Split(t.Context(), []byte(key)))
	}
}

func TestSpansAcrossRanges(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "k/020", "k/050", "k/051", "k/100", "l")
	c := dial(t, cluster.Endpoints()...)
	var latest int64
	for i := range 120 {
		put, err := c.Put(ctx, fmt.Sprintf("k/%03d", i), strconv.Itoa(i))
		check(t, err)
		latest = max(latest, put.Header.Revision)
	}

	// The first page's revision must hold the writes to ranges that it never read.
	first, err := c.Get(ctx, "k/", clientv3.WithPrefix(), clientv3.WithLimit(7))
	check(t, err)
	if first.Header.Revision < latest {
		t.Fatalf("a scan at %d misses the write at %d", first.Header.Revision, latest)
	}
	if first.Count != 120 {
		t.Errorf("a page of 120 keys has the count %d", first.Count)
	}
	deleted, err := c.Delete(ctx, "k/010", clientv3.WithRange("k/110"), clientv3.WithPrevKV())
	check(t, err)
	if kvs := deleted.PrevKvs; deleted.Deleted != 100 || len(kvs) != 100 || string(kvs[0].Value) != "10" || string(kvs[99].Value) != "109" {
		t.Fatalf("deleted %d, and returned %d", deleted.Deleted, len(kvs))
	}
	kvs := first.Kvs
	for page := first; page.More; kvs = append(kvs, page.Kvs...) {
		page, err = c.Get(ctx, string(kvs[len(kvs)-1].Key)+"\x00",
			clientv3.WithFromKey(), clientv3.WithLimit(7), clientv3.WithRev(first.Header.Revision))
		check(t, err)
	}
	for i, kv := range kvs {
		if string(kv.Value) != strconv.Itoa(i) || len(kvs) != 120 {
			t.Fatalf("item %d of %d is %v", i, len(kvs), kv)
		}
	}

	last, err := c.Get(ctx, "k/", clientv3.WithLastKey()...)
	check(t, err)
	if len(last.Kvs) != 1 || string(last.Kvs[0].Key) != "k/119" || !last.More || last.Count != 20 {
		t.Errorf("the last key: %v", last)
	}
	stream, err := pb.NewKVClient(cluster.Conn(1)).RangeStream(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Limit: 15})
	check(t, err)
	streamed, final := new(pb.RangeResponse), new(pb.RangeResponse)
	for chunk, err := stream.Recv(); !errors.Is(err, io.EOF); chunk, err = stream.Recv() {
		check(t, err)
		final = chunk.RangeResponse
		streamed.Kvs = append(streamed.Kvs, final.Kvs...)
	}
	if len(streamed.Kvs) != 15 || len(final.Kvs) == 0 || !final.More || final.Count != 20 || final.Header.GetRevision() == 0 {
		t.Errorf("streamed %d keys, and last of all %v", len(streamed.Kvs), final)
	}
	all, err := c.Delete(ctx, "", clientv3.WithPrefix())
	check(t, err)
	if all.Deleted != 20 {
		t.Errorf("deleting everything counted %d keys", all.Deleted)
	}
}

func TestErrors(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	c := dial(t, cluster.Endpoints()[0])
	// Until a node has a fresh copy of the pins, one might cover the revision, and so it serves the read (R38).
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(10 * time.Millisecond) {
		if _, err := c.Get(ctx, "k", clientv3.WithRev(1), clientv3.WithSerializable()); errors.Is(err, rpctypes.ErrCompacted) {
			break
		}
	}
	for name, test := range map[string]struct {
		op   clientv3.Op
		want error
	}{
		"empty key":     {clientv3.OpPut("", "v"), rpctypes.ErrEmptyKey},
		"large value":   {clientv3.OpPut("k", strings.Repeat("v", client.MaxValueSize+1)), rpctypes.ErrRequestTooLarge},
		"lease":         {clientv3.OpPut("k", "v", clientv3.WithLease(1)), rpctypes.ErrLeaseNotFound},
		"nothing there": {clientv3.OpPut("k", "", clientv3.WithIgnoreValue()), rpctypes.ErrKeyNotFound},
		"compacted":     {clientv3.OpGet("k", clientv3.WithRev(1)), rpctypes.ErrCompacted},
		"compacted too": {clientv3.OpGet("k", clientv3.WithRev(1), clientv3.WithPrefix(), clientv3.WithSerializable()), rpctypes.ErrCompacted},
		"future":        {clientv3.OpGet("k", clientv3.WithRev(time.Now().Add(time.Hour).UnixNano())), rpctypes.ErrFutureRev},
		"put twice":     {clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("k", "1"), clientv3.OpPut("k", "2")}, nil), rpctypes.ErrDuplicateKey},
	} {
		if _, err := c.Do(ctx, test.op); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
	if _, err := c.Grant(ctx, 10); status.Code(err) != codes.Unimplemented {
		t.Errorf("a lease gave %v", err)
	}
	if _, err := c.Put(ctx, strings.Repeat("k", client.MaxKeySize+1), ""); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a long key gave %v", err)
	}
	if left, err := c.Get(ctx, "", clientv3.WithPrefix()); err != nil || left.Count != 0 {
		t.Errorf("the failed requests left %v: %v", left, err)
	}
}

// A few kilobytes can name one large value thousands of times.
func TestTxnCannotMultiplyAValueWithoutBound(t *testing.T) {
	t.Parallel()
	c, ctx := dial(t, startCluster(t).Endpoints()[0]), t.Context()
	put, err := c.Put(ctx, "k", strings.Repeat("v", client.MaxValueSize))
	if err != nil {
		t.Fatal(err)
	}
	for _, get := range []clientv3.Op{clientv3.OpGet("k"), clientv3.OpGet("k", clientv3.WithRev(put.Header.Revision))} {
		inner := clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{get}, 24), nil)
		_, err := c.Txn(ctx).Then(slices.Repeat([]clientv3.Op{inner}, 30)...).Commit()
		if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "seam:") {
			t.Errorf("got %v", err)
		}
	}
}

// These nodes have 256 MiB each.
func TestResponseIsBoundedByTheNodesMemory(t *testing.T) {
	t.Parallel()
	c, ctx := dial(t, startCluster(t).Endpoints()[0]), t.Context()
	_, err := c.Put(ctx, "k", strings.Repeat("v", 1<<20))
	check(t, err)
	gets := func(n int) error {
		_, err := c.Txn(ctx).Then(slices.Repeat([]clientv3.Op{clientv3.OpGet("k")}, n)...).Commit()
		return err
	}
	if err := gets(65); status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "larger than 48 MiB") {
		t.Errorf("got %v", err)
	}
	check(t, gets(20))
}

func TestCountIsWholeWhateverTheLimit(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "k/0500")
	c := dial(t, cluster.Endpoints()[0])
	var wg sync.WaitGroup
	for i := range 1020 {
		wg.Go(func() {
			if _, err := c.Put(ctx, fmt.Sprintf("k/%04d", i), ""); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	for _, limit := range []int64{1, 10, 21, 1019, 1020} {
		for _, order := range []clientv3.SortOrder{clientv3.SortAscend, clientv3.SortDescend} {
			page, err := c.Get(ctx, "k/", clientv3.WithPrefix(), clientv3.WithLimit(limit), clientv3.WithSort(clientv3.SortByKey, order))
			if check(t, err); page.Count != 1020 || page.More != (limit < 1020) {
				t.Errorf("with a limit of %d in order %d the count is %d, and more is %v", limit, order, page.Count, page.More)
			}
		}
	}
}

// Each nested Txn doubles what the whole may do to its one key.
func TestTxnOnOneKeyMayHaveManyOutcomes(t *testing.T) {
	t.Parallel()
	c, ctx := dial(t, startCluster(t).Endpoints()[0]), t.Context()
	for _, nested := range []int{7, 9, 40} {
		var deletes []clientv3.Op
		for i := range nested {
			is := clientv3.Compare(clientv3.Value("k"), "=", fmt.Sprint(i))
			deletes = append(deletes, clientv3.OpTxn([]clientv3.Cmp{is}, []clientv3.Op{clientv3.OpDelete("k")}, nil))
		}
		for value, want := range map[string]int64{"5": 1, "none": 0} {
			_, err := c.Put(ctx, "k", value)
			check(t, err)
			r, err := c.Txn(ctx).If(clientv3.Compare(clientv3.Version("k"), "=", 0)).Then(deletes...).Else(deletes...).Commit()
			check(t, err)
			left, err := c.Get(ctx, "k")
			if check(t, err); r.Responses[5].GetResponseTxn().Succeeded != (want == 1) || left.Count != 1-want {
				t.Errorf("%d nested deletes of the value %q get %v, and leave %v", nested, value, r.Responses, left.Kvs)
			}
		}
	}
}

func TestStatusAndMembers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	addr := cluster.Endpoints()[0]
	c := dial(t, addr)
	st, err := c.Status(t.Context(), addr)
	check(t, err)
	if st.Header.MemberId != cluster.Node(0).StoreID() || st.Leader == 0 || st.Header.ClusterId == 0 {
		t.Errorf("status: %v", st)
	}
	check(t, c.Sync(t.Context()))
	if got := c.Endpoints(); len(got) != 3 {
		t.Errorf("the members are at %v", got)
	}
	_, err = c.Put(t.Context(), "k", "v")
	check(t, err)
}

// A node that has lost its peers still serves the past, and says of the present
// only that it cannot.
func TestSerializableNeedsOnlyTheContactedNode(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	put, err := dial(t, cluster.Endpoints()[0]).Put(ctx, "k", "v")
	check(t, err)
	past := &pb.RangeRequest{Key: []byte("k"), Serializable: true, Revision: put.Header.Revision}
	kv := pb.NewKVClient(cluster.Conn(2))
	_, err = onceCaughtUp(past, func() (*pb.RangeResponse, error) { return kv.Range(ctx, past) })
	check(t, err)
	cluster.Kill(0)
	cluster.Kill(1)
	if got, err := kv.Range(ctx, past); err != nil || len(got.Kvs) != 1 || got.Header.Revision != past.Revision {
		t.Errorf("got %v: %v", got, err)
	}
	past.Revision = time.Now().UnixNano()
	if _, err := kv.Range(ctx, past); status.Code(err) != codes.Unavailable {
		t.Errorf("a replica that lags gave %v", err)
	}
}

// Counters are raised by compare-and-swap, through a client that retries what it
// thinks safe, while nodes die. A write that happened twice would fail its compare
// the second time, and be reported as not having happened.
func TestWritesHappenAtMostOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	c := dial(t, cluster.Endpoints()...)
	var stop atomic.Bool
	var acknowledged atomic.Int64
	var wg sync.WaitGroup
	for worker := range 8 {
		wg.Go(func() {
			key, version, doubtful := fmt.Sprint("counter", worker), int64(0), int64(0)
			for !stop.Load() {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				resp, err := c.Txn(ctx).If(clientv3.Compare(clientv3.Version(key), "=", version)).
					Then(clientv3.OpPut(key, "")).Else(clientv3.OpGet(key)).Commit()
				cancel()
				switch {
				case err != nil:
					doubtful++
				case resp.Succeeded:
					version, doubtful = version+1, 0
					acknowledged.Add(1)
				case doubtful == 0 || resp.Responses[0].GetResponseRange().Kvs[0].Version != version+1:
					t.Errorf("%s is not at version %d, after %d errors: %v", key, version, doubtful, resp)
					return
				default:
					version, doubtful = version+1, 0
				}
			}
		})
	}
	progress := func() {
		for goal := acknowledged.Load() + 100; acknowledged.Load() < goal && !t.Failed(); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for i := range 3 {
		progress()
		cluster.Kill(i)
		progress()
		cluster.Restart(i)
		cluster.WaitHealthy()
	}
	stop.Store(true)
	wg.Wait()
}

// A follower hears of a commit late, so each of these would see the value before.
func TestComparesAreCurrentThoughTheRangeIsSerializable(t *testing.T) {
	cluster := startCluster(t)
	for _, endpoint := range cluster.Endpoints() {
		c := dial(t, endpoint)
		for i := range 50 {
			value := fmt.Sprint(endpoint, i)
			_, err := c.Put(t.Context(), "k", value)
			check(t, err)
			resp, err := c.Txn(t.Context()).If(clientv3.Compare(clientv3.Value("k"), "=", value)).Then(clientv3.OpGet("k", clientv3.WithSerializable())).Commit()
			if check(t, err); !resp.Succeeded {
				t.Fatalf("through %s, a compare missed the put before it", endpoint)
			}
		}
	}
}

func TestThereAreNoAlarms(t *testing.T) {
	t.Parallel()
	c := dial(t, startCluster(t).Endpoints()[0])
	if alarms, err := c.AlarmList(t.Context()); err != nil || len(alarms.Alarms) > 0 {
		t.Errorf("got %v, %v", alarms, err)
	}
}

func TestKubernetesCannotCreateItsObjects(t *testing.T) {
	t.Parallel()
	const key, object = "/registry/namespaces/kube-system", "k8s\x00\n\x0f\n\x02v1\x12\tNamespace"
	c := dial(t, startCluster(t).Endpoints()[0])
	create := func(value string) error {
		_, err := c.Txn(t.Context()).If(clientv3.Compare(clientv3.ModRevision(key), "=", 0)).Then(clientv3.OpPut(key, value)).Commit()
		return err
	}
	if err := create(object); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "Kubernetes") {
		t.Errorf("got %v", err)
	}
	check(t, create("another program's"))
	_, err := c.Put(t.Context(), key, object) // as a mirror does
	check(t, err)
}
