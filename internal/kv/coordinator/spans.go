package coordinator

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/clientlogic/steps"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// No two locks overlap. So a transaction with spans first claims them: younger ones keep out, while older ones finish.
// It then locks them in pieces that are its own, around its keys, and reads each piece at its grant.

const (
	// mostClaims bounds each share's transactions with spans that are under way.
	mostClaims = 32
	// A span is read in pages that grow, since a check may fail at its first key.
	firstPage, pageGrowth, mostPage = 16, 8, 8 << 10
	pageBytes                       = 256 << 10
	// Nothing else runs while a page is looked at, so its keys times the checks of each are at most pageEffort.
	pageEffort = 1 << 20
)

func extentOf(l *txn.Leg) steps.Extent { return steps.Extent{Key: l.Key, End: l.End} }

// inSpans reports whether one of a transaction's spans meets an extent.
func (t *Transaction) inSpans(e steps.Extent) bool {
	for i := range t.plan.Legs {
		if l := &t.plan.Legs[i]; l.IsSpan() && extentOf(l).Meets(e) {
			return true
		}
	}
	return false
}

// isBehind reports whether a transaction must wait for older ones' claims. It makes none meanwhile, or a queue for one span would leave no room for another.
func (t *Transaction) isBehind(claims []*Transaction) bool {
	for _, older := range claims {
		for i := range t.plan.Legs {
			if older.inSpans(extentOf(&t.plan.Legs[i])) {
				return true
			}
		}
	}
	return t.hasSpans && !t.mayClaim(claims)
}

// mayClaim reports whether a transaction has spans, and its share has not had all its claims.
func (t *Transaction) mayClaim(claims []*Transaction) bool {
	if !t.hasSpans {
		return false
	}
	own := 0
	for _, older := range claims {
		if older.Share == t.Share {
			own++
		}
	}
	return own < mostClaims
}

// takeSpans gives a transaction its pieces, once no other has any key of its spans. It reports whether the transaction may join.
func (s *session) takeSpans(t *Transaction) bool {
	inTheWay := func(l *slot) bool { return (l.wanted || l.inUse()) && t.inSpans(l.Extent) }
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
		for more := !isKey && t.inSpans(steps.Extent{Key: start}); more; {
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

// isSurveyed reports whether a transaction has seen what it needs of its pieces. If not, it has them read.
func (s *session) isSurveyed(t *Transaction) bool {
	if !t.surveyed && !t.surveying {
		t.surveying = true
		s.survey(t, 0, nil, firstPage)
	}
	return t.surveyed
}

// survey reads on in the pieces, from a key of one of them, or nil for its start. The locks keep the ranges as they were at their grants.
func (s *session) survey(t *Transaction, piece int, from []byte, limit uint32) {
	var readers []int
	shape := seampb.Read_KEYS
	for ; piece < len(t.pieces) && readers == nil; piece++ {
		for i := range t.plan.Legs {
			if l := &t.plan.Legs[i]; l.IsSpan() && l.Covers(t.pieces[piece].Key) && t.run.Wants(i) {
				if readers = append(readers, i); l.NeedsValue() {
					shape = seampb.Read_SCAN
				}
			}
		}
		if readers == nil {
			from = nil
		}
	}
	if readers == nil {
		t.surveying, t.surveyed = false, true
		return
	}
	piece--
	l, attempt := t.pieces[piece], t.attempt
	if from == nil {
		from = l.Key
	}
	effort := 0
	for _, leg := range readers {
		effort += 1 + t.plan.Legs[leg].Checks()
	}
	limit = min(limit, uint32(max(pageEffort/effort, firstPage)))
	read := &seampb.Read{Key: from, End: l.End, Mode: seampb.Read_AT, Timestamp: l.grant, Confirmed: true, Shape: shape, Limit: limit, MaxBytes: pageBytes}
	s.cluster.Send(&seampb.Request{Read: read, Admin: s.admin}, nil, func(resp *seampb.Response) {
		if s.over || t.done || t.attempt != attempt {
			return
		}
		if s.now, s.news = s.cluster.Mono(), true; resp.Error != nil {
			s.pause(t)
			return
		}
		for _, item := range resp.Items {
			cell := txn.CellOf(item)
			for _, leg := range readers {
				t.run.See(leg, item.Key, &cell)
			}
		}
		if len(resp.Resume) > 0 && keys.Before(resp.Resume, read.End) {
			s.survey(t, piece, resp.Resume, min(limit*pageGrowth, mostPage))
		} else {
			s.survey(t, piece+1, nil, limit)
		}
	})
}
