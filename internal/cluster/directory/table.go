// Package directory keeps a copy of "which range is where".
//
// A Table is a hint made only of committed descriptors: it may be stale or
// have gaps, but all that it says was once true. Learning is commutative and
// idempotent, so tables that exchange routes in any order end up equal.
package directory

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Table maps each key to the newest route known to cover it. It is safe for
// concurrent use, and lookups take no lock. Routes passed to it or returned by
// it must not be changed.
type Table struct {
	index  atomic.Pointer[keys.Map[*seampb.Route]] // replaced under mu
	size   atomic.Int64
	hides  atomic.Bool
	common common

	mu      sync.Mutex
	learned history
	seq     uint64
	voters  voterSets
	sums    []partSums    // by part, and nil until someone asks
	changed chan struct{} // nil until someone waits
	cluster *string       // nil if routes of any cluster are taken
}

// New returns an empty table.
func New() *Table {
	t := &Table{voters: voterSets{routes: make(map[string]int)}}
	t.index.Store(keys.NewMap[*seampb.Route]())
	return t
}

// Confine makes the table take only one cluster's routes, and forgets all that it
// knew. Generations mean nothing across clusters, or across a cluster's histories.
func (t *Table) Confine(cluster string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cluster = &cluster
	t.forget()
}

// Forget empties the table.
func (t *Table) Forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forget()
}

