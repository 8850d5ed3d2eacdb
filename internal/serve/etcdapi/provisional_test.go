package etcdapi_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/serve/etcdapi"
	"github.com/seamkv/seam/internal/testing/testcluster"
	"github.com/seamkv/seam/internal/txn/steps"
)

// cutOff stands for a cluster's only node, and adds to its directory a range on stores that cannot be reached.
type cutOff struct {
	client.Local
	addr string
	kv   seampb.KVClient
	// lostBefore is where the keys end for which it gives no answer.
	lostBefore string
}

func (n cutOff) Addr() string                         { return n.addr }
func (cutOff) Now() int64                             { return time.Now().UnixNano() }
func (cutOff) Account(context.Context) client.Account { return nil }

func (n cutOff) Routes(ctx context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	resp, err := n.kv.Routes(ctx, req)
	if mark := resp.GetHighWater(); mark != nil {
		mark.Voters = &seampb.VoterSets{Digest: 1, Sets: []*seampb.VoterSet{{Stores: []uint64{mark.Store, 1, 2}}}}
	}
	return resp, err
}

func (n cutOff) Submit(reqs []*seampb.Request, to client.Responder) {
	for _, req := range reqs {
		if string(req.Key()) >= n.lostBefore || req.Txn != nil { // which is sent to no range
			go func() { to.Respond(n.ask(to.Context(), req)) }()
		}
	}
}

func (n cutOff) ask(ctx context.Context, req *seampb.Request) *seampb.Response {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := n.kv.Stream(ctx)
	if err == nil {
		err = stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}, Sequence: 1})
	}
	for err == nil {
		var batch *seampb.ResponseBatch
		if batch, err = stream.Recv(); len(batch.GetResponses()) > 0 {
			return batch.Responses[0]
		}
	}
	return &seampb.Response{Tag: req.Tag, Error: &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME}}
}

// startCutOff returns a client of the etcd API on such a node, which repeats no call.
func startCutOff(t *testing.T, lostBefore string, splits ...string) *clientv3.Client {
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1})
	split(t, cluster, splits...)
	return serveAsCutOff(t, cluster, lostBefore)
}

func serveAsCutOff(t *testing.T, cluster *testcluster.Cluster, lostBefore string) *clientv3.Client {
	c, err := client.NewInside(client.Host{Local: cutOff{addr: cluster.Endpoints()[0], kv: seampb.NewKVClient(cluster.Conn(0)), lostBefore: lostBefore}}, client.Config{})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	port, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	account := memory.NewPool(1<<30, 1).Open("test", false, func() {}, time.Now())
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		return handle(memory.WithAccount(ctx, account), req)
	}))
	pb.RegisterKVServer(server, etcdapi.NewKV(c))
	go func() { _ = server.Serve(port) }()
	t.Cleanup(server.Stop)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{port.Addr().String()}, Logger: zap.NewNop(), MaxUnaryRetries: 1})
	check(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

func revisionOf(resp clientv3.OpResponse) int64 {
	if get := resp.Get(); get != nil {
		return get.Header.Revision
	}
	return resp.Txn().Header.Revision
}

// A range that was cut off cannot tell a write above the revision from one that it had acknowledged beforehand, by a faster clock.
func TestNoReadPassesOverAWriteAtARevisionThatMayNotCoverIt(t *testing.T) {
	t.Parallel()
	c, ctx := startCutOff(t, "", "b", "c", "z"), t.Context()
	span, get := clientv3.WithRange("d"), []clientv3.Op{clientv3.OpGet("a")}
	never := []clientv3.Cmp{clientv3.Compare(clientv3.Version("a"), "<", 0)}
	for name, op := range map[string]clientv3.Op{
		"a key":                 clientv3.OpGet("a"),
		"one range":             clientv3.OpGet("a", clientv3.WithPrefix()),
		"several ranges":        clientv3.OpGet("a", span, clientv3.WithLimit(1)),
		"a count":               clientv3.OpGet("a", span, clientv3.WithCountOnly()),
		"an empty span":         clientv3.OpGet("e", span),
		"a Txn of a key":        clientv3.OpTxn(nil, get, nil),
		"a Txn of others":       clientv3.OpTxn(nil, append(get, clientv3.OpGet("c")), nil),
		"an empty Txn":          clientv3.OpTxn(nil, nil, nil),
		"a conflict on a key":   clientv3.OpTxn(never, []clientv3.Op{clientv3.OpPut("a", "")}, get),
		"a conflict on several": clientv3.OpTxn(never, []clientv3.Op{clientv3.OpPut("c", "")}, get),
	} {
		before, err := c.Put(ctx, "z", name)
		check(t, err)
		resp, err := c.Do(ctx, op)
		check(t, err)
		at := clientv3.WithRev(revisionOf(resp))
		if got, err := c.Get(ctx, "z", at); err != nil || len(got.Kvs) != 1 || got.Kvs[0].ModRevision != before.Header.Revision || got.Header.Revision != revisionOf(resp) {
			t.Errorf("%s: a key that has not changed gave %v: %v", name, got, err)
		}
		_, err = c.Put(ctx, "z", "later")
		check(t, err)
		later := clientv3.OpGet("z", at, clientv3.WithSerializable())
		for how, op := range map[string]clientv3.Op{
			"a key":    later,
			"a span":   clientv3.OpGet("a", at, clientv3.WithFromKey()),
			"a count":  clientv3.OpGet("a", at, clientv3.WithFromKey(), clientv3.WithCountOnly()),
			"in a Txn": clientv3.OpTxn(nil, []clientv3.Op{later}, nil),
		} {
			if _, err := c.Do(ctx, op); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "begin again") {
				t.Errorf("%s, and then %s that has changed: %v", name, how, err)
			}
		}
	}
}

