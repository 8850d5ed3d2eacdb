// Package oldholds is a frozen copy of package holds, as of format 13.
package oldholds

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
)

// ID names an attempt at a transaction.
type ID struct {
	Nonce uint64
	Born  int64
}

// IDOf returns the attempt that a write is a step of.
func IDOf(w *oldpb.Write) ID { return ID{w.Nonce, w.Born} }

// Hold is one hold. Nothing in it changes once it is in a table.
type Hold struct {
	*oldpb.Hold
	// At is when it came to this replica, on the store's monotonic clock.
	At time.Duration

	// These are copies, so that looking through many holds follows few pointers.
	key   []byte
	nonce uint64
}

// New returns a hold on a copy of a leg, less its checks. It takes two allocations for the usual leg.
func New(l *oldpb.Leg, home []byte) Hold {
	all := new(struct {
		hold   oldpb.Hold
		leg    oldpb.Leg
		write  oldpb.LegWrite
		writes [1]*oldpb.LegWrite
		floor  int64
	})
	var value []byte
	if len(l.Writes) == 1 {
		value = l.Writes[0].Value
	}
	room := slices.Concat(l.Key, home, value)
	h, leg := &all.hold, &all.leg
	leg.Key, h.Home, value = room[:len(l.Key):len(l.Key)], room[len(l.Key):][:len(home):len(home)], room[len(l.Key)+len(home):]
	h.Leg, leg.End, leg.Index, leg.Name, leg.Writes = leg, bytes.Clone(l.End), l.Index, l.Name.CloneVT(), all.writes[:0]
	if leg.Trace = l.Trace; len(l.Writes) != 1 {
		for _, w := range l.Writes {
			leg.Writes = append(leg.Writes, w.CloneVT())
		}
		return Hold{Hold: h}
	}
	from, w := l.Writes[0], &all.write
	w.Kind, w.Value, w.Delta, w.Guard, w.Step = from.Kind, value, from.Delta, slices.Clone(from.Guard), from.Step
	if from.Floor != nil {
		all.floor, w.Floor = *from.Floor, &all.floor
	}
	leg.Writes = append(leg.Writes, w)
	return Hold{Hold: h}
}

// ID returns the hold's attempt.
func (h Hold) ID() ID { return ID{h.Nonce, h.Born} }

// Undecided reports whether the range has yet to hear what became of the hold's attempt.
func (h Hold) Undecided() bool { return h.Mode != oldpb.Hold_COMMITTED }

// Of reports whether the hold is one that an attempt has yet to resolve.
func (h Hold) Of(id ID) bool { return h.ID() == id && h.Undecided() }

// Set is some holds. The nil Set is empty.
type Set struct {
	// points are in the order of their keys, and then of their arrival.
	points []Hold
	// spans are in the order of compareSpans. Their traces and proofs keep the order in which they
	// are applied, so it must be the same whether they came by votes, a merge or a restart.
	spans []Hold
}

// compareSpans orders holds by all that names their records.
func compareSpans(a, b Hold) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Nonce, b.Nonce), cmp.Compare(a.Born, b.Born),
		cmp.Compare(a.Leg.Index, b.Leg.Index), bytes.Compare(a.key, b.key))
}

// Len returns the number of holds.
func (s *Set) Len() int {
	if s == nil {
		return 0
	}
	return len(s.points) + len(s.spans)
}

// from returns the position of the first point at or after a key.
func (s *Set) from(key []byte) int {
	return sort.Search(len(s.points), func(i int) bool { return bytes.Compare(s.points[i].key, key) >= 0 })
}

// around returns the positions of the points that a leg has.
func (s *Set) around(l *oldpb.Leg) (first, limit int) {
	first = s.from(l.Key)
	switch {
	case !l.IsSpan():
		rest := s.points[first:]
		if len(rest) == 0 || !bytes.Equal(rest[0].key, l.Key) {
			return first, first
		}
		return first, first + sort.Search(len(rest), func(i int) bool { return !bytes.Equal(rest[i].key, l.Key) })
	case len(l.End) == 0:
		return first, len(s.points)
	}
	return first, max(first, s.from(l.End))
}

// On yields the holds that have a key in common with a leg.
func (s *Set) On(l *oldpb.Leg) iter.Seq[Hold] {
	return func(yield func(Hold) bool) {
		if s == nil {
			return
		}
		first, limit := s.around(l)
		for _, h := range s.points[first:limit] {
			if !yield(h) {
				return
			}
		}
		for _, h := range s.spans {
			if h.Leg.Meets(l) && !yield(h) {
				return
			}
		}
	}
}

// Everything is a leg that has every key.
var Everything = &oldpb.Leg{End: []byte{}}

// All yields every hold.
func (s *Set) All() iter.Seq[Hold] { return s.On(Everything) }

// Table is a range's holds and decisions. The nil Table is empty, and takes no changes.
type Table struct {
	set       Set
	decisions map[ID]decision
}

// Holds returns the holds, until the table next changes.
func (t *Table) Holds() *Set {
	if t == nil || t.set.Len() == 0 {
		return nil
	}
	return &t.set
}

// Add takes over a hold.
func (t *Table) Add(h Hold) {
	if h.key, h.nonce = h.Leg.Key, h.Nonce; h.Leg.IsSpan() {
		at, _ := slices.BinarySearchFunc(t.set.spans, h, compareSpans)
		t.set.spans = slices.Insert(t.set.spans, at, h)
	} else {
		_, limit := t.set.around(h.Leg)
		t.set.points = slices.Insert(t.set.points, limit, h)
	}
}

// Take removes an attempt's undecided holds, and appends them to a list.
func (t *Table) Take(id ID, taken []Hold) []Hold {
	match := func(h *Hold) bool { return h.nonce == id.Nonce && h.Of(id) }
	if t.Holds() != nil {
		t.set.points, taken = t.remove(t.set.points, 0, len(t.set.points), match, taken)
		t.set.spans, taken = t.remove(t.set.spans, 0, len(t.set.spans), match, taken)
	}
	return taken
}

// remove moves the holds that match, between two positions of a list, to another.
func (t *Table) remove(list []Hold, first, limit int, match func(*Hold) bool, taken []Hold) (rest, _ []Hold) {
	kept := first
	for i := first; i < limit; i++ {
		h := &list[i]
		if !match(h) {
			if kept != i {
				list[kept] = *h
			}
			kept++
			continue
		}
		taken = append(taken, *h)
	}
	return slices.Delete(list, kept, limit), taken
}

// Clip returns a new table of what t has in a span. A span's hold is cut like a span delete (R31).
func (t *Table) Clip(span keys.Span) *Table {
	if t == nil {
		return nil
	}
	part := new(Table)
	for h := range t.set.All() {
		leg := h.Leg.Clip(span)
		if leg == nil {
			continue
		}
		if leg != h.Leg {
			h.Hold = h.CloneVT()
			h.Leg = leg.CloneVT()
		}
		part.Add(h)
	}
	for id, d := range t.decisions {
		if span.Contains(d.home) {
			part.putDecision(id, d)
		}
	}
	return part
}
