package client

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

const (
	// The most requests in flight for one operation on a span.
	maxWidth = scan.MaxWidth
	// An operation on more ranges than this first checks its routes, which costs
	// less than asking ranges that have been merged away.
	trustedRoutes = 16
	// The most routes fetched at once for a walk, and the longest wait for them.
	walkRoutes     = 4096
	walkRoutesWait = 250 * time.Millisecond
	// askBytes is about what a request in flight takes, with its goroutine.
	askBytes = 8 << 10
	// An eager walk asks for so many pieces of a range that has split ahead of their turn, and for maxWidth in all.
	eagerPieces = 8
)

// A walk covers a span with requests, several at a time, and takes the
// responses in key order, or in reverse.
//
// The span is cut into pieces by the cached routes, which may be wrong: a
// response that stops short of its piece says where to resume, and the rest is
// walked in turn. So the responses tile the span whatever splits and merges
// happen meanwhile.
type walk struct {
	c       *Client
	reverse bool
	// width is how many requests are in flight. It grows as responses are taken.
	width int
	// bytes is the most that a response may hold in items.
	bytes int64
	// relayed lets a piece be a run of ranges, which ask must have relayed.
	relayed bool
	// trusting keeps it from checking its routes, until one turns out to be wrong.
	trusting bool
	// eager is for requests that change nothing, and have small responses. early counts those that it has made ahead of their turn.
	eager bool
	early atomic.Int32
	// pace, if set, comes before each piece is asked for, and may wait.
	pace func()
	// ask runs on goroutines of its own, which may briefly outlive the walk.
	ask func(context.Context, keys.Span) (*seampb.Response, error)
	// take is told what was asked for, and returns false to end the walk.
	take func(keys.Span, *seampb.Response) bool
	// ended is set when take has returned false.
	ended bool
}

// A reply is the future response for a piece.
type reply struct {
	piece keys.Span
	ready chan struct{}
	resp  *seampb.Response
	err   error
	// charged is what it takes of the caller's account, if it was asked for ahead of its turn.
	charged int64
	// next are the replies for the first of what the response left out, and rest is what follows those, if anything.
	next []*reply
	rest []keys.Span
}

// await returns once the response has come, and leaves it to be charged by whoever takes it.
func (r *reply) await(account Account) {
	if <-r.ready; r.charged > 0 {
		account.Release(r.charged)
	}
}

// run walks some spans in turn, whose slices must never change. Inside a node, it asks no further ahead than
// its caller's account has room for.
func (w *walk) run(ctx context.Context, spans ...keys.Span) error {
	if len(spans) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cut := cutter{c: w.c, rest: spans[0], later: spans[1:], relayed: w.relayed, reverse: w.reverse, trusting: w.trusting}
	var queue []*reply
	account := w.c.accountOf(ctx)
	if account != nil {
		defer func() {
			for _, r := range queue {
				go r.await(account)
			}
		}()
	}
	for !w.ended {
		for len(queue) < w.width && !cut.done {
			r := &reply{ready: make(chan struct{})}
			if account != nil && len(queue) > 0 {
				if r.charged = askBytes + w.bytes; !account.TakeSpare(r.charged) {
					break
				}
			}
			if r.piece = cut.next(ctx); w.pace != nil {
				w.pace()
			}
			ask := func() {
				if r.resp, r.err = w.ask(ctx, r.piece); r.charged > 0 {
					size := min(int64(r.resp.SizeVT()+len(r.resp.GetItems())*seampb.PartBytes), r.charged)
					account.Release(r.charged - size)
					r.charged = size
				}
				w.complete(ctx, r)
			}
			if queue = append(queue, r); len(queue) == 1 && (cut.done || w.width == 1) {
				ask()
			} else {
				go ask()
			}
		}
		if len(queue) == 0 {
			break
		}
		r := queue[0]
		queue[0], queue = nil, queue[1:]
		r.await(account)
		if err := w.finish(ctx, r); err != nil {
			return err
		}
		w.width = max(w.width, min(w.width+1, maxWidth))
	}
	return nil
}

