package client

import (
	"context"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
)

// A Batch starts operations as [Client.Go] does, but may keep them until Flush, which must follow. That sends them
// together, on the caller's goroutine, and never waits for a node. It is the cheapest way to start
// many at once. The operations remain independent. A Batch is for one goroutine at a time.
type Batch struct {
	c *Client
	// kept have yet to be counted and attempted. spare is for the next operations.
	kept    []*call
	spare   []*call
	started int // since the last Flush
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
	k := b.takeCall().begin(b.c, ctx)
	op.fill(k)
	if k.done, k.batch = done, b; k.covering || op.write.requestID != "" { // the age of a write dates its ID, however late the Flush is (R32)
		k.stamp(b.c.clock.mono())
	}
	if k.covering { // it waits for a round of marks instead
		k.admit()
		return
	}
	if b.kept = append(b.kept, k); len(b.kept) == prefetch.Group {
		b.attemptKept()
	}
}

// takeCall fetches the next call meanwhile, since that last ended on another processor.
func (b *Batch) takeCall() *call {
	if len(b.spare) < 2 {
		b.spare = b.c.spareCalls.Take(b.spare, max(2, min(b.started, prefetch.Group)))
	}
	last := len(b.spare) - 1
	k := b.spare[last]
	if next := b.spare[last-1]; next != nil { // or the compiler would find that out by a load, and wait for it
		prefetch.Between(&next.mu, &next.callState)
	}
	b.spare[last], b.spare, b.started = nil, b.spare[:last], b.started+1
	return k
}

// attemptKept finds the routes of several calls together, so that their waits for memory overlap.
func (b *Batch) attemptKept() {
	if len(b.kept) == 0 {
		return
	}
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
			case route == nil:
			case depth == 0:
				prefetch.Between(&route.Range, &route.Leader)
			case b.kept[i].req.Write != nil:
			case depth == 1:
				if d := route.Range; d != nil { // or the compiler would find that out by a load, and wait for it
					prefetch.Between(&d.Id, &d.Members)
				}
			case depth == 2:
				prefetch.Slice(route.Range.Members)
			default:
				for _, m := range route.Range.Members {
					prefetch.Value(m)
				}
			}
		}
	}
	now, before := b.c.clock.mono(), b.c.pending.Add(int64(len(b.kept)))-int64(len(b.kept))
	for i, k := range b.kept {
		if k.asked == 0 {
			k.stamp(now)
		}
		if k.admitAs(before + int64(i) + 1) {
			if k.routed = k.target.addr == ""; k.routed {
				k.route = routes[i]
			}
			b.attempt(k, now)
		}
	}
	clear(b.kept)
	b.kept = b.kept[:0]
}

func (b *Batch) attempt(k *call, now time.Duration) {
	if local := k.attemptRemote(b, now); local != nil {
		local.Tag = uint64(len(b.calls))
		b.reqs, b.calls = append(b.reqs, local), append(b.calls, k)
	}
}

// Flush sends what has been kept.
func (b *Batch) Flush() {
	b.attemptKept()
	b.c.spareCalls.Put(b.spare...)
	clear(b.spare)
	b.spare, b.started = b.spare[:0], 0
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