func TestReadsAreCurrentAndPagingGoesOnWhileARangeIsCutOff(t *testing.T) {
	t.Parallel()
	c, ctx := startCutOff(t, "", "b"), t.Context()
	for _, key := range []string{"a1", "a2", "b1", "b2", "c"} {
		_, err := c.Put(ctx, key, "")
		check(t, err)
	}
	var acknowledged atomic.Int64
	writing, stop := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for writing.Err() == nil {
			if put, err := c.Put(writing, "c", ""); err == nil {
				acknowledged.Store(put.Header.Revision)
			}
		}
	})
	for _, span := range [][]clientv3.OpOption{nil, {clientv3.WithPrefix()}, nil, {clientv3.WithPrefix()}} {
		written := acknowledged.Load()
		got, err := c.Get(ctx, "c", span...)
		if check(t, err); len(got.Kvs) != 1 || got.Kvs[0].ModRevision < written {
			t.Errorf("read %v after a write at %d", got.Kvs, written)
		}
	}

	page, err := c.Get(ctx, "a", clientv3.WithFromKey(), clientv3.WithLimit(1))
	check(t, err)
	rest, err := c.Get(ctx, "a2", clientv3.WithRange("c"), clientv3.WithRev(page.Header.Revision))
	if check(t, err); page.Count != 5 || len(rest.Kvs) != 3 {
		t.Errorf("the first page counts %d keys, and the next has %v", page.Count, rest.Kvs)
	}
}

// A provisional revision is often ahead of the clock, and the range's next write then comes straight after it.
func TestValueBeforeAWriteCanBeReadWhileARangeIsCutOff(t *testing.T) {
	t.Parallel()
	c, ctx := startCutOff(t, ""), t.Context()
	for range 10 {
		_, err := c.Put(ctx, "k", "old")
		check(t, err)
		_, err = c.Get(ctx, "k")
		check(t, err)
		put, err := c.Put(ctx, "k", "new")
		check(t, err)
		got, err := c.Get(ctx, "k", clientv3.WithRev(put.Header.Revision-1))
		if check(t, err); len(got.Kvs) != 1 || string(got.Kvs[0].Value) != "old" {
			t.Fatalf("before the write, the key was %v", got.Kvs)
		}
	}
}

// An STM that asks for several keys at once reads them in one Txn, all at the revision of its first read.
func TestSTMGoesOnWhileTheFirstRangeIsLost(t *testing.T) {
	t.Parallel()
	c := startCutOff(t, "b", "b")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := concurrency.NewSTM(c, func(s concurrency.STM) error {
		s.Put("total", s.Get("config")+s.Get("from", "to"))
		return nil
	}, concurrency.WithAbortContext(ctx))
	check(t, err)
}

