// Package holds is what one range remembers of the transactions that are under way: the
// holds on its keys, and the decisions that it made and must not yet forget.
//
// It is replicated state, kept in memory and saved with every entry that changes it.
// Package eval says what each step of a transaction does to it.
package holds

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// ID names an attempt at a transaction.
type ID struct {
	Nonce uint64
	Born  int64
}

// IDOf returns the attempt that a write is a step of.
func IDOf(w *seampb.Write) ID { return ID{w.Nonce, w.Born} }

// Hold is one hold. Nothing in it changes once it is in a table.
type Hold struct {
	*seampb.Hold
	// At is when it came to this replica, on the store's monotonic clock.
	At time.Duration

	// These are copies, so that looking through many holds follows few pointers.
	key   []byte
	nonce uint64
	size  int64
}

// New returns a hold on a copy of a leg, less its checks. It takes two allocations for the usual leg.
func New(l *seampb.Leg, home []byte) Hold {
	all := new(struct {
		hold   seampb.Hold
		leg    seampb.Leg
		write  seampb.LegWrite
		writes [1]*seampb.LegWrite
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
	if len(l.Writes) != 1 {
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
func (h Hold) Undecided() bool { return h.Mode != seampb.Hold_COMMITTED }

// Of reports whether the hold is one that an attempt has yet to resolve.
func (h Hold) Of(id ID) bool { return h.ID() == id && h.Undecided() }

// Set is some holds. The nil Set is empty.
type Set struct {
	// points are in the order of their keys, and then of their arrival.
	points []Hold
	// spans are in the order of compareSpans. They are applied in that order,
	// which is the same whether they came by votes, a merge or a restart.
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
func (s *Set) around(l *seampb.Leg) (first, limit int) {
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
func (s *Set) On(l *seampb.Leg) iter.Seq[Hold] {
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

// SpanComparisons is what a hold on a span counts as. It costs more than one on a key, and every leg meets it.
const SpanComparisons = 16

// Comparisons returns how many holds On may look at for a leg.
func (s *Set) Comparisons(l *seampb.Leg) int64 {
	if s == nil {
		return 0
	}
	first, limit := s.around(l)
	return int64(limit - first + SpanComparisons*len(s.spans))
}

// Everything is a leg that has every key.
var Everything = &seampb.Leg{End: []byte{}}

// All yields every hold.
func (s *Set) All() iter.Seq[Hold] { return s.On(Everything) }

// Doubt returns the earliest vote of the undecided holds that may write to a leg's keys, or 0.
// They commit later than that, so only reads at later timestamps must wait (R28).
func (s *Set) Doubt(l *seampb.Leg) int64 {
	return s.firstUndecided(l, func(held *seampb.Leg) bool { return len(held.Writes) > 0 })
}

// Unstored returns the earliest vote of the undecided holds that may store anything, even if only a request ID, or 0.
func (s *Set) Unstored() int64 { return s.firstUndecided(Everything, (*seampb.Leg).LeavesMark) }

func (s *Set) firstUndecided(l *seampb.Leg, counts func(*seampb.Leg) bool) (earliest int64) {
	for h := range s.On(l) {
		if h.Undecided() && counts(h.Leg) && (earliest == 0 || h.Timestamp < earliest) {
			earliest = h.Timestamp
		}
	}
	return earliest
}

// Table is a range's holds and decisions. The nil Table is empty, and takes no changes.
type Table struct {
	set       Set
	decisions map[ID]decision
	bytes     int64
	// view is a copy of set, unless that has changed since.
	view *Set
	// unsaved is the changes since Save, in order.
	unsaved []change
}

// Holds returns the holds, until the table next changes.
func (t *Table) Holds() *Set {
	if t == nil || t.set.Len() == 0 {
		return nil
	}
	return &t.set
}

// View returns the holds as they are now, for any goroutine to keep. It is nil if there are none.
func (t *Table) View() *Set {
	if t.Holds() == nil {
		return nil
	}
	if t.view == nil {
		t.view = &Set{slices.Clone(t.set.points), slices.Clone(t.set.spans)}
	}
	return t.view
}

// Bytes is about the memory that the table takes, and no less than Encode returns.
func (t *Table) Bytes() int64 {
	if t == nil {
		return 0
	}
	return t.bytes
}

// Add takes over a hold.
func (t *Table) Add(h Hold) {
	if h.key, h.nonce, h.size = h.Leg.Key, h.Nonce, sizeOf(h); h.Leg.IsSpan() {
		at, _ := slices.BinarySearchFunc(t.set.spans, h, compareSpans)
		t.set.spans = slices.Insert(t.set.spans, at, h)
	} else {
		_, limit := t.set.around(h.Leg)
		t.set.points = slices.Insert(t.set.points, limit, h)
	}
	t.view, t.bytes = nil, t.bytes+h.size
	t.unsaved = append(t.unsaved, change{hold: h.Hold})
}

// sizeOf counts what a leg's further writes take in memory, which is far more than their encoding.
func sizeOf(h Hold) int64 {
	return recordSize(h.SizeVT()) + int64(max(len(h.Leg.Writes)-1, 0))*seampb.PartBytes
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
		t.view, t.bytes = nil, t.bytes-h.size
		t.unsaved = append(t.unsaved, change{hold: h.Hold, gone: true})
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
	part.unsaved = nil
	return part
}

// Join returns a new table of what two neighbors have.
func (t *Table) Join(o *Table) *Table {
	joined := t.Clip(keys.Span{})
	if o == nil {
		return joined
	} else if joined == nil {
		joined = new(Table)
	}
	for h := range o.set.All() {
		joined.Add(h)
	}
	for id, d := range o.decisions {
		joined.putDecision(id, d)
	}
	joined.unsaved = nil
	return joined
}