func (t *Table) forget() {
	t.learned = history{}
	clear(t.sums)
	clear(t.voters.routes)
	t.voters.listed = nil
	t.size.Store(0)
	t.index.Store(keys.NewMap[*seampb.Route]())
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
// reports whether there were any. It ignores a route that holds no keys, or
// is from another cluster.
func (t *Table) Learn(route *seampb.Route) bool {
	// Most news is old: find that out without the lock.
	if t.Knows(route) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isNews(route) || t.isForeign(route) {
		return false
	}
	span, x := route.Range.Span(), t.index.Load()
	t.publish(x.With(span, t.enter(route, slices.Collect(x.Overlapping(span)))))
	return true
}

// Knows reports whether Learn would find nothing new in a route.
func (t *Table) Knows(route *seampb.Route) bool { return holdsNothing(route) || !t.isNews(route) }

// Len counts the routes. It takes no lock.
func (t *Table) Len() int { return int(t.size.Load()) }

func holdsNothing(route *seampb.Route) bool {
	return route.GetRange() == nil || route.Range.Span().Empty()
}

func (t *Table) isForeign(route *seampb.Route) bool {
	return t.cluster != nil && route.Range.Cluster != *t.cluster
}

// enter records a route that is news, and returns what becomes of the pieces that it overlaps.
func (t *Table) enter(route *seampb.Route, old []piece) []piece {
	t.seq++
	e := entry{route: route, seq: t.seq, part: partOf(route)}
	t.learned.add(e)
	t.voters.count(route, +1)
	t.sum(&e)
	replacement := overlay(old, route)
	t.count(replacement, +1)
	t.count(old, -1)
	return replacement
}

func (t *Table) publish(index *keys.Map[*seampb.Route]) {
	t.index.Store(index)
	t.size.Store(int64(t.learned.len()))
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// A piece is a span and the newest route known for it, or nil.
type piece = keys.Piece[*seampb.Route]

func yields(p piece, route *seampb.Route) bool { return p.Value == nil || Newer(route, p.Value) }

func (t *Table) isNews(route *seampb.Route) bool {
	for p := range t.index.Load().Overlapping(route.Range.Span()) {
		if yields(p, route) {
			return true
		}
	}
	return false
}

// overlay returns what becomes of the pieces that a route overlaps.
func overlay(pieces []piece, route *seampb.Route) (result []piece) {
	span := route.Range.Span()
	for _, p := range pieces {
		if !yields(p, route) {
			result = append(result, p)
			continue
		}
		if bytes.Compare(p.Start, span.Start) < 0 {
			result = append(result, piece{Span: keys.Span{Start: p.Start, End: span.Start}, Value: p.Value})
		}
		won := p.Intersect(span)
		if last := len(result) - 1; last >= 0 && result[last].Value == route {
			result[last].End = won.End
		} else {
			result = append(result, piece{Span: won, Value: route})
		}
		if keys.CompareEnds(span.End, p.End) < 0 {
			result = append(result, piece{Span: keys.Span{Start: span.End, End: p.End}, Value: p.Value})
		}
	}
	return result
}

// count notes that pieces have come or gone, and forgets routes that have none left.
func (t *Table) count(pieces []piece, delta int32) {
	for _, p := range pieces {
		if e := t.learned.find(p.Value); e != nil {
			if e.pieces += delta; e.pieces == 0 {
				t.voters.count(e.route, -1)
				t.sum(e)
				t.learned.remove(e)
			}
		}
	}
}

// Lookup returns the newest known route that covers key, or nil.
func (t *Table) Lookup(key []byte) *seampb.Route { return t.index.Load().At(key) }

// LookupEach is Lookup for a few keys, whose waits for memory overlap.
func (t *Table) LookupEach(keys [][]byte, routes []*seampb.Route) {
	t.index.Load().AtEach(keys, routes)
}

// Before returns the newest known route that covers the keys just before key,
// or nil. Nothing comes before the empty key.
func (t *Table) Before(key []byte) *seampb.Route {
	if len(key) == 0 {
		return nil
	}
	return t.index.Load().Before(key).Value
}

// Span returns the routes that are the newest for some key of span, each once,
// in the order of the first such key. A limit of 0 is no limit. The routes
// overlap where only a part of a change is known.
func (t *Table) Span(span keys.Span, limit int) (routes []*seampb.Route) {
	if span.Empty() {
		return nil
	}
	cut := make(map[*seampb.Route]bool) // seen, and may have another piece further on
	for p := range t.index.Load().Overlapping(span) {
		if p.Value == nil || cut[p.Value] {
			continue
		}
		if !bytes.Equal(p.End, p.Value.Range.End) {
			cut[p.Value] = true
		}
		if routes = append(routes, p.Value); len(routes) == limit {
			break
		}
	}
	return routes
}

// Tail returns the part of a span that its last so many routes cover. Keys with no known route count as one, and make known false.
func (t *Table) Tail(span keys.Span, routes int) (tail keys.Span, known bool) {
	index, rest, known := t.index.Load(), span, true
	for range max(routes, 1) {
		p := index.Before(rest.End)
		if known = known && p.Value != nil; bytes.Compare(p.Start, span.Start) <= 0 {
			return span, known
		}
		rest.End = p.Start
	}
	return keys.Span{Start: rest.End, End: span.End}, known
}

// Gaps returns the parts of a span that no known route covers, in order.
func (t *Table) Gaps(span keys.Span) (gaps []keys.Span) {
	for p := range t.index.Load().Overlapping(span) {
		if p.Value == nil {
			gaps = append(gaps, p.Intersect(span))
		}
	}
	return gaps
}

// Changes returns the routes learned after the position since and not wholly
// superseded by now, oldest first, and the position to go on from. Position 0
// is the beginning, and a limit of 0 is no limit.
func (t *Table) Changes(since uint64, limit int) (routes []*seampb.Route, next uint64) {
	return t.ChangesBeside(Shared{}, since, limit)
}

// walkedAtOnce bounds the time for which Changes keeps Learn waiting.
const walkedAtOnce = 4096

// ChangesBeside is Changes without the routes that another table is known to have.
func (t *Table) ChangesBeside(shared Shared, since uint64, limit int) (routes []*seampb.Route, next uint64) {
	for more := true; more; since = next {
		t.mu.Lock()
		next, more = t.seq, false
		for i, e := range t.learned.after(since) {
			if e.route != nil && !shared.has(&e) {
				routes = append(routes, e.route)
			}
			if full := limit > 0 && len(routes) == limit; full || i+1 == walkedAtOnce {
				next, more = e.seq, !full
				break
			}
		}
		t.mu.Unlock()
	}
	return routes, next
}

// Position is the one after the table's latest change. Each route that it learns takes one.
func (t *Table) Position() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seq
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
