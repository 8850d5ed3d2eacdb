package directory

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// If every node learned of every election, the loss of a zone would cost nodes times ranges. So a vast table keeps to itself
// who leads an idle range. Only the tables of the range's own stores then know, and the others may be wrong for good.
// Its voters correct whoever asks them.

// HideIdleLeaders turns that on or off. Tables compare well only if they agree on it.
func (t *Table) HideIdleLeaders(hide bool) { t.hides.Store(hide) }

// HidesIdleLeaders reports whether the leader in a route from elsewhere may stay out of date.
func (t *Table) HidesIdleLeaders() bool { return t.hides.Load() }

// LearnOfIdle is Learn for a range that nobody uses. If the table hides idle leaders, a new term or leader is not among its Changes.
func (t *Table) LearnOfIdle(route *seampb.Route) {
	if !t.HidesIdleLeaders() || !t.amend(route) {
		t.Learn(route)
	}
}

// amend gives a route the place in history of an older one with the same descriptor, and reports whether there was one.
// So a neighbor that has yet to hear of that descriptor still will.
func (t *Table) amend(route *seampb.Route) bool {
	if t.Knows(route) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	span, index := route.Range.Span(), t.index.Load()
	pieces := slices.Collect(index.Overlapping(span))
	old := pieces[0].Value
	same := old != nil && old.Range.Id == route.Range.Id && old.Range.Generation == route.Range.Generation
	if !same || len(pieces) > 1 || !Newer(route, old) || t.isForeign(route) {
		return false
	}
	e := t.learned.find(old)
	t.sum(e)
	t.learned.replace(e, route)
	t.sum(e)
	t.index.Store(index.With(span, []piece{{Span: span, Value: route}}))
	return true
}
