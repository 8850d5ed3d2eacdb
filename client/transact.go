package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// MaxLegs is how many different keys and spans a transaction may name.
const MaxLegs = txn.MaxLegs

// ErrRequestIDReused means that the request ID names a different transaction. It
// is also an ErrInvalid.
var ErrRequestIDReused = txn.ErrRequestIDReused

// Transact runs a transaction and waits for its result. A failed check or a
// decline is a result, not an error.
func (c *Client) Transact(ctx context.Context, txn *seampb.Txn) (result *seampb.TxnResult, err error) {
	done := make(chan struct{})
	c.GoTransact(ctx, txn, func(r *seampb.TxnResult, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// GoTransact is to [Client.Transact] what [Client.Go] is to [Client.Do].
func (c *Client) GoTransact(ctx context.Context, txn *seampb.Txn, done func(*seampb.TxnResult, error)) {
	if c.transacting.Add(1) > int64(c.config.MaxPending) {
		c.transacting.Add(-1)
		done(nil, errTooManyPending)
		return
	}
	c.coordinatorFor(ctx).Run(txn, &txnCaller{c: c, ctx: ctx, began: c.mono(), done: done})
}

// coordinatorFor gives each limited caller of a client in a node a coordinator of its own. In a shared
// one, the transactions that it keeps waiting for its own keys would fill the window and the queue.
func (c *Client) coordinatorFor(ctx context.Context) *txn.Coordinator {
	if c.config.Share == nil || c.config.Limited == nil || !c.config.Limited(ctx) {
		return c.coordinator
	}
	share := c.config.Share(ctx)
	own, ok := c.coordinators.Load(share)
	if !ok {
		own, _ = c.coordinators.LoadOrStore(share, txn.New(txnCluster{c}))
	}
	return own.(*txn.Coordinator)
}

// Settle waits until the transactions that have been answered hold no keys any more. A
// program that is about to exit should call it, or others may wait for those keys
// for a fraction of a second. No result depends on it.
func (c *Client) Settle(ctx context.Context) error {
	for !c.coordinator.Flush() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Millisecond):
		}
	}
	return nil
}

// Holds lists what transactions hold in a span, as the leaders of its ranges see it. It
// gives at most 1,024 holds of each range.
func (c *Client) Holds(ctx context.Context, start, end []byte) (holds []*seampb.Hold, err error) {
	span, err := spanOf(start, end)
	for more := err == nil && !span.Empty(); more; {
		k := c.newCall(ctx)
		k.req.RangeOp, k.target = &seampb.RangeOp{Kind: seampb.RangeOp_HOLDS, Key: span.Start, Boundary: span.End}, target{leader: true}
		resp, err := k.wait()
		if err != nil {
			return nil, err
		}
		holds, span.Start, more = append(holds, resp.Holds...), resp.Resume, len(resp.Resume) > 0
	}
	return holds, err
}

// RecoverHold is for a client that runs inside a node. It starts to finish the hold's transaction.
func (c *Client) RecoverHold(h *seampb.Hold) { go c.coordinator.RecoverHold(h) }

// RecoverDecision is as [Client.RecoverHold].
func (c *Client) RecoverDecision(d *seampb.Decision) { go c.coordinator.RecoverDecision(d) }

// newStep returns a call for a step of a transaction.
func (c *Client) newStep(ctx context.Context, began time.Duration, w *seampb.Write, then func(*seampb.Response, error)) *call {
	k := c.newCall(ctx)
	k.req.Write, k.target, k.began, k.step = w, target{leader: true}, began, then
	return k
}

// naming has each of a step's requests name the incarnation that heard has for its store.
func (k *call) naming(heard txn.Heard) *call {
	k.heard, k.req.Incarnation = heard, &k.incarnation
	return k
}

// txnCluster is the client as txn.Cluster.
type txnCluster struct{ *Client }

var (
	_ txn.Hearer = txnCluster{}
	_ txn.Passer = (*txnCaller)(nil)
)

func (c txnCluster) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	c.newStep(context.Background(), c.mono(), w, then).start()
}

func (c txnCluster) Pass(w *seampb.Write, heard txn.Heard, then func(*seampb.Response, error)) {
	c.newStep(context.Background(), c.mono(), w, then).naming(heard).start()
}

func (c txnCluster) Range(key []byte) *seampb.Descriptor {
	route := c.routes.Lookup(key)
	if route == nil {
		c.searchSoon(key)
	}
	return route.GetRange()
}

func (c txnCluster) Heard() txn.Heard                 { return *c.nodes.heard.Load() }
func (c txnCluster) After(d time.Duration, fn func()) { time.AfterFunc(d, fn) }
func (c txnCluster) Now() int64                       { return c.estimate() }
func (c txnCluster) Mono() time.Duration              { return c.mono() }
func (c txnCluster) Random() uint64                   { return rand.Uint64() }

// txnCaller is a txn.Caller. All of its transaction's steps share one deadline.
type txnCaller struct {
	c     *Client
	ctx   context.Context
	began time.Duration
	done  func(*seampb.TxnResult, error)
}

func (t *txnCaller) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	t.c.newStep(t.ctx, t.began, w, then).start()
}

func (t *txnCaller) Pass(w *seampb.Write, heard txn.Heard, then func(*seampb.Response, error)) {
	t.c.newStep(t.ctx, t.began, w, then).naming(heard).start()
}

func (t *txnCaller) Expired() error {
	reason := t.c.expired(t.ctx, t.c.mono()-t.began)
	if reason == nil || reason == ErrClosed {
		return reason
	}
	return fmt.Errorf("%w (%w)", errorOf(t.c.search.failure.Load()), reason)
}

func (t *txnCaller) Done(result *seampb.TxnResult, err error) {
	t.c.transacting.Add(-1)
	t.done(result, err)
}
