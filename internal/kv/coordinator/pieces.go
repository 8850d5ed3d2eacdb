package coordinator

import (
	"bytes"
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/clientlogic/steps"
)

// A range knows a lock only by its session, and gives the same grant to each Lock of that session for the same keys. So
// the session must see that a lock has one owner (R26). A key has one slot, which its transactions use in turn. A span's
// keys are in one piece at most, from before that is asked for until its part has applied.

// pieces are the slots of a session's spans, in order. No two meet, since only take and divide make them.
type pieces []*slot

// from returns the place of the first that does not lie before a key.
func (p pieces) from(key []byte) int {
	return sort.Search(len(p), func(i int) bool { return !p[i].Before(key) })
}

// take gives a transaction a piece for each of some extents, which are in order and apart. If any key is in a piece already, it gives none.
func (s *session) take(t *Transaction, extents []steps.Extent) bool {
	for _, e := range extents {
		if i := s.pieces.from(e.Key); i < len(s.pieces) && s.pieces[i].Meets(e) {
			return false
		}
	}
	for _, e := range extents {
		l := s.newSlot(e)
		l.owner, t.pieces = t, append(t.pieces, l)
		s.pieces = slices.Insert(s.pieces, s.pieces.from(e.Key), l)
	}
	return true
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

// disown gives up a transaction's pieces. They are never asked for again, and keep their keys until their locks are gone.
func (t *Transaction) disown() {
	for _, l := range t.pieces {
		l.owner = nil
	}
	t.pieces = nil
}

// freePieces lets others take the keys of the pieces that have neither an owner nor a lock.
func (s *session) freePieces() {
	s.pieces = slices.DeleteFunc(s.pieces, func(l *slot) bool {
		if t := l.owner; t != nil && t.done {
			t.disown()
		}
		return l.owner == nil && !l.inUse()
	})
}
