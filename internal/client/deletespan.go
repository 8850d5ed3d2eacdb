package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
	"github.com/seamkv/seam/internal/txn/plan"
)

// Piece is a part of a span that was deleted atomically, at Timestamp.
type Piece struct {
	Start, End []byte
	Timestamp  int64
}

// DeleteSpan deletes every key of a span, each at some moment no later than the
// timestamp that it returns. It is atomic for each range, not across them: after
// [ErrUnknownOutcome] any part of the span may be gone.
//
// An empty start or end is [ErrInvalid] without [FromStart] or [ToEnd], so that a
// variable that was never set cannot erase everything.
//
// The ranges are deleted in parallel, unless the write has a [RequestID]: then
// they go one by one, so that a retry finds the same pieces whatever has split
// or merged since. The ID belongs to the key at which the span starts.
func (c *Client) DeleteSpan(ctx context.Context, start, end []byte, options ...WriteOption) (timestamp int64, err error) {
	span, err := spanOf(start, end)
	d := &spanDelete{c: c, asked: c.clock.mono(), options: mergeWriteOptions(options)}
	d.whole = &seampb.SpanDelete{Id: rand.Uint64(), Start: span.Start, End: span.End}
	switch err = cmp.Or(err, d.options.check(aSpanDelete), d.options.checkBounds(start, end)); {
	case err != nil:
		return 0, err
	case d.options.requestID != "":
		err = d.inSequence(ctx, span)
	case span.Empty():
		page, err := c.Scan(ctx, start, end)
		return page.Timestamp, err
	default:
		pieces, cancel := context.WithCancel(ctx)
		defer cancel()
		w := walk{c: c, width: maxWidth, take: d.take}
		w.ask = func(_ context.Context, piece keys.Span) (*seampb.Response, error) {
			return d.deletePiece(pieces, piece)
		}
		// After a refusal the other pieces are left to get theirs, which shows that nothing has changed.
		if err = w.run(ctx, span); !errors.Is(err, ErrRefused) {
			cancel()
		}
		d.running.Lock()
		d.ended = true
		d.running.Unlock()
	}
	if err == nil {
		return d.timestamp, nil
	}
	if d.effective.Load() > 0 && !errors.Is(err, ErrUnknownOutcome) {
		return 0, unknownAfter(ctx, "a part of the span may be deleted", err)
	}
	return 0, err
}

// MostRangesToLock is how many ranges a transaction is asked to lock for a span delete that could go range by range.
const MostRangesToLock = 1000

// TooWideToLock reports whether a span seems to lie in more ranges than that.
func (c *Client) TooWideToLock(ctx context.Context, start, end []byte) bool {
	span := keys.Span{Start: start, End: end}
	if span.Empty() {
		return false
	}
	c.finder.checkRoutes(ctx, span, walkRoutes, false)
	return len(c.routes.Span(span, MostRangesToLock+1)) > MostRangesToLock
}

// checkBounds refuses to delete a span with an open side that was not asked for.
func (o *WriteOption) checkBounds(start, end []byte) error {
	if len(start) == 0 && !o.given.has(optFromStart) || len(end) == 0 && !o.given.has(optToEnd) {
		return invalid("a bound of the span is empty; an open end must be asked for, with FromStart or ToEnd")
	}
	return nil
}

type spanDelete struct {
	c         *Client
	asked     time.Duration
	options   WriteOption
	whole     *seampb.SpanDelete
	timestamp int64
	caughtUp  bool         // once a question has not found its piece, the rest are sent
	effective atomic.Int64 // pieces started and not known to have changed nothing
	// A piece may outlast a walk that has failed. Each holds running shared, and none starts once it has ended.
	running sync.RWMutex
	ended   bool
}

func (d *spanDelete) inSequence(ctx context.Context, rest keys.Span) error {
	if len(rest.Start) > 0 { // a span delete never spills, so its range would not see the ID of a write that has
		other, err := d.c.askStatus(ctx, plan.SpillID(rest.Start, []byte(d.options.requestID)), WriteOption{})
		if err != nil {
			return err
		} else if other.State == RequestApplied || other.State == RequestDeclined {
			return ErrRequestIDReused
		}
	}
	for next, more := d.deletePiece, true; more; next = d.laterPiece {
		resp, err := next(ctx, rest)
		if err != nil {
			return err
		}
		d.take(rest, resp)
		d.options.requestID = nextPieceID(d.options.requestID, rest.Start, resp.Timestamp)
		if rest, more, err = scan.Remainder(rest, resp); err != nil {
			return err
		}
	}
	return nil
}

// laterPiece is deletePiece for those after the first, which need not be sent again.
func (d *spanDelete) laterPiece(ctx context.Context, span keys.Span) (*seampb.Response, error) {
	if piece := d.c.pieces.get(d.options.requestID); piece != nil {
		return d.report(span, &seampb.Response{Timestamp: piece.Timestamp, Resume: piece.Resume})
	}
	resp, err := d.findOrDeletePiece(ctx, span)
	if err == nil {
		d.c.pieces.add(d.options.requestID, resp.Timestamp, resp.Resume)
	}
	return resp, err
}

// askPieceFor bounds a question, which waits for a lock on its key as a repeat does not.
const askPieceFor = 250 * time.Millisecond

// findOrDeletePiece first asks whether an earlier try has deleted the piece, since a question does not wait for the audit trail.
func (d *spanDelete) findOrDeletePiece(ctx context.Context, span keys.Span) (*seampb.Response, error) {
	if !d.caughtUp {
		brief, cancel := context.WithTimeout(ctx, askPieceFor)
		defer cancel()
		resp, err := d.c.question(brief, span.Start, WriteOption{requestID: d.options.requestID}, nil)
		if err == nil && len(resp.Resume) > 0 { // the status alone may be that of a record in doubt (R37)
			return d.report(span, &seampb.Response{Timestamp: resp.Request.Timestamp, Resume: resp.Resume})
		}
		d.caughtUp = true
	}
	return d.deletePiece(ctx, span)
}

// nextPieceID names the piece that follows one which was deleted. The caller's request ID belongs to
// the span's first key alone: at any other, it may have been used for another write.
func nextPieceID(id string, start []byte, timestamp int64) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "the piece after %q %q %d", id, start, timestamp))
	return string(sum[:])
}

func (d *spanDelete) take(_ keys.Span, resp *seampb.Response) bool {
	d.timestamp = max(d.timestamp, resp.Timestamp)
	return true
}

// deletePiece deletes as much of a span as lies in the range of its start.
func (d *spanDelete) deletePiece(ctx context.Context, span keys.Span) (*seampb.Response, error) {
	d.running.RLock()
	defer d.running.RUnlock()
	if d.ended {
		return nil, context.Canceled
	}
	d.effective.Add(1)
	k := d.c.newCall(ctx)
	k.asked, k.req.PartOf = d.asked, d.whole
	k.mutation.Kind, k.mutation.End = seampb.Mutation_DELETE_SPAN, span.End
	k.setWrite(span.Start, &k.mutation, d.options)
	resp, err := k.wait()
	if err != nil && !errors.Is(err, ErrUnknownOutcome) {
		d.effective.Add(-1)
	}
	if err != nil {
		return resp, err
	}
	return d.report(span, resp)
}

func (d *spanDelete) report(span keys.Span, resp *seampb.Response) (*seampb.Response, error) {
	if d.options.eachPiece == nil {
		return resp, nil
	}
	span = span.Intersect(keys.Span{End: resp.Resume})
	return resp, d.options.eachPiece(Piece{Start: span.Start, End: span.End, Timestamp: resp.Timestamp})
}
