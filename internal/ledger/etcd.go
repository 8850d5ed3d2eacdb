package ledger

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/sleep"
)

const (
	// etcdCallers bounds the calls in flight. Requests beyond it wait in the driver.
	etcdCallers = 64 << 10
	etcdPage    = 2048
)

// etcdStore uses etcd's own client, against Seam or against etcd, as a careful
// user of etcd would. Each call goes to the connected endpoint with the fewest
// outstanding, where the client's round robin would keep feeding a paused one.
// And since etcd cannot add, the adds that wait on one counter are made together
// by one compare-and-swap, instead of defeating each other.
type etcdStore struct {
	endpoints []*endpoint
	turn      atomic.Uint64

	callers callers

	mu   sync.Mutex
	adds map[string][]pendingAdd // has a key while a caller is working on it
}

type endpoint struct {
	*clientv3.Client
	busy atomic.Int64
}

// load is the calls outstanding, or more than any can be if a call would have
// to wait for a connection.
func (c *endpoint) load() int64 {
	if conn := c.ActiveConnection(); conn.GetState() != connectivity.Ready {
		conn.Connect()
		return math.MaxInt32
	}
	return c.busy.Load()
}

type pendingAdd struct {
	*Request
	done func(Result)
}

// dialEtcd connects to each endpoint, in the clear if security is nil.
func dialEtcd(endpoints []string, security *tls.Config) (*etcdStore, error) {
	e := &etcdStore{callers: callers{turns: make(chan struct{}, etcdCallers)}, adds: map[string][]pendingAdd{}}
	for _, addr := range endpoints {
		c, err := clientv3.New(clientv3.Config{Endpoints: []string{addr}, TLS: security, Logger: zap.NewNop()})
		if err != nil {
			return nil, errors.Join(err, e.Close())
		}
		e.endpoints = append(e.endpoints, &endpoint{Client: c})
	}
	return e, nil
}

// Close must not be called during a Send.
func (e *etcdStore) Close() (err error) {
	e.callers.close()
	for _, c := range e.endpoints {
		err = errors.Join(err, c.Close())
	}
	return err
}

// do makes a call. A leader that is handing over drops proposals unapplied, and
// has only these words to say so.
func (e *etcdStore) do(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	for {
		c := e.leastBusy()
		c.busy.Add(1)
		resp, err := c.Do(ctx, op)
		c.busy.Add(-1)
		if err == nil || rpctypes.ErrorDesc(err) != "raft proposal dropped" || !sleep.For(ctx, 5*time.Millisecond) {
			return resp, err
		}
	}
}

func (e *etcdStore) leastBusy() (best *endpoint) {
	least, turn := int64(math.MaxInt64), e.turn.Add(1)
	for i := range uint64(min(len(e.endpoints), 8)) {
		c := e.endpoints[(turn+i)%uint64(len(e.endpoints))]
		if load := c.load(); load < least {
			best, least = c, load
		}
	}
	return best
}

// read retries until the deadline, as a member that lags calls a revision "future".
// It does not press a member that is overloaded.
func (e *etcdStore) read(ctx context.Context, key []byte, at int64, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if at != 0 {
		opts = append(opts, clientv3.WithRev(at), clientv3.WithSerializable())
	}
	for pause := time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		resp, err := e.do(ctx, clientv3.OpGet(string(key), opts...))
		if err == nil || errors.Is(err, rpctypes.ErrCompacted) || status.Code(err) == codes.ResourceExhausted || !sleep.For(ctx, pause) {
			return resp.Get(), err
		}
	}
}

// Sender implements Store.
func (e *etcdStore) Sender(_, _ int) Sender { return e }

// Flush implements Sender.
func (e *etcdStore) Flush() {}

// Send implements Sender. A write that may have been applied is not sent again.
func (e *etcdStore) Send(req *Request, done func(Result)) {
	if req.Kind == Add {
		e.add(pendingAdd{req, done})
		return
	}
	e.callers.run(func() {
		ctx, cancel := context.WithDeadline(context.Background(), req.Deadline)
		defer cancel()
		done(e.call(ctx, req))
	})
}