// complete makes a reply ready. If its range has split, an eager walk first asks for the other parts.
// In their turn, each split would add a look-up and a request to the time of the whole walk.
func (w *walk) complete(ctx context.Context, r *reply) {
	defer close(r.ready)
	if !w.eager || r.err != nil || r.resp.More {
		return
	}
	left, more, _ := scan.Remainder(r.piece, r.resp) // finishPiece meets any error
	if !more {
		return
	}
	w.c.finder.checkRoutes(ctx, left, walkRoutes, false)
	cut, account := cutter{c: w.c, rest: left}, w.c.accountOf(ctx)
	for !cut.done && len(r.next) < eagerPieces && w.early.Load() < maxWidth && (account == nil || account.TakeSpare(askBytes)) {
		next := &reply{piece: cut.next(ctx), ready: make(chan struct{})}
		r.next = append(r.next, next)
		w.early.Add(1)
		go func() {
			if next.resp, next.err = w.ask(ctx, next.piece); account != nil {
				account.Release(askBytes)
			}
			w.complete(ctx, next)
		}()
	}
	if !cut.done {
		r.rest = []keys.Span{cut.rest}
	}
}

// finish takes a reply that is ready, and whatever must follow it.
func (w *walk) finish(ctx context.Context, r *reply) error {
	if r.err != nil {
		return r.err
	} else if r.next == nil && r.rest == nil {
		return w.finishPiece(ctx, r.piece, r.resp)
	}
	w.ended = !w.take(r.piece, r.resp)
	for _, next := range r.next {
		if w.ended {
			return nil
		}
		<-next.ready
		w.early.Add(-1)
		if err := w.finish(ctx, next); err != nil {
			return err
		}
	}
	return w.run(ctx, r.rest...)
}

// finishPiece takes the first response for a piece, and whatever must follow it.
func (w *walk) finishPiece(ctx context.Context, piece keys.Span, resp *seampb.Response) error {
	for {
		if w.ended = !w.take(piece, resp); w.ended {
			return nil
		}
		left, err := scan.Remainders(piece, resp, w.reverse)
		if len(left) == 0 {
			return err
		}
		if piece = left[0]; !resp.More {
			// A boundary that the cache lacks: there may be many more.
			for w.c.finder.checkRoutes(ctx, piece, walkRoutes, w.reverse); len(left) > 0 && err == nil; left = left[1:] {
				err = w.run(ctx, left[0])
			}
			return err
		}
		if resp, err = w.ask(ctx, piece); err != nil {
			return err
		}
	}
}

// A cutter cuts a span at the cached boundaries of ranges.
type cutter struct {
	c        *Client
	rest     keys.Span
	later    []keys.Span
	relayed  bool
	reverse  bool
	trusting bool
	count    int
	done     bool
}

func (ct *cutter) next(ctx context.Context) keys.Span {
	piece := ct.cut(ctx)
	if ct.done && len(ct.later) > 0 {
		ct.rest, ct.later, ct.done = ct.later[0], ct.later[1:], false
	}
	return piece
}

func (ct *cutter) cut(ctx context.Context) keys.Span {
	if ct.count++; ct.count%walkRoutes == trustedRoutes && !ct.trusting {
		ct.c.finder.checkRoutes(ctx, ct.rest, walkRoutes, ct.reverse)
	}
	if ct.reverse {
		piece := ct.c.finder.tail(ctx, ct.rest, 1)
		ct.rest.End, ct.done = piece.Start, bytes.Equal(piece.Start, ct.rest.Start)
		return piece
	}
	piece := ct.rest
	if route := ct.c.routes.Lookup(piece.Start); route != nil {
		piece = piece.Intersect(route.Range.Span())
	}
	if ct.relayed && ct.count >= trustedRoutes && len(ct.c.nodes.stores()) > relayAbove {
		piece.End = ct.c.finder.endOfRun(piece.End, ct.rest.End)
	}
	ct.rest.Start, ct.done = piece.End, bytes.Equal(piece.End, ct.rest.End)
	return piece
}

// spanOf checks a caller's span, and returns a copy that a walk may keep. The
// span may hold no keys.
func spanOf(start, end []byte) (keys.Span, error) {
	switch {
	case len(start) > MaxKeySize+1 || len(end) > MaxKeySize+1:
		return keys.Span{}, invalid("a bound of the span is longer than a key may be, %d bytes", MaxKeySize)
	case len(end) > 0 && bytes.Compare(start, end) > 0:
		return keys.Span{}, invalid("the span's start %q is after its end %q", start, end)
	}
	return keys.Span{Start: bytes.Clone(start), End: bytes.Clone(end)}, nil
}
