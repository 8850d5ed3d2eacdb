package client

import (
	"context"
	"errors"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A node keeps room for the largest answer that a write could get. A few writes that waited for a lost range would
// take all of it. So such a write stands aside: it leaves its room between two attempts, until its keys can be read again.

// asideAfter is how long a write may keep its room through failed attempts.
const asideAfter = time.Second

// roomLasts is less for a call that has little time, as a package's attempt has. That would otherwise never stand aside.
func (k *call) roomLasts() time.Duration { return min(asideAfter, (k.deadline()-k.began)/4) }

// A Room is a node's memory for the answer to one write or transaction. No attempt is made without it.
type Room interface {
	Entered() bool
	// Enter may wait. Its error ends the call.
	Enter() error
	// Leave is told whether the write may have applied.
	Leave(inDoubt bool)
}

type roomKey struct{}

// WithRoom returns the context of such a write, for a client that runs inside a node.
func WithRoom(ctx context.Context, r Room) context.Context {
	return context.WithValue(ctx, roomKey{}, r)
}

// AnyAside reports whether some write has long been waiting for its keys. A new one had then better begin outside its room.
func (c *Client) AnyAside() bool { return c.stalls.aside.Load() > 0 }

// Reach returns once each range of a span has its majority, and the locks that were in the span have gone.
func (c *Client) Reach(ctx context.Context, span keys.Span) error {
	w := walk{c: c, width: 1, take: func(keys.Span, *seampb.Response) bool { return true }}
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		return c.newRead(ctx, &seampb.Read{Key: piece.Start, End: piece.End, Shape: seampb.Read_BOUNDS, Snapshot: true}, target{leader: true}).wait()
	}
	return w.run(sharingTimeout(ctx), span)
}

func (k *call) findRoom() {
	if k.c.config.Local != nil && (k.req.Txn != nil || k.req.Write.GetWantPrevious()) {
		k.room, _ = k.ctx.Value(roomKey{}).(Room)
		k.entered = k.began
	}
}

func (k *call) mustStandAside() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	now := k.c.clock.mono()
	waits := k.failures > 0 && k.last.GetCode() != seampb.Error_OVERLOADED && now-k.entered > k.roomLasts()
	return !k.finished && k.expired(now) == nil && (waits || !k.room.Entered())
}

// standAside owns the call.
func (k *call) standAside() {
	k.mu.Lock()
	inDoubt := k.retry.InDoubt()
	k.mu.Unlock()
	k.room.Leave(inDoubt)
	ctx, cancel := context.WithDeadline(k.ctx, k.c.clock.epoch.Add(k.deadline()+pastDeadline))
	defer cancel()
	k.c.reachAll(ctx, k.spans(), k.roomLasts()-(k.c.clock.mono()-k.began))
	var err error
	if k.expired(k.c.clock.mono()) == nil {
		err = k.room.Enter()
	}
	k.mu.Lock()
	if k.entered = k.c.clock.mono(); err != nil && k.retry.InDoubt() {
		err = k.giveUp(errors.New(err.Error())) // which must not match an error that says that nothing has changed
	}
	k.mu.Unlock()
	if err != nil {
		k.finish(nil, err)
	} else {
		k.attempt()
	}
}

// spans returns copies of those that the call's request names.
func (k *call) spans() (spans []keys.Span) {
	k.mu.Lock()
	defer k.mu.Unlock()
	add := func(s keys.Span) {
		if s, err := spanOf(s.Start, s.End); err == nil && !s.Empty() {
			spans = append(spans, s)
		}
	}
	switch {
	case k.finished: // its caller has taken its memory back
	case k.req.Txn == nil:
		add(keys.Only(k.req.Write.Key))
	default:
		for part := range k.req.Txn.Txn.Parts {
			add(part.Span())
		}
	}
	return spans
}

// reachAll counts as aside after a while. It leaves any failure for the write itself to meet.
func (c *Client) reachAll(ctx context.Context, spans []keys.Span, after time.Duration) {
	long := time.AfterFunc(after, func() { c.stalls.aside.Add(1) })
	for _, span := range spans {
		if c.Reach(ctx, span) != nil {
			break
		}
	}
	if !long.Stop() {
		c.leaveAside()
	}
}

// leaveAside ends a write's count only after a while, since its caller may be about to send it again.
func (c *Client) leaveAside() { time.AfterFunc(asideAfter, func() { c.stalls.aside.Add(-1) }) }

// noteTimeout counts a write whose time ran out in its room, as it does if one attempt waits for a lock.
func (k *call) noteTimeout(err error) {
	if k.room != nil && errors.Is(err, context.DeadlineExceeded) {
		k.c.stalls.aside.Add(1)
		k.c.leaveAside()
	}
}