func (e *etcdStore) call(ctx context.Context, req *Request) Result {
	switch req.Kind {
	case Get:
		resp, err := e.read(ctx, req.Key, req.At)
		if err != nil {
			return Result{Err: err}
		}
		return Result{Item: onlyItem(resp.Kvs)}
	case Put:
		resp, err := e.do(ctx, clientv3.OpPut(string(req.Key), string(req.Value)))
		if err != nil {
			return Result{Err: err, Unknown: true}
		}
		return Result{Timestamp: resp.Put().Header.Revision}
	}
	return e.swap(ctx, string(req.Key), req.Expect, req.Value)
}

func (e *etcdStore) swap(ctx context.Context, key string, expect, value []byte) Result {
	condition := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	if expect != nil {
		condition = clientv3.Compare(clientv3.Value(key), "=", string(expect))
	}
	resp, err := e.do(ctx, clientv3.OpTxn([]clientv3.Cmp{condition},
		[]clientv3.Op{clientv3.OpPut(key, string(value))}, []clientv3.Op{clientv3.OpGet(key)}))
	txn := resp.Txn()
	switch {
	case err != nil:
		return Result{Err: err, Unknown: true}
	case txn.Succeeded:
		return Result{Timestamp: txn.Header.Revision}
	case len(txn.Responses) != 1:
		return Result{Refused: true}
	}
	return Result{Refused: true, Item: onlyItem(txn.Responses[0].GetResponseRange().GetKvs())}
}

func onlyItem(kvs []*mvccpb.KeyValue) Item {
	if len(kvs) == 0 {
		return Item{}
	}
	return Item{Value: kvs[0].Value, Modified: kvs[0].ModRevision}
}

func (e *etcdStore) add(a pendingAdd) {
	key, guess := string(a.Key), a.Guess
	e.mu.Lock()
	waiting, busy := e.adds[key]
	e.adds[key] = append(waiting, a)
	e.mu.Unlock()
	if busy {
		return
	}
	e.callers.run(func() {
		for batch := e.takeAdds(key); len(batch) > 0; batch = e.takeAdds(key) {
			res := e.addAll(key, guess, batch)
			guess = max(guess, res.Total)
			for _, a := range batch {
				a.done(res)
			}
		}
	})
}

// takeAdds returns the adds that wait on a key. If there are none, it ends the
// caller's work on the key.
func (e *etcdStore) takeAdds(key string) []pendingAdd {
	e.mu.Lock()
	defer e.mu.Unlock()
	batch := e.adds[key]
	if e.adds[key] = nil; len(batch) == 0 {
		delete(e.adds, key)
	}
	return batch
}

// addAll takes one round trip if it guesses the total right.
func (e *etcdStore) addAll(key string, total int64, batch []pendingAdd) Result {
	ctx, cancel := context.WithDeadline(context.Background(), batch[0].Deadline)
	defer cancel()
	var sum int64
	for _, a := range batch {
		sum += a.Delta
	}
	var expect []byte
	if total > 0 {
		expect = strconv.AppendInt(nil, total, 10)
	}
	for {
		res := e.swap(ctx, key, expect, strconv.AppendInt(nil, total+sum, 10))
		if res.Err != nil {
			return res
		}
		if !res.Refused {
			res.Total = total + sum
			return res
		}
		// Whatever was found is added to, and judged by the total that results.
		expect = res.Item.Value
		total, _ = strconv.ParseInt(string(expect), 10, 64)
	}
}

// Scan implements Store. The pages after the first are read at its revision.
func (e *etcdStore) Scan(ctx context.Context, start, end []byte, at int64) (items []Item, ts int64, err error) {
	for {
		resp, err := e.read(ctx, start, at, clientv3.WithRange(string(end)), clientv3.WithLimit(etcdPage))
		if err != nil {
			return nil, 0, err
		}
		if at == 0 {
			at = resp.Header.Revision
		}
		for _, kv := range resp.Kvs {
			items = append(items, Item{kv.Key, kv.Value, kv.ModRevision})
		}
		if !resp.More {
			return items, at, nil
		}
		if len(resp.Kvs) == 0 {
			return nil, 0, fmt.Errorf("an empty page at %q promises more", start)
		}
		start = append(bytes.Clone(resp.Kvs[len(resp.Kvs)-1].Key), 0)
	}
}

// DeleteSpan implements Store.
func (e *etcdStore) DeleteSpan(ctx context.Context, start, end []byte) (int64, error) {
	resp, err := e.do(ctx, clientv3.OpDelete(string(start), clientv3.WithRange(string(end))))
	if err != nil {
		return 0, err
	}
	return resp.Del().Header.Revision, nil
}
