package etcdapi_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/client"
)

// etcd's software transactional memory reads keys, and commits its writes in a Txn that
// compares their revisions.
func TestSTM(t *testing.T) {
	t.Parallel()
	for name, level := range map[string]concurrency.Isolation{
		"snapshot": concurrency.SerializableSnapshot, "serializable": concurrency.Serializable, "repeatable": concurrency.RepeatableReads,
	} {
		t.Run(name, func(t *testing.T) { transferBySTM(t, name, level) })
	}
}

func transferBySTM(t *testing.T, name string, level concurrency.Isolation) {
	t.Parallel()
	const accounts, opening, callers, each = 6, 100, 6, 25
	cluster, ctx := startCluster(t), t.Context()
	account := func(i int) string { return fmt.Sprint(name, "/", i) }
	split(t, cluster, account(1), account(2), account(4))
	c := dial(t, cluster.Endpoints()...)
	stm := func(apply func(concurrency.STM)) error {
		_, err := concurrency.NewSTM(c, func(s concurrency.STM) error { apply(s); return nil },
			concurrency.WithIsolation(level), concurrency.WithAbortContext(ctx))
		return err
	}
	number := func(s concurrency.STM, key string) int {
		n, _ := strconv.Atoi(s.Get(key))
		return n
	}
	check(t, stm(func(s concurrency.STM) {
		for i := range accounts {
			s.Put(account(i), strconv.Itoa(opening))
		}
	}))
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for range each {
				pair, sum := rand.Perm(accounts), 0
				err := errors.Join(stm(func(s concurrency.STM) {
					from, to := number(s, account(pair[0])), number(s, account(pair[1]))
					s.Put(account(pair[0]), strconv.Itoa(from-from/2))
					s.Put(account(pair[1]), strconv.Itoa(to+from/2))
					s.Put(name+"-count", strconv.Itoa(number(s, name+"-count")+1))
				}), stm(func(s concurrency.STM) {
					sum = 0
					for i := range accounts {
						sum += number(s, account(i))
					}
				}))
				if err != nil || sum != accounts*opening {
					t.Errorf("%s: the accounts hold %d: %v", name, sum, err)
					return
				}
			}
		})
	}
	all.Wait()
	if got, err := c.Get(ctx, name+"-count"); err != nil || string(got.Kvs[0].Value) != strconv.Itoa(callers*each) {
		t.Errorf("%s: after %d transfers the count is %v: %v", name, callers*each, got, err)
	}
}

func TestTxnThatCannotBeDoneChangesNothing(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	split(t, cluster, "b", "k050")
	c := dial(t, cluster.Endpoints()[0])
	put := clientv3.OpPut("a", "1")
	var puts []clientv3.Op
	for i := range client.MaxLegs + 1 {
		puts = append(puts, clientv3.OpPut(fmt.Sprintf("k%03d", i), "1"))
	}
	for name, test := range map[string]struct {
		ops  []clientv3.Op
		want error
	}{
		"a key put twice":         {[]clientv3.Op{put, clientv3.OpPut("b", "1"), put}, rpctypes.ErrDuplicateKey},
		"a put in a deleted span": {[]clientv3.Op{clientv3.OpDelete("a", clientv3.WithRange("zz")), clientv3.OpPut("z", "1")}, rpctypes.ErrDuplicateKey},
		"a lease":                 {[]clientv3.Op{put, clientv3.OpPut("b", "1", clientv3.WithLease(1))}, rpctypes.ErrLeaseNotFound},
		"no value to keep":        {[]clientv3.Op{put, clientv3.OpPut("b", "", clientv3.WithIgnoreValue())}, rpctypes.ErrKeyNotFound},
		"a compacted revision":    {[]clientv3.Op{put, clientv3.OpGet("b", clientv3.WithRev(1))}, rpctypes.ErrCompacted},
		"too many operations":     {puts, rpctypes.ErrTooManyOps},
	} {
		if _, err := c.Txn(ctx).Then(test.ops...).Commit(); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
	_, err := c.Txn(ctx).Then(puts[:100]...).Else(puts[100:]...).Commit()
	if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "128") {
		t.Errorf("too many keys gave %v", err)
	}
	if left, err := c.Get(ctx, "", clientv3.WithPrefix()); err != nil || left.Count != 0 {
		t.Errorf("the failed requests left %v: %v", left, err)
	}

	most, err := c.Txn(ctx).Then(puts[1:]...).Commit()
	check(t, err)
	gone, err := c.Txn(ctx).Then(clientv3.OpDelete("", clientv3.WithPrefix(), clientv3.WithPrevKV())).Commit()
	check(t, err)
	kvs := gone.Responses[0].GetResponseDeleteRange().PrevKvs
	for _, kv := range kvs {
		if kv.ModRevision != most.Header.Revision {
			t.Errorf("%v was written at %d", kv, most.Header.Revision)
		}
	}
	if len(kvs) != client.MaxLegs {
		t.Errorf("%d keys were deleted", len(kvs))
	}
}