// etcd's STM compares with its revision plus one. Other programs read at one less, or ask what has changed since.
func TestRevisionsNextToAProvisionalOneMeanTheSame(t *testing.T) {
	t.Parallel()
	c, ctx := startCutOff(t, "", "b"), t.Context()
	before, err := c.Put(ctx, "k", "old")
	check(t, err)
	got, err := c.Get(ctx, "a", clientv3.WithFromKey())
	check(t, err)
	revision := got.Header.Revision
	unchanged := clientv3.Compare(clientv3.ModRevision("k"), "<", revision+1)
	for _, want := range []bool{true, false} {
		put, err := c.Txn(ctx).If(unchanged).Then(clientv3.OpPut("k", "new"), clientv3.OpPut("a", "")).Commit()
		if check(t, err); put.Succeeded != want || !client.Provisional(revision) {
			t.Fatalf("at %d, the compare gave %v", revision, put.Succeeded)
		}
	}
	for _, beside := range []int64{revision - 1, revision + 1} {
		got, err := c.Get(ctx, "a", clientv3.WithFromKey(), clientv3.WithRev(beside))
		if check(t, err); len(got.Kvs) != 1 || got.Kvs[0].ModRevision != before.Header.Revision {
			t.Errorf("at %d, beside %d, there was %v", beside, revision, got.Kvs)
		}
	}
	if since, err := c.Get(ctx, "a", clientv3.WithFromKey(), clientv3.WithMinModRev(revision+1)); err != nil || len(since.Kvs) != 2 {
		t.Errorf("two keys have changed since, and not %v: %v", since, err)
	}
}

// A key stays held for as long as its transaction's home is lost, but its past is settled.
func TestTxnThatReadsOnlyThePastWaitsForNoHold(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.Context()
	home := []byte("zz")
	split(t, cluster, "m", string(home))
	node := cutOff{kv: seampb.NewKVClient(cluster.Conn(0))}
	// A range that is closed for a restore ends no session, so no lock with its home there is ever recovered.
	closing := &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: home, Restore: &seampb.RestoreStep{Phase: seampb.Restoration_CLOSED}}
	if closed := node.ask(ctx, &seampb.Request{RangeOp: closing}); closed.Restore.GetRestoration().GetPhase() != seampb.Restoration_CLOSED {
		t.Fatalf("closing the home got %v", closed)
	}
	for name, c := range map[string]*clientv3.Client{"covering": dial(t, cluster.Endpoints()[0]), "provisional": serveAsCutOff(t, cluster, "")} {
		for _, others := range [][]string{nil, {"z"}} {
			key := fmt.Sprint("a/", name, others)
			old, err := c.Put(ctx, key, "old")
			check(t, err)
			now := time.Now().UnixNano()
			step := &seampb.SessionStep{Session: &seampb.Session{Home: home, Nonce: uint64(now), Opened: now}}
			step.Locks = steps.AppendLock(nil, steps.Lock{Extent: steps.Extent{Key: []byte(key)}})
			if locked := node.ask(ctx, &seampb.Request{Write: &seampb.Write{Key: []byte(key), Step: step}}); locked.Step == nil {
				t.Fatalf("the Lock got %v", locked)
			}
			elsewhere, err := c.Put(ctx, "z", "")
			check(t, err)
			var reads []clientv3.Op
			for _, key := range append([]string{key}, others...) {
				reads = append(reads, clientv3.OpGet(key, clientv3.WithRev(old.Header.Revision)))
			}
			bounded, cancel := context.WithTimeout(ctx, 30*time.Second)
			resp, err := c.Txn(bounded).Then(reads...).Commit()
			if cancel(); err != nil {
				t.Fatalf("for a %s revision, a Txn of %d keys did not pass the hold: %v", name, len(reads), err)
			}
			if got := resp.Responses[0].GetResponseRange().Kvs; len(got) != 1 || string(got[0].Value) != "old" || resp.Header.Revision < elsewhere.Header.Revision {
				t.Errorf("after a write at %d, got %v", elsewhere.Header.Revision, resp)
			}
			list := &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS, Key: []byte(key), Boundary: []byte(key + "\x00")}
			if held := node.ask(ctx, &seampb.Request{RangeOp: list}); len(held.Locks) == 0 {
				t.Errorf("the hold on %s did not outlast the Txn: %v", key, held)
			}
		}
	}
}
