package etcdapi_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/client/v3/mirror"
	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

// etcd's recipes take the revision of one current read for "the state now", and read other keys at it.

// A function that ends in an error commits nothing, so no compare corrects what it read.
func TestSTMSeesAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "b", "c")
	c := dial(t, cluster.Endpoints()...)
	errEmpty := errors.New("declined: the account is empty")
	for name, level := range map[string]concurrency.Isolation{
		"SerializableSnapshot": concurrency.SerializableSnapshot, "Serializable": concurrency.Serializable,
	} {
		config, balance := "config/"+name, "balance/"+name
		_, err := c.Put(ctx, config, "open")
		check(t, err)
		_, err = c.Put(ctx, balance, "100")
		check(t, err)

		_, err = concurrency.NewSTM(c, func(s concurrency.STM) error {
			if s.Get(config); s.Get(balance) == "" {
				return errEmpty
			}
			s.Put(balance, "30")
			return nil
		}, concurrency.WithIsolation(level), concurrency.WithAbortContext(ctx))
		if err != nil {
			t.Errorf("%s: an STM that began after the deposit was acknowledged ended with %q", name, err)
		}
	}
}

// SyncBase is how clientv3/mirror and "etcdctl make-mirror" copy a prefix: it reads the prefix as
// a key, and pages through the span at that revision.
func TestMirrorCopiesAcknowledgedWrites(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "account/m")
	c := dial(t, cluster.Endpoints()...)
	written := []string{"account/alice", "account/mallory", "account/zoe"}
	for _, key := range written {
		_, err := c.Put(ctx, key, "100")
		check(t, err)
	}

	var copied []string
	pages, errs := mirror.NewSyncer(c, "account/", 0).SyncBase(ctx)
	for page := range pages {
		for _, kv := range page.Kvs {
			copied = append(copied, string(kv.Key))
		}
	}
	check(t, <-errs)
	if len(copied) != len(written) {
		t.Errorf("the copy ended with no error and holds %q, though %q were acknowledged before it began", copied, written)
	}
}

// putAhead writes a key at a revision that the clocks have yet to reach, as a leader with a faster one would.
func putAhead(t *testing.T, c *clientv3.Client, key string) int64 {
	t.Helper()
	_, err := c.Get(t.Context(), key, clientv3.WithRev(time.Now().Add(300*time.Millisecond).UnixNano()))
	check(t, err)
	put, err := c.Put(t.Context(), key, "100")
	check(t, err)
	return put.Header.Revision
}

func TestEveryCurrentReadCoversAWriteThatIsAheadOfTheClock(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "b", "c", "z")
	c, span := dial(t, cluster.Endpoints()...), clientv3.WithRange("d")
	for name, op := range map[string]clientv3.Op{
		"a key":           clientv3.OpGet("a"),
		"one range":       clientv3.OpGet("a", clientv3.WithPrefix()),
		"several ranges":  clientv3.OpGet("a", span, clientv3.WithLimit(1)),
		"a count":         clientv3.OpGet("a", span, clientv3.WithCountOnly()),
		"an empty span":   clientv3.OpGet("e", span),
		"a Txn of a key":  clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("a")}, nil),
		"a Txn of others": clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("a"), clientv3.OpGet("c")}, nil),
		"an empty Txn":    clientv3.OpTxn(nil, nil, nil),
	} {
		written := putAhead(t, c, "z")
		resp, err := c.Do(ctx, op)
		check(t, err)
		var revision int64
		if get := resp.Get(); get != nil {
			revision = get.Header.Revision
		} else {
			revision = resp.Txn().Header.Revision
		}
		put, err := c.Put(ctx, "a", "")
		if check(t, err); revision < written || name != "an empty span" && put.Header.Revision <= revision {
			t.Errorf("%s: read at %d, between writes at %d and %d", name, revision, written, put.Header.Revision)
		}
	}
}

// So any one node of three may be silent, and no clock is needed.
func TestMajorityVouchesForAWriteEvenAfterARestart(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	written := putAhead(t, dial(t, cluster.Endpoints()...), "z")
	vouches := func(i int) bool {
		resp, err := seampb.NewKVClient(cluster.Conn(i)).Routes(ctx, &seampb.RoutesRequest{Limit: 1, HighWater: new(uint64)}, grpc.WaitForReady(true))
		return err == nil && resp.HighWater.Store != 0 && resp.HighWater.Mark >= written
	}
	knowing := slices.DeleteFunc([]int{0, 1, 2}, func(i int) bool { return !vouches(i) })
	if len(knowing) < 2 {
		t.Fatalf("only nodes %v know of the write", knowing)
	}
	for i := range 3 {
		cluster.Kill(i)
	}
	recalling := 0
	for i := range 3 { // each by itself, so that none hears it from another
		if cluster.Restart(i); vouches(i) {
			recalling++
		}
		cluster.Kill(i)
	}
	if recalling < 2 {
		t.Errorf("after a restart, %d nodes know of the write", recalling)
	}
}

// The STM's next attempt reads other keys at the revision of the Txn whose compare failed.
func TestSTMSeesAcknowledgedWritesAfterAConflict(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "b", "z")
	c := dial(t, cluster.Endpoints()...)
	for name, output := range map[string]string{"one key": "account", "several": "books"} {
		account := "z/" + name
		_, err := c.Delete(ctx, "account")
		check(t, err)
		_, err = concurrency.NewSTM(c, func(s concurrency.STM) error {
			if s.Get("account") == "" { // meanwhile, somebody fills an account, and then names it
				putAhead(t, c, account)
				_, err := c.Put(ctx, "account", account)
				check(t, err)
			} else if s.Get(account) == "" {
				return errors.New("the account is empty")
			}
			s.Put(output, "done")
			return nil
		}, concurrency.WithAbortContext(ctx))
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTxnThatCouldWriteReadsASpanFromJustAfterTheLongestKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	split(t, cluster, "z")
	c := dial(t, cluster.Endpoints()...)
	_, err := c.Put(t.Context(), "b", "found")
	check(t, err)
	written := putAhead(t, c, "z")
	read := clientv3.OpGet(strings.Repeat("a", client.MaxKeySize)+"\x00", clientv3.WithRange("c"))
	resp, err := c.Txn(t.Context()).Then(read).Else(clientv3.OpPut("d", "")).Commit()
	check(t, err)
	if kvs := resp.Responses[0].GetResponseRange().Kvs; len(kvs) != 1 || resp.Header.Revision < written {
		t.Errorf("it read %v at %d, after a write at %d", kvs, resp.Header.Revision, written)
	}
}
