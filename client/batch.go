package client

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
)

// A Batch starts operations as [Client.Go] does, but may keep them until Flush. That sends them
// together, on the caller's goroutine, and never waits for a node. It is the cheapest way to start
// many at once. The operations remain independent. A Batch is for one goroutine at a time.
type Batch struct {
	c *Client
	// reqs and calls are for the local node.
	reqs  []*seampb.Request
	calls batchCalls
	// conns have the rest, and leave it to the batch to write them.
	conns []*conn
}

// NewBatch returns an empty batch, which may be used again after each Flush.
func (c *Client) NewBatch() *Batch { return &Batch{c: c} }

// Go starts an operation. done may run inside the local node, so it must not start another.
func (b *Batch) Go(ctx context.Context, op Op, done func(Result, error)) {
	k := b.c.newAsyncCall(ctx, &op, done)
	if k == nil {
		return
	}
	if k.batch = b; k.admit() {
		b.attempt(k)
	}
}

func (b *Batch) attempt(k *call) {
	if local := k.attemptRemote(b); local != nil {
		local.Tag = uint64(len(b.calls))
		b.reqs, b.calls = append(b.reqs, local), append(b.calls, k)
	}
}

// Flush sends what has been kept.
func (b *Batch) Flush() {
	for _, cn := range b.conns {
		cn.flushNow()
	}
	clear(b.conns)
	if b.conns = b.conns[:0]; len(b.reqs) == 0 {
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
