package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// A scanner carries the requests of one scan. It is a [scan.Cluster].
type scanner struct {
	c      *Client
	ctx    context.Context
	target target
	// covering makes a read that must be fresh also cover all the cluster's writes.
	covering bool
	// coveredAt makes the reads at a timestamp insist that it covers them.
	coveredAt bool
	// passesHolds is for a timestamp that need describe no key, and so waits for no transaction.
	passesHolds bool
}

func (s scanner) newRead(ctx context.Context, read *seampb.Read) *call {
	if limited := s.c.config.Limited; limited != nil && read.Fix != nil {
		read.Fix.Limited = limited(s.ctx)
	}
	read.Describe = read.Describe || s.passesHolds
	k := s.c.newRead(ctx, read, s.target)
	k.covering = s.covering && read.Fresh
	k.target.leader = k.target.leader || read.Settled
	if s.coveredAt {
		k.insistOnCover()
	}
	return k
}

func (c *Client) newRead(ctx context.Context, read *seampb.Read, to target) *call {
	k := c.newCall(ctx)
	k.req.Read, k.target = read, to
	return k
}

func (s scanner) Ask(reads ...*seampb.Read) (responses []*seampb.Response, first error) {
	calls := make([]*call, len(reads))
	for i, read := range reads {
		calls[i] = s.newRead(s.ctx, read)
		calls[i].start()
	}
	for _, k := range calls {
		resp, err := k.await()
		responses, first = append(responses, resp), cmp.Or(first, err)
	}
	return responses, first
}

func (s scanner) Walk(plan scan.Walk) error {
	w := walk{c: s.c, reverse: plan.Reverse, width: plan.Width, bytes: plan.Bytes, relayed: plan.Relay && s.target.addr == "", take: plan.Take}
	w.eager = plan.Relay && !plan.Reverse // which only counts and timestamps are
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		read := plan.Read(piece)
		if w.relayed {
			route := s.c.routes.Lookup(piece.Start)
			read.Relay = route != nil && !route.Range.Span().Covers(piece)
		}
		return s.newRead(ctx, read).wait()
	}
	return w.run(s.ctx, plan.Span)
}

// coverAfter is how long a snapshot waits for its ranges alone.
const coverAfter = 100 * time.Millisecond

// orCovering is a [scan.Scan.OrCovering]. A visit waits for each range's locks, and the reads then wait for those that were
// taken meanwhile. The stores' marks wait for no lock and for no one range, so the reads can begin sooner, and wait only once.
func (s scanner) orCovering(span keys.Span, visit func(scan.Cluster) (scan.Found, error)) (scan.Found, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	var visitErr error
	found, failures := hedge.First(ctx, 2, coverAfter, func(ctx context.Context, i int) (found scan.Found, _ error) {
		via := s
		via.ctx = ctx
		if i == 0 {
			found, visitErr = visit(via)
			if visitErr != nil {
				cancel()
			}
			return found, visitErr
		}
		via.covering, via.passesHolds = true, true
		resp, err := via.newRead(ctx, &seampb.Read{Key: span.Start, End: span.End, Shape: seampb.Read_BOUNDS, Fresh: true}).wait()
		return scan.Found{Timestamp: resp.GetTimestamp()}, err
	})
	if failures != nil {
		return found, visitErr
	}
	return found, nil
}

func (s scanner) Routes(span keys.Span, limit int) []*seampb.Route {
	return s.c.routes.Span(span, limit)
}
func (s scanner) Head(span keys.Span, limit int) []*seampb.Route {
	return s.c.finder.firstRoutes(s.ctx, span, limit)
}
func (s scanner) Tail(span keys.Span, ranges int) keys.Span {
	return s.c.finder.tail(s.ctx, span, ranges)
}

func (s scanner) Now() int64     { return s.c.clock.estimate() }
func (s scanner) Random() uint64 { return rand.Uint64() }

// Transact lends no limited caller the node's right to lock.
func (s scanner) Transact(t *seampb.Txn, limit time.Duration) (int64, error) {
	if limited := s.c.config.Limited; limited != nil && limited(s.ctx) {
		return 0, ErrRefused
	}
	if deadline, ok := s.ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)*3/4)
	}
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	result, err := s.c.Transact(ctx, t)
	return result.GetTimestamp(), err
}

// Pause leaves the scan most of the time that its caller has.
func (s scanner) Pause(d time.Duration) error {
	if deadline, ok := s.ctx.Deadline(); ok {
		d = min(d, time.Until(deadline)/4)
	}
	select {
	case <-time.After(d):
		return nil
	case <-s.ctx.Done():
		return fmt.Errorf("%w (%w)", ErrUnavailable, s.ctx.Err())
	}
}
