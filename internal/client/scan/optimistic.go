package scan

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A seal fails at any write to its range, so a busy range needs a fence, which keeps all its writers waiting and is
// rationed. A read of a few keys needs neither. It is validated against those keys alone (R23):
//
//	1. Read each piece, and note the timestamp of the answer.
//	2. Read the piece that was written last once more, at a timestamp T that is no earlier than those.
//	3. Raise the other pieces to T, so that nothing more is written there at or below it.
//	4. Ask whether any of the others has been written since step 1.
//
// Steps 1, 2 and 4 are current reads. If no other piece was written, they all stood still around the instant of step 2,
// and T shows them as they then were. So one piece may be as busy as it likes, as a house account is.

const (
	// A read is small if it has at most smallPieces, with at most smallKeys in each. A span also has at most narrowRanges.
	smallPieces, smallKeys = 256, 64
	// briefLocking is the most time that a small read gives to a transaction.
	briefLocking = 500 * time.Millisecond
)

// Instant is [Fix], but first tries to do without fences.
func Instant(c Cluster, fresh bool, spans ...keys.Span) (int64, error) {
	timestamp, ok, err := optimistic(c, fresh, spans)
	if u, uncovered := errors.AsType[Uncovered](err); uncovered {
		return u.Fix(c, spans...)
	} else if ok || err != nil {
		return timestamp, err
	}
	return Fix(c, fresh, spans...)
}

func optimistic(c Cluster, fresh bool, spans []keys.Span) (timestamp int64, ok bool, err error) {
	pieces := cut(c, spans)
	if len(pieces) == 0 {
		return 0, false, nil
	}
	var first []*seampb.Response
	if len(pieces) > 1 {
		if first, err = c.Ask(each(pieces, listing)...); err != nil || slices.ContainsFunc(first, partial) {
			return 0, false, err
		}
	}
	busiest := lastWritten(first)
	again := bounds(pieces[busiest])
	again.Fresh = fresh
	for _, resp := range first {
		again.NotBefore = max(again.NotBefore, resp.Timestamp)
	}
	resp, err := askOne(c, again)
	if err != nil || partial(resp) {
		return 0, false, err
	}
	timestamp = resp.Timestamp

	var raises, checks []*seampb.Read
	for i, resp := range first {
		if i == busiest {
			continue
		}
		raise, check := bounds(pieces[i]), listing(pieces[i])
		raise.Mode, raise.Timestamp, raise.Confirmed = seampb.Read_AT, timestamp, true
		check.IfUnchanged, check.Timestamp, check.Confirmed = true, resp.Timestamp, true
		if checks = append(checks, check); resp.Timestamp < timestamp {
			raises = append(raises, raise)
		}
	}
	if ok, err = stoodStill(c, raises); ok {
		ok, err = stoodStill(c, checks)
	}
	if !ok && err == nil && !slices.ContainsFunc(pieces, isSpan) {
		// Several of the keys are busy. Their locks keep out only their own writers, and follow step 2, so they are as fresh.
		timestamp, err := c.Transact(&seampb.Txn{Then: each(pieces, readStep)}, briefLocking)
		return timestamp, err == nil, nil
	}
	return timestamp, ok, err
}

// stoodStill reports whether each read found its piece in one range, and unchanged if it asked that.
func stoodStill(c Cluster, reads []*seampb.Read) (bool, error) {
	if len(reads) == 0 {
		return true, nil
	}
	responses, err := c.Ask(reads...)
	if errors.Is(err, ErrTooOld) || errors.Is(err, ErrFuture) {
		return false, nil // the timestamps were not the caller's
	}
	return err == nil && !slices.ContainsFunc(responses, func(r *seampb.Response) bool { return partial(r) || r.Changed }), err
}

// cut divides the spans where their ranges seem to end. It returns nothing if they are not small.
func cut(c Cluster, spans []keys.Span) (pieces []keys.Span) {
	if len(spans) > smallPieces {
		return nil
	}
	for _, span := range spans {
		if isSpan(span) {
			routes := c.Routes(span, narrowRanges+1)
			if len(routes) > narrowRanges {
				return nil
			}
			for _, route := range routes {
				if end := route.Range.End; bytes.Compare(span.Start, end) < 0 && keys.Before(end, span.End) {
					pieces, span.Start = append(pieces, keys.Span{Start: span.Start, End: end}), end
				}
			}
		}
		pieces = append(pieces, span)
	}
	slices.SortFunc(pieces, func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) })
	if pieces = slices.CompactFunc(pieces, func(a, b keys.Span) bool { return a.Covers(b) && b.Covers(a) }); len(pieces) > smallPieces {
		return nil
	}
	return pieces
}

// lastWritten returns the index of the response with the newest item, or else 0.
func lastWritten(responses []*seampb.Response) (index int) {
	var latest int64
	for i, resp := range responses {
		for _, item := range resp.Items {
			if item.Modified > latest {
				index, latest = i, item.Modified
			}
		}
	}
	return index
}

func isSpan(s keys.Span) bool { return !bytes.Equal(s.End, keys.Next(s.Start)) }

// partial reports whether a response covers less than its piece, which is then not small, or in several ranges.
func partial(r *seampb.Response) bool { return !r.Whole || r.More }

func listing(piece keys.Span) *seampb.Read {
	return &seampb.Read{Key: piece.Start, End: piece.End, Shape: seampb.Read_KEYS, Limit: smallKeys}
}

func readStep(piece keys.Span) *seampb.Step {
	return &seampb.Step{Kind: seampb.Step_READ, Key: piece.Start}
}

func each[T any](pieces []keys.Span, of func(keys.Span) T) []T {
	all := make([]T, len(pieces))
	for i, piece := range pieces {
		all[i] = of(piece)
	}
	return all
}
