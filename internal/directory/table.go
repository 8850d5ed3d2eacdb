// Package directory keeps a copy of "which range is where".
//
// A Table is a hint made only of committed descriptors: it may be stale or
// have gaps, but all that it says was once true. Learning is commutative and
// idempotent, so tables that exchange routes in any order end up equal.
package directory

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/keys"
)

const degree = 16

// Table maps each key to the newest route known to cover it. It is safe for
// concurrent use, and lookups take no lock. Routes passed to it or returned by
// it must not be changed.
type Table struct {
	// published is a copy-on-write clone of pieces, which nobody changes.
	published atomic.Pointer[btree.BTreeG[piece]]

	mu      sync.Mutex
	pieces  *btree.BTreeG[piece]  // disjoint, by start key
	entries *btree.BTreeG[*entry] // those that still own a piece, by seq
	seq     uint64
	changed chan struct{} // nil until someone waits
}

// An entry is a route and the moment it was learned.
type entry struct {
	route  *seampb.Route
	seq    uint64
	pieces int // guarded by Table.mu
}

// A piece is a part of a route's span for which no newer route is known.
type piece struct {
	keys.Span
	*entry
}

// New returns an empty table.
func New() *Table {
	t := &Table{
		pieces:  btree.NewG(degree, func(a, b piece) bool { return bytes.Compare(a.Start, b.Start) < 0 }),
		entries: btree.NewG(degree, func(a, b *entry) bool { return a.seq < b.seq }),
	}
	t.published.Store(t.pieces.Clone())
	return t
}

// Newer reports whether a supersedes b on the keys that both cover: by
// generation, then by term, then by knowing the leader.
func Newer(a, b *seampb.Route) bool {
	switch {
	case a.Range.Generation != b.Range.Generation:
		return a.Range.Generation > b.Range.Generation
	case a.Term != b.Term:
		return a.Term > b.Term
	}
	return a.Leader != 0 && b.Leader == 0
}

// Learn records route for those of its keys for which it is the newest, and
// reports whether there were any. It ignores a route that holds no keys.
func (t *Table) Learn(route *seampb.Route) bool {
	if route.GetRange() == nil || route.Range.Span().Empty() {
		return false
	}
	// Most news is old: find that out without the lock.
	if len(winnings(t.published.Load(), route)) == 0 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	won := winnings(t.pieces, route)
	if len(won) == 0 {
		return false
	}
	t.seq++
	e := &entry{route: route, seq: t.seq}
	t.entries.ReplaceOrInsert(e)
	for _, span := range won {
		t.clear(span)
		t.insert(piece{span, e})
	}
	t.published.Store(t.pieces.Clone())
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
	return true
}

// winnings returns the parts of route's span that hold nothing as new as it.
func winnings(pieces *btree.BTreeG[piece], route *seampb.Route) (won []keys.Span) {
	rest, exhausted := route.Range.Span(), false
	overlapping(pieces, rest, func(p piece) bool {
		if Newer(route, p.route) {
			return true
		}
		if bytes.Compare(rest.Start, p.Start) < 0 {
			won = append(won, keys.Span{Start: rest.Start, End: p.Start})
		}
		rest.Start, exhausted = p.End, keys.CompareEnds(p.End, rest.End) >= 0
		return true
	})
	if !exhausted {
		won = append(won, rest)
	}
	return won
}

// clear cuts span out of the pieces that overlap it.
func (t *Table) clear(span keys.Span) {
	var hit []piece
	overlapping(t.pieces, span, func(p piece) bool {
		hit = append(hit, p)
		return true
	})
	for _, p := range hit {
		t.pieces.Delete(p)
		if bytes.Compare(p.Start, span.Start) < 0 {
			t.insert(piece{keys.Span{Start: p.Start, End: span.Start}, p.entry})
		}
		if keys.CompareEnds(span.End, p.End) < 0 {
			t.insert(piece{keys.Span{Start: span.End, End: p.End}, p.entry})
		}
		if p.pieces--; p.pieces == 0 {
			t.entries.Delete(p.entry)
		}
	}
}

func (t *Table) insert(p piece) {
	p.pieces++
	t.pieces.ReplaceOrInsert(p)
}

// floor returns the last piece that starts at or before key.
func floor(pieces *btree.BTreeG[piece], key []byte) (found piece, ok bool) {
	pieces.DescendLessOrEqual(piece{Span: keys.Span{Start: key}}, func(p piece) bool {
		found, ok = p, true
		return false
	})
	return found, ok
}

// overlapping visits the pieces that overlap span, in order.
func overlapping(pieces *btree.BTreeG[piece], span keys.Span, visit func(piece) bool) {
	first, ok := floor(pieces, span.Start)
	if !ok || !first.Contains(span.Start) {
		first = piece{Span: span}
	}
	pieces.AscendGreaterOrEqual(first, func(p piece) bool {
		return keys.Before(p.Start, span.End) && visit(p)
	})
}

// Lookup returns the newest known route that covers key, or nil.
func (t *Table) Lookup(key []byte) *seampb.Route {
	if p, ok := floor(t.published.Load(), key); ok && keys.Before(key, p.End) {
		return p.route
	}
	return nil
}

// Before returns the newest known route that covers the keys just before key,
// or nil. Nothing comes before the empty key.
func (t *Table) Before(key []byte) (route *seampb.Route) {
	t.published.Load().DescendLessOrEqual(piece{Span: keys.Span{Start: key}}, func(p piece) bool {
		if bytes.Equal(p.Start, key) {
			return true
		}
		if keys.CompareEnds(key, p.End) <= 0 {
			route = p.route
		}
		return false
	})
	return route
}

// Span returns the routes that are the newest for some key of span, each once,
// in the order of the first such key. A limit of 0 is no limit. The routes
// overlap where only a part of a change is known.
func (t *Table) Span(span keys.Span, limit int) (routes []*seampb.Route) {
	if span.Empty() {
		return nil
	}
	var cut map[*entry]bool // seen, and may own another piece further on
	overlapping(t.published.Load(), span, func(p piece) bool {
		if cut[p.entry] {
			return true
		}
		if !bytes.Equal(p.End, p.route.Range.End) {
			if cut == nil {
				cut = make(map[*entry]bool)
			}
			cut[p.entry] = true
		}
		routes = append(routes, p.route)
		return len(routes) != limit
	})
	return routes
}

// Changes returns the routes learned after the position since and not wholly
// superseded by now, oldest first, and the position to go on from. Position 0
// is the beginning, and a limit of 0 is no limit.
func (t *Table) Changes(since uint64, limit int) (routes []*seampb.Route, next uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next = t.seq
	t.entries.AscendGreaterOrEqual(&entry{seq: since + 1}, func(e *entry) bool {
		routes = append(routes, e.route)
		if len(routes) == limit {
			next = e.seq
		}
		return len(routes) != limit
	})
	return routes, next
}

// Changed returns a channel that is closed at the table's next change. To miss
// none, call it before Changes.
func (t *Table) Changed() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.changed
}
