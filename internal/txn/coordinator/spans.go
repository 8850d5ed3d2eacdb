package coordinator

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/plan"
	"github.com/seamkv/seam/internal/txn/steps"
)

// No two locks overlap. So a transaction with spans first claims them: younger ones keep out, while older ones finish.
// Its party then locks them in pieces, around its members' keys, and it reads each piece at its grant.

// mostClaims bounds each share's parties that are under way.
const mostClaims = 32

func extentOf(l *plan.Leg) steps.Extent {
	if l.IsComputed() {
		return steps.Over(l.Reach())
	}
	return steps.Extent{Key: l.Key, End: l.End}
}

// claims are those of the transactions that a pass has come to so far.
type claims struct {
	spans pile
	// shares has an entry for each claim.
	shares []uint16
}

// holdBack reports whether a transaction must wait for them. It makes none meanwhile, or a queue for one span would leave no room for another.
func (c *claims) holdBack(t *Transaction) bool {
	return t.hasSpans && !c.haveRoom(t.Share) || c.meet(t)
}

func (c *claims) meet(t *Transaction) bool {
	return slices.ContainsFunc(c.spans, func(some cover) bool { return some.meetsLegOf(t) })
}

func (c cover) meetsLegOf(t *Transaction) bool {
	for i := range t.plan.Legs {
		if c.meets(extentOf(&t.plan.Legs[i])) {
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

// add claims the spans of a party's members, if its leader's share has room.
func (c *claims) add(members []*Transaction) {
	if len(members) == 0 || !c.haveRoom(members[0].Share) {
		return
	}
	for _, t := range members {
		c.spans = c.spans.with(t.spans)
	}
	c.shares = append(c.shares, members[0].Share)
}

// claim has a transaction that leads a party, or is to, keep younger ones from all its spans. They join as soon as the leader's are free.
func (s *session) claim(t *Transaction, younger []*Transaction, older *claims) {
	if !t.joined {
		members := s.gather(t, younger, older)
		if !s.takeSpans(members) {
			older.add(members)
		}
	}
	if t.party != nil && t.party.members[0] == t {
		older.add(t.party.members)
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
	var theirs pile
	first := slices.DeleteFunc(s.active[:last], func(t *Transaction) bool {
		// A younger claim that could hold one of them back stays behind it, or a stream of those would starve it.
		yields := t.hasSpans && (t.behind || slices.ContainsFunc(t.spans, theirs.meets))
		if yields {
			later, theirs = append(later, t), theirs.with(t.spans)
			for i := 0; i < len(t.plan.Legs) && len(later) <= mostClaims; i++ { // only the oldest ones' keys, which keeps it short
				if e := extentOf(&t.plan.Legs[i]); !e.IsSpan() {
					theirs = theirs.with(cover{steps.Over(e.Span())})
				}
			}
		}
		return yields
	})
	copy(s.active[len(first):], later)
}

// takeSpans makes a party, once no other has any key of the first member's spans. It leaves out those whose spans are not yet free.
func (s *session) takeSpans(members []*Transaction) bool {
	t := members[0]
	inTheWay := func(l *slot) bool { return (l.wanted || l.inUse()) && t.spans.meets(l.Extent) }
	if !slices.ContainsFunc(s.slots, inTheWay) && s.form(s.whoseSpansAreFree(members)) {
		return true
	}
	if slices.ContainsFunc(s.slots, func(l *slot) bool { return l.wasJustUsed() && t.spans.meets(l.Extent) }) {
		t.movedAt = s.now
	} else if s.referee.claimHasStalled(t) {
		s.referee.dropClaim(t)
	}
	return false
}

func (s *session) whoseSpansAreFree(members []*Transaction) []*Transaction {
	var all cover
	for _, t := range members[1:] {
		all = all.union(t.spans)
	}
	free := slices.Clone(members)
	for i := 0; i < len(s.slots) && len(free) > 1; i++ {
		if l := s.slots[i]; (l.wanted || l.inUse() || l.owner != nil) && all.meets(l.Extent) {
			free = slices.DeleteFunc(free, func(t *Transaction) bool { return t.spans.meets(l.Extent) })
		}
	}
	return free
}

// form gives each member all the locks within its spans, and has it join. A key that any member names has its own slot, and is in no piece.
func (s *session) form(members []*Transaction) bool {
	p := &party{members: members, shared: len(members) > 1, formedAt: s.now}
	extents, named := s.cutSpans(members)
	if !s.take(p, extents) {
		return false
	}
	for _, t := range members {
		t.party, t.behind = p, false
		s.join(t)
		for _, key := range named {
			isOwn := func(l plan.Leg) bool { return !l.IsSpan() && bytes.Equal(l.Key, key) }
			if t.spans.meets(steps.Extent{Key: key}) && !slices.ContainsFunc(t.plan.Legs, isOwn) {
				t.pieces = append(t.pieces, s.slotOf(hashOf(key), key))
			}
		}
		for l := range t.slots { // from the leader's place in the pass
			l.wanted = true
		}
	}
	return true
}

// cutSpans covers some transactions' spans, less the keys that they name there. No extent has the edge of a span or of a known range within it.
func (s *session) cutSpans(members []*Transaction) (extents []steps.Extent, named [][]byte) {
	var edges [][]byte
	var spans cover
	isKey := map[string]bool{}
	for _, t := range members {
		spans = spans.union(t.spans)
		for i := range t.plan.Legs {
			l := &t.plan.Legs[i]
			if !l.IsSpan() {
				isKey[string(l.Key)] = true
			}
			if span := extentOf(l).Span(); len(span.End) > 0 {
				edges = append(edges, span.Start, span.End)
			} else {
				edges = append(edges, span.Start)
			}
		}
	}
	slices.SortFunc(edges, bytes.Compare)
	edges = append(slices.CompactFunc(edges, bytes.Equal), []byte{})
	for i, start := range edges[:len(edges)-1] {
		more := spans.meets(steps.Extent{Key: start})
		if more && isKey[string(start)] {
			named, more = append(named, start), false
		}
		for more {
			end := edges[i+1]
			if of := s.cluster.Range(start); of != nil && keys.CompareEnds(of.End, end) < 0 {
				end = of.End
			} else {
				more = false
			}
			extents, start = append(extents, steps.Extent{Key: start, End: end}), end
		}
	}
	return extents, named
}

// othersKeys yields the slots of the keys that only others of its party name in a transaction's spans.
func (t *Transaction) othersKeys(yield func(*slot) bool) {
	for _, l := range t.pieces {
		if !l.IsSpan() && !yield(l) {
			return
		}
	}
}

// pieceBytes is at most what the pieces add to a batch. The first to use one there is charged for it.
func (t *Transaction) pieceBytes() (size int) {
	for _, l := range t.pieces {
		if l.last == 0 {
			size += legBytes + 2*(len(l.Key)+len(l.End))
		}
	}
	return size
}
