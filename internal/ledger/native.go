package ledger

import (
	"bytes"
	"context"
	"errors"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/prefetch"
)

// native is a Store that uses Seam's Go client. A context for each request would
// cost more than the request, so the client's own Timeout must be the run's.
type native struct {
	clients []*client.Client
	// watcher follows the feeds, if the run has them.
	watcher *client.Client
}

// Sender implements Store.
func (n native) Sender(number, of int) Sender {
	b := new(batches)
	for i := number % len(n.clients); i < len(n.clients); i += min(of, len(n.clients)) {
		b.each = append(b.each, n.clients[i].NewBatch())
	}
	return b
}

// batches gives requests to its clients in turn.
type batches struct {
	each []*client.Batch
	next int
}

// Flush implements Sender.
func (b *batches) Flush() {
	for _, batch := range b.each {
		batch.Flush()
	}
}

// Send implements Sender.
func (b *batches) Send(req *Request, done func(Result)) {
	var op client.Op
	var id client.WriteOption
	if req.ID != "" {
		id = client.RequestID(req.ID)
	}
	switch {
	case req.Kind == Get && req.At == 0:
		op = client.OpGet(req.Key)
	case req.Kind == Get:
		op = client.OpGet(req.Key, client.At(req.At))
	case req.Kind == Put:
		op = client.OpPut(req.Key, req.Value, id)
	case req.Kind == Add:
		op = client.OpAdd(req.Key, req.Delta, id)
	case req.Expect == nil:
		op = client.OpPutIfAbsent(req.Key, req.Value, client.WithPrevious(), id)
	default:
		op = client.OpCompareAndSwap(req.Key, req.Expect, req.Value, client.WithPrevious(), id)
	}
	answered := req.answered
	if answered == nil {
		answered = func(r client.Result, err error) { done(resultOf(&r, err)) }
	}
	if b.next++; b.next == len(b.each) {
		b.next = 0
	}
	b.each[b.next].Go(context.Background(), op, answered)
}

// answer is the op's Request.answered.
func (o *op) answer(r client.Result, err error) {
	if o != nil { // or the compiler would find that out by a load, and wait for it
		prefetch.Value(&o.flight)
	}
	o.judge(resultOf(&r, err))
}

func resultOf(r *client.Result, err error) Result {
	res := Result{Timestamp: r.Timestamp, Total: r.Total, Item: Item{Value: r.Value, Modified: r.Modified}, Source: Leader}
	if r.ByFollower {
		res.Source = Follower
	}
	if res.Refused = errors.Is(err, client.ErrConditionFailed); !res.Refused {
		res.Err, res.Unknown = err, errors.Is(err, client.ErrUnknownOutcome)
	}
	return res
}

// Scan implements Store.
func (n native) Scan(ctx context.Context, start, end []byte, at int64) ([]Item, int64, error) {
	when := client.Snapshot()
	if at != 0 {
		when = client.At(at)
	}
	page, err := n.clients[0].Scan(ctx, start, end, when)
	items := make([]Item, len(page.Items))
	for i, item := range page.Items {
		items[i] = Item{item.Key, item.Value, item.Modified}
	}
	return items, page.Timestamp, err
}

// DeleteSpan implements Store.
func (n native) DeleteSpan(ctx context.Context, start, end []byte) (int64, error) {
	return n.clients[0].DeleteSpan(ctx, start, end)
}

// Split is for Ranges.
func (n native) Split(ctx context.Context, key []byte) error { return n.clients[0].Split(ctx, key) }

// Join is for Ranges. The key must not end in a zero byte.
func (n native) Join(ctx context.Context, key []byte) (bool, error) {
	right, err := n.clients[0].Describe(ctx, key)
	if err != nil || !bytes.Equal(right.Start, key) {
		return false, err
	}
	before := append(bytes.Clone(key), 0xff)
	before[len(key)-1]--
	_, err = n.clients[0].Merge(ctx, before)
	return true, err
}
