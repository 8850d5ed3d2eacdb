package client

// A client that runs inside a node coordinates transactions: the node's own, and those that other clients send it.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// Coordinate is for a client that runs inside a node. It runs a transaction that another client has sent, and responds once.
func (c *Client) Coordinate(ctx context.Context, req *seampb.TxnRequest, respond func(*seampb.Response)) {
	// The backlog of an outage waits in the clients, where it takes no room from other transactions.
	if key := c.coordinatorFor(ctx).SilentKey(req.Txn); key != nil {
		respond(&seampb.Response{Error: &seampb.Error{Message: "a range of the transaction does not answer", Route: c.routes.Lookup(key), WaitsFor: key}})
		return
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(req.Timeout), longestTurn))
	c.GoTransact(ctx, req.Txn, func(result *seampb.TxnResult, err error) {
		cancel()
		resp, route := &seampb.Response{Result: result, Timestamp: result.GetTimestamp()}, c.routes.Lookup(req.Key)
		if err != nil {
			resp.Error = wireError(err)
			resp.Error.Route = route
		} else if leader, ok := c.nodes.stores()[route.GetLeader()]; ok && !leader.node.local {
			resp.Replica = &seampb.ReplicaInfo{Route: route} // nothing else tells the sender of a better node
		}
		respond(resp)
	})
}

// wireCodes has the errors of a transaction, each ahead of any that it also is.
var wireCodes = []struct {
	kind error
	code seampb.Error_Code
}{
	{ErrForgotten, seampb.Error_FORGOTTEN},
	{ErrUnknownOutcome, seampb.Error_UNKNOWN_OUTCOME},
	{ErrInvalid, seampb.Error_INVALID_ARGUMENT},
	{ErrRefused, seampb.Error_REFUSED},
	{ErrOverloaded, seampb.Error_OVERLOADED},
	{errRestoring, seampb.Error_CLOSED},
	{ErrUnavailable, seampb.Error_UNAVAILABLE},
	{ErrClosed, seampb.Error_UNAVAILABLE},
}

// wireError is the reverse of errorOf.
func wireError(err error) *seampb.Error {
	for _, w := range wireCodes {
		if errors.Is(err, w.kind) {
			text := strings.TrimLeft(strings.TrimPrefix(err.Error(), w.kind.Error()), ": ")
			if w.kind == ErrUnavailable && errors.Is(err, context.DeadlineExceeded) {
				text = "the node ran out of time: " + text
			}
			return &seampb.Error{Code: w.code, Message: text, Reused: errors.Is(err, ErrRequestIDReused)}
		}
	}
	return &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: err.Error()}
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
