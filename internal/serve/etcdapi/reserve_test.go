package etcdapi_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/serve/etcdapi"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// withMessages starts a node that has 32 MiB for responses, and puts 1 MiB under each of the keys 000, 001 and so on.
func withMessages(t *testing.T, n int) (*clientv3.Client, string) {
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1})
	split(t, cluster, "015", "055")
	c := dial(t, cluster.Endpoints()...)
	for i := range n {
		_, err := c.Put(t.Context(), fmt.Sprintf("%03d", i), strings.Repeat("v", 1<<20))
		check(t, err)
	}
	return c, cluster.Endpoints()[0]
}

func countKeys(t *testing.T, c *clientv3.Client) int64 {
	resp, err := c.Get(t.Context(), "", clientv3.WithPrefix(), clientv3.WithCountOnly())
	check(t, err)
	return resp.Count
}

func TestWriteWhoseResponseWouldBeTooLargeChangesNothing(t *testing.T) {
	t.Parallel()
	const messages = 50
	c, _ := withMessages(t, messages)
	drain, put := clientv3.OpDelete("0", clientv3.WithPrefix(), clientv3.WithPrevKV()), clientv3.OpPut("new", strings.Repeat("v", 1<<20))
	often := func(op clientv3.Op) []clientv3.Op { return slices.Repeat([]clientv3.Op{op}, messages) }
	for name, op := range map[string]clientv3.Op{
		"a span delete":   drain,
		"in a Txn":        clientv3.OpTxn(nil, []clientv3.Op{drain}, nil),
		"in its Else":     clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("x"), "=", 1)}, nil, []clientv3.Op{drain}),
		"a nested read":   clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("0", clientv3.WithPrefix())}, nil), put}, nil),
		"one key":         clientv3.OpTxn(nil, append(often(clientv3.OpGet("000")), clientv3.OpDelete("000")), nil),
		"what it has put": clientv3.OpTxn(nil, append([]clientv3.Op{put}, often(clientv3.OpGet("new"))...), nil),
	} {
		if _, err := c.Do(t.Context(), op); status.Code(err) != codes.ResourceExhausted || countKeys(t, c) != messages {
			t.Fatalf("%s: %d keys are left after %v", name, countKeys(t, c), err)
		}
	}
	newest := clientv3.OpGet("0", clientv3.WithLastRev()...)
	_, err := c.Txn(t.Context()).Then(newest, clientv3.OpGet("0", clientv3.WithPrefix(), clientv3.WithKeysOnly()), clientv3.OpDelete("0", clientv3.WithPrefix())).Commit()
	check(t, err)
}

// Each response is far below the limit, and together they are far above it.
func TestEveryMessageIsReturnedOrStays(t *testing.T) {
	t.Parallel()
	const messages = 120
	for name, load := range map[string]struct {
		calls, connections int
		op                 func(int) clientv3.Op
	}{
		"spans": {messages / 10, messages / 10, func(i int) clientv3.Op {
			return clientv3.OpDelete(fmt.Sprintf("%02d", i), clientv3.WithPrefix(), clientv3.WithPrevKV())
		}},
		"keys": {messages, 1, func(i int) clientv3.Op { return clientv3.OpDelete(fmt.Sprintf("%03d", i), clientv3.WithPrevKV()) }},
	} {
		t.Run(name, func(t *testing.T) {
			c, addr := withMessages(t, messages)
			var callers []*clientv3.Client
			for range load.connections {
				callers = append(callers, dial(t, addr))
			}
			var returned atomic.Int64
			var calls sync.WaitGroup
			for i := range load.calls {
				calls.Go(func() {
					if resp, err := callers[i%len(callers)].Do(t.Context(), load.op(i)); err == nil {
						returned.Add(int64(len(resp.Del().PrevKvs)))
					}
				})
			}
			if calls.Wait(); returned.Load() == 0 || returned.Load()+countKeys(t, c) != messages {
				t.Errorf("of %d messages, %d were returned and %d are left", messages, returned.Load(), countKeys(t, c))
			}
		})
	}
}

// failing is a node whose answers to some requests are replaced by an error.
type failing struct {
	cutOff
	fail func(*seampb.Request) *seampb.Error
}

func (n failing) Submit(reqs []*seampb.Request, to client.Responder) {
	for _, req := range reqs {
		go func() {
			resp := n.ask(to.Context(), req)
			if e := n.fail(req); e != nil {
				resp = &seampb.Response{Tag: req.Tag, Error: e}
			}
			to.Respond(resp)
		}()
	}
}

// Node's etcd3 repeats a call that ends in Unavailable, Unknown or five other codes.
func TestWriteThatMayHaveAppliedEndsInACodeThatNoLibraryRepeats(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1})
	node := failing{cutOff{addr: cluster.Endpoints()[0], kv: seampb.NewKVClient(cluster.Conn(0))}, func(req *seampb.Request) *seampb.Error {
		switch {
		case req.Read != nil:
			return &seampb.Error{Code: seampb.Error_TOO_OLD}
		case string(req.Key()) == "unanswered":
			return &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME}
		}
		return nil
	}}
	c, err := client.NewInside(client.Host{Local: node}, client.Config{Timeout: 3 * time.Second})
	check(t, err)
	defer c.Close()
	kv, ctx := etcdapi.NewKV(c), t.Context()
	span := &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}
	_, put := kv.Put(ctx, &pb.PutRequest{Key: []byte("unanswered")})
	_, deleted := etcdapi.DeleteByRange(ctx, kv, span)
	_, committed := kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: span}}}})
	_, atOnce := kv.DeleteRange(ctx, span)
	for says, errs := range map[string][]error{"outcome unknown": {put}, "may be deleted": {deleted}, "was committed": {committed, atOnce}} {
		for _, err := range errs {
			if status.Code(err) != codes.DataLoss || !strings.Contains(err.Error(), says) {
				t.Errorf("got %v, want DataLoss and %q", err, says)
			}
		}
	}
}

func TestClientWithAPasswordIsServed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1})
	c, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Logger: zap.NewNop(), Username: "a", Password: "b"})
	check(t, err)
	defer c.Close()
	_, err = c.Put(t.Context(), "k", "v")
	check(t, err)
}

func TestEveryListOfACrowdIsAnswered(t *testing.T) {
	t.Parallel()
	const messages = 8
	shared, addr := withMessages(t, messages)
	var wg sync.WaitGroup
	for range 10 {
		for _, c := range []*clientv3.Client{shared, dial(t, addr)} {
			wg.Go(func() {
				if resp, err := c.Get(t.Context(), "0", clientv3.WithPrefix()); err != nil || len(resp.Kvs) != messages {
					t.Errorf("a list failed: %v", err)
				}
			})
		}
	}
	wg.Wait()
}

// Each Range fits in a response, and the two outgrow the pool before the second is weighed.
func TestTxnOfListsThatNeverFitGetsAnError(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector")
	}
	t.Parallel()
	c, _ := withMessages(t, 36)
	list := clientv3.OpGet("0", clientv3.WithPrefix())
	if _, err := c.Txn(t.Context()).Then(list, list).Commit(); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("it ended with %v", err)
	}
}
