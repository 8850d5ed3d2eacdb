package ledger

import (
	"context"
	"math"
	"time"

	"github.com/seamkv/seam/client"
)

// Store is what the ledger needs of the system under test. Its timestamps need
// only order each key's versions, and name states that can be read later: etcd's
// revisions will do.
type Store interface {
	// Sender returns a way to send for one of so many goroutines, which share the connections out.
	Sender(number, of int) Sender
	// Scan returns all of a span as it was at a timestamp. If at is 0, any will do
	// that holds every write acknowledged before the call: the ledger needs no more.
	Scan(ctx context.Context, start, end []byte, at int64) (items []Item, ts int64, err error)
	// DeleteSpan deletes every key of a span, each at ts or before.
	DeleteSpan(ctx context.Context, start, end []byte) (ts int64, err error)
}

// A Sender starts requests.
type Sender interface {
	// Send may keep a request until Flush. It calls done once, from any goroutine, soon
	// after the deadline at the latest. From then on it does not use the request.
	Send(req *Request, done func(Result))
	Flush()
}

// Ranges is the part of Seam that etcd lacks.
type Ranges interface {
	// Split makes key the first key of a range.
	Split(ctx context.Context, key []byte) error
	// Join removes the boundary at key, and reports whether there was one.
	Join(ctx context.Context, key []byte) (found bool, err error)
	// IDs returns the IDs of the ranges that hold the ledger. Only a merge makes one go.
	IDs(ctx context.Context) ([]uint64, error)
}

// Kind is what a request does.
type Kind uint8

// The kinds of request.
const (
	Get Kind = iota
	Put
	// Swap puts Value if the key holds Expect, or is absent and Expect is nil.
	Swap
	Add
)

// Request is a request about one key.
type Request struct {
	Kind               Kind
	Key, Value, Expect []byte
	// At makes a Get a follower read of the state at that timestamp.
	At    int64
	Delta int64
	// Guess is the counter's likely total before an Add.
	Guess    int64
	Deadline time.Time
	// ID is a write's request ID, if it has one.
	ID string

	// answered, unless it is nil, is done for the Go client's results. It spares a closure each time that a Request is used again.
	answered func(client.Result, error)
}

// Result is the answer to a Request.
type Result struct {
	// Err means that a write was not applied, unless Unknown is set.
	Err     error
	Unknown bool
	// Refused means that a Swap's condition failed.
	Refused bool
	// Timestamp is when a write committed.
	Timestamp int64
	// Total is the counter's value at Timestamp, after an Add.
	Total int64
	// Item is what a Get or a refused Swap found. It need not have its Key.
	Item Item
	// Source is who answered a Get.
	Source Source
}

// Source is the role of the replica that answered a read.
type Source uint8

// The sources. The etcd API does not tell.
const (
	Untold Source = iota
	Leader
	Follower
	sources
)

// Item is a version of a key. Modified is 0 if the key is absent.
type Item struct {
	Key, Value []byte
	Modified   int64
}

// call sends a request and waits for its result.
func (r *run) call(ctx context.Context, req Request) (Result, error) {
	req.Deadline, _ = ctx.Deadline()
	done := make(chan Result, 1)
	sender := r.store.Sender(0, math.MaxInt)
	sender.Send(&req, func(res Result) { done <- res })
	sender.Flush()
	select {
	case res := <-done:
		return res, res.Err
	case <-ctx.Done():
		return Result{}, ctx.Err()
	}
}

// ask is call for a request that is safe to repeat, persistently.
func (r *run) ask(ctx context.Context, req Request) (res Result, err error) {
	err = r.persist(ctx, func(ctx context.Context) (err error) {
		res, err = r.call(ctx, req)
		return err
	})
	return res, err
}
