package client

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
)

// A Batch starts operations as [Client.Go] does, but may keep them until Flush, which must follow. That sends them
// together, on the caller's goroutine, and never waits for a node. It is the cheapest way to start
// many at once. The operations remain independent. A Batch is for one goroutine at a time.
type Batch struct {
	c *Client
	// kept have yet to be attempted. next is for the next operation.
	kept []*call
	next *call
	// reqs and calls are for the local node.
	reqs  []*seampb.Request
	calls batchCalls
	// conns have the rest, and leave it to the batch to write them.
	conns []*conn
}

// NewBatch returns an empty batch, which may be used again after each Flush.
func (c *Client) NewBatch() *Batch { return &Batch{c: c} }

// Go starts an operation. done must not start another.
func (b *Batch) Go(ctx context.Context, op Op, done func(Result, error)) {
	if err := op.validate(); err != nil {
		done(Result{}, err)
		return
	}
	k := b.next
	if b.next = b.c.takeCall(); k == nil {
		k = b.c.takeCall()
	}
	op.fill(k.begin(b.c, ctx))
	if k.done, k.batch = done, b; !k.admit() {
		return
	}
	if b.kept = append(b.kept, k); len(b.kept) == prefetch.Group {
		b.attemptKept()
	}
}

// attemptKept finds the routes of several calls together, so that their waits for memory overlap.
func (b *Batch) attemptKept() {
	var keys [prefetch.Group][]byte
	var found [prefetch.Group]*seampb.Route
	for i, k := range b.kept {
		keys[i] = k.req.Key()
	}
	routes := found[:len(b.kept)]
	b.c.routes.LookupEach(keys[:len(b.kept)], routes)
	for depth := range 4 {
		for i, route := range routes {
			switch {
			case depth == 0:
				prefetch.Value(route)
			case route == nil || b.kept[i].req.Write != nil:
			case depth == 1:
				prefetch.Value(route.Range)
			case depth == 2:
				prefetch.Slice(route.Range.Members)
			default:
				for _, m := range route.Range.Members {
					prefetch.Value(m)
				}
			}
		}
	}
	for _, k := range b.kept {
		b.attempt(k)
	}
	clear(b.kept)
	b.kept = b.kept[:0]
}

func (b *Batch) attempt(k *call) {
	if local := k.attemptRemote(b); local != nil {
		local.Tag = uint64(len(b.calls))
		b.reqs, b.calls = append(b.reqs, local), append(b.calls, k)
	}
}

// Flush sends what has been kept.
func (b *Batch) Flush() {
	b.attemptKept()
	if b.next != nil {
		b.c.spareCalls.Put(b.next)
		b.next = nil
	}
	for _, cn := range b.conns {
		cn.flushNow()
	}
	clear(b.conns)
	b.conns = b.conns[:0]
	b.submitLocal()
}

func (b *Batch) submitLocal() {
	if len(b.reqs) == 0 {
		return
	}
	b.c.config.Local.Submit(b.reqs, b.calls)
	clear(b.reqs)
	b.reqs, b.calls = b.reqs[:0], make(batchCalls, 0, len(b.calls))
}

// batchCalls takes the local node's answers, whose tags are indexes.
type batchCalls []*call

func (calls batchCalls) Context() context.Context { return calls[0].ctx }

func (calls batchCalls) Respond(resp *seampb.Response) {
	if k := calls[resp.Tag]; resp.Error == nil {
		k.finish(resp, nil)
	} else {
		k.Respond(resp)
	}
}
