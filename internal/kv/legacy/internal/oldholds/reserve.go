package oldholds

import (
	"cmp"
	"math"
	"slices"

	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
)

// Adds commute, so many transactions can hold one counter at once (R29). Two things follow.
// Each must be sure of its floor whatever becomes of the others. And they commit in any
// order, while a key's versions are written in the order of their timestamps.

// maxPerKey bounds the holds of one key, which every add to it must look through.
const maxPerKey = 2048

// ModeOf returns the weakest hold that will do for a leg.
func ModeOf(l *oldpb.Leg) oldpb.Hold_Mode {
	switch {
	case l.Name != nil:
	case len(l.Writes) == 0:
		return oldpb.Hold_SHARED
	case len(l.Writes) == 1 && l.Writes[0].Kind == oldpb.Step_ADD && len(l.Checks) == 0 && l.Report == oldpb.Leg_NOTHING:
		return oldpb.Hold_RESERVED
	}
	return oldpb.Hold_EXCLUSIVE
}

// Compatible reports whether two attempts can hold one key at once.
func Compatible(a, b oldpb.Hold_Mode) bool {
	adds := func(m oldpb.Hold_Mode) bool { return m == oldpb.Hold_RESERVED || m == oldpb.Hold_COMMITTED }
	return a == oldpb.Hold_SHARED && b == oldpb.Hold_SHARED || adds(a) && adds(b)
}

// Blocks reports whether the hold keeps an attempt from having its key in a mode (R27).
func (h Hold) Blocks(id ID, mode oldpb.Hold_Mode) bool {
	return !Compatible(h.Mode, mode) && !h.Of(id)
}

// Admits reports whether a leg's add can join those that hold its counter, whose stored value is
// given. No order in which they commit or abort may overflow, or take one beneath its floor.
func (s *Set) Admits(l *oldpb.Leg, stored int64) bool {
	add := l.Writes[0]
	// least is the counter if every undecided debit commits, and no undecided credit.
	least, lowest, highest, count := stored, stored, stored, 0
	widen := func(delta int64) bool {
		if delta < 0 && lowest < math.MinInt64-delta || delta > 0 && highest > math.MaxInt64-delta {
			return false
		}
		lowest, highest = lowest+min(delta, 0), highest+max(delta, 0)
		return true
	}
	for h := range s.On(l) {
		if h.Leg.IsSpan() { // the attempt's own
			continue
		}
		delta := h.Leg.Writes[0].Delta
		if count++; count >= maxPerKey || !widen(delta) {
			return false
		}
		if delta < 0 || !h.Undecided() {
			least += delta
		}
	}
	if !widen(add.Delta) {
		return false
	}
	least += min(add.Delta, 0)
	survives := func(w *oldpb.LegWrite) bool { return w.Floor == nil || least+max(w.Delta, 0) >= *w.Floor }
	if add.Delta < 0 {
		for h := range s.On(l) {
			if h.Mode == oldpb.Hold_RESERVED && !survives(h.Leg.Writes[0]) {
				return false
			}
		}
	}
	return survives(add)
}

// Reserved reports whether any add holds a leg's key.
func (s *Set) Reserved(l *oldpb.Leg) bool {
	for h := range s.On(l) {
		if h.Mode == oldpb.Hold_RESERVED {
			return true
		}
	}
	return false
}

// TakeSettled removes the committed adds to a leg's key beneath which no other can commit
// any more, and appends them to a list in the order of their timestamps.
func (t *Table) TakeSettled(l *oldpb.Leg, settled []Hold) []Hold {
	first, limit := t.set.around(l)
	through, before := int64(math.MaxInt64), len(settled)
	for _, h := range t.set.points[first:limit] {
		if h.Undecided() {
			through = min(through, h.Timestamp) // it commits later than that
		}
	}
	t.set.points, settled = t.remove(t.set.points, first, limit, func(h *Hold) bool { return !h.Undecided() && h.Timestamp <= through }, settled)
	slices.SortFunc(settled[before:], func(a, b Hold) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return settled
}
