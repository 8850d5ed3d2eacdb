package coordinator

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/clientlogic/steps"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// No two locks overlap. So a transaction with spans first claims them: younger ones keep out, while older ones finish.
// It then locks them in pieces that are its own, around its keys, and reads each piece at its grant.

// mostClaims bounds each share's transactions with spans that are under way.
const mostClaims = 32

func extentOf(l *txn.Leg) steps.Extent { return steps.Extent{Key: l.Key, End: l.End} }

// claims are those of the transactions that a pass has come to so far.
type claims struct {
	spans cover
	// shares has an entry for each claim.
	shares []uint16
}

// holdBack reports whether a transaction must wait for them. It makes none meanwhile, or a queue for one span would leave no room for another.
func (c *claims) holdBack(t *Transaction) bool {
	if t.hasSpans && !c.haveRoom(t.Share) {
		return true
	}
	for i := 0; len(c.spans) > 0 && i < len(t.plan.Legs); i++ {
		if c.spans.meets(extentOf(&t.plan.Legs[i])) {
			return true
		}
	}
	return false
}

func (c *claims) haveRoom(share uint16) bool {
	own := 0
	for _, of := range c.shares {
		if of == share {
			own++
		}
	}
	return own < mostClaims
}

// add claims a transaction's spans, if it has any and its share has room.
func (c *claims) add(t *Transaction) {
	if t.hasSpans && c.haveRoom(t.Share) {
		c.spans, c.shares = c.spans.union(t.spans), append(c.shares, t.Share)
	}
}

// alternate lets those that one claim has held back go before the next is made. Claims of a span go one at a time, so a
// queue of them would otherwise keep the span's keys from all others for as long as it lasted.
func (s *session) alternate() {
	last := len(s.active)
	for last > 0 && (s.active[last-1].hasSpans || !s.active[last-1].behind) {
		last--
	}
	var later []*Transaction
	first := slices.DeleteFunc(s.active[:last], func(t *Transaction) bool {
		if t.hasSpans && t.behind {
			later = append(later, t)
		}
		return t.hasSpans && t.behind
	})
	copy(s.active[len(first):], later)
}

// takeSpans gives a transaction its pieces, once no other has any key of its spans. It reports whether the transaction may join.
func (s *session) takeSpans(t *Transaction) bool {
	inTheWay := func(l *slot) bool { return (l.wanted || l.inUse()) && t.spans.meets(l.Extent) }
	if !t.hasSpans || !slices.ContainsFunc(s.slots, inTheWay) && s.take(t, s.cutSpans(t)) {
		return true
	}
	if s.now-max(t.since, t.notBefore) > s.patience() { // it must not keep others out for a range that is away
		s.pause(t)
		t.notBefore, t.timeouts = t.notBefore+s.patienceOf(t), t.timeouts+1
	}
	return false
}

// cutSpans covers a transaction's spans, less its keys. No extent has the edge of a span or of a known range within it.
func (s *session) cutSpans(t *Transaction) (extents []steps.Extent) {
	var edges [][]byte
	for i := range t.plan.Legs {
		if span := extentOf(&t.plan.Legs[i]).Span(); len(span.End) > 0 {
			edges = append(edges, span.Start, span.End)
		} else {
			edges = append(edges, span.Start)
		}
	}
	slices.SortFunc(edges, bytes.Compare)
	edges = append(slices.CompactFunc(edges, bytes.Equal), []byte{})
	for i, start := range edges[:len(edges)-1] {
		isKey := slices.ContainsFunc(t.plan.Legs, func(l txn.Leg) bool { return !l.IsSpan() && bytes.Equal(l.Key, start) })
		for more := !isKey && t.spans.meets(steps.Extent{Key: start}); more; {
			end := edges[i+1]
			if of := s.cluster.Range(start); of != nil && keys.CompareEnds(of.End, end) < 0 {
				end = of.End
			} else {
				more = false
			}
			extents, start = append(extents, steps.Extent{Key: start, End: end}), end
		}
	}
	return extents
}

// pieceBytes is at most what the pieces add to a batch.
func (t *Transaction) pieceBytes() (size int) {
	for _, l := range t.pieces {
		size += legBytes + 2*(len(l.Key)+len(l.End))
	}
	return size
}
