package coordinator

import (
	"bytes"
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/txn/steps"
)

// A range knows a lock only by its session, and gives the same grant to each Lock of that session for the same keys. So
// the session must see that a lock has one owner (R26). A key has one slot, which its transactions use in turn. A span's
// keys are in one piece at most, from before that is asked for until its part has applied. A piece is one party's,
// whose members use it in turn within one batch.

// pieces are the slots of a session's spans, in order. No two meet, since only take and divide make them.
type pieces []*slot

// from returns the place of the first that does not lie before a key.
func (p pieces) from(key []byte) int {
	return sort.Search(len(p), func(i int) bool { return !p[i].Before(key) })
}

// take gives a party a piece for each of some extents, which are in order and apart. If any key is in a piece already, it gives none.
func (s *session) take(p *party, extents []steps.Extent) bool {
	if slices.ContainsFunc(extents, s.pieces.meet) {
		return false
	}
	for _, e := range extents {
		l := s.newSlot(e)
		s.pieces = slices.Insert(s.pieces, s.pieces.from(e.Key), l)
		for _, t := range p.members {
			if t.spans.meets(e) {
				l.owner, l.users, t.pieces = p, l.users+1, append(t.pieces, l)
			}
		}
	}
	return true
}

func (p pieces) meet(e steps.Extent) bool {
	i := p.from(e.Key)
	return i < len(p) && p[i].Meets(e)
}

// divide takes the end of a piece's grant. If that is short, the owner keeps the rest as another piece.
func (s *session) divide(l *slot, end []byte) {
	if bytes.Equal(end, l.End) {
		return
	}
	rest := steps.Extent{Key: end, End: l.End}
	if l.End = end; l.owner != nil {
		s.take(l.owner, []steps.Extent{rest})
	}
}

// disown takes a transaction out of its party. A piece that no member has is never asked for again, and keeps its keys until its lock is gone.
func (t *Transaction) disown() {
	if t.party == nil {
		return
	}
	for _, l := range t.pieces {
		if !l.IsSpan() {
			continue
		} else if l.users--; l.users == 0 {
			l.owner = nil
		}
	}
	t.party.members = slices.DeleteFunc(t.party.members, func(m *Transaction) bool { return m == t })
	t.pieces, t.party = nil, nil
}

// disband follows the one batch in which a party runs. Those who missed that start again, since its locks are now parts.
func (s *session) disband(p *party) {
	for p != nil && len(p.members) > 0 {
		t := p.members[len(p.members)-1]
		t.leave()
		t.since = s.now
	}
}

// freePieces lets others take the keys of the pieces that have neither an owner nor a lock.
func (s *session) freePieces() {
	s.pieces = slices.DeleteFunc(s.pieces, func(l *slot) bool { return l.owner == nil && !l.inUse() })
}
