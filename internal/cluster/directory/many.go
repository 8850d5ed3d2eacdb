package directory

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
)

// WorthLearning reports whether so many routes, of a long run, should be learned now. LearnAll costs time for the whole
// table, so the steps grow with that, as far as it may keep Learn waiting.
func (t *Table) WorthLearning(routes int) bool { return routes >= min(3*t.Len(), 3<<18) }

// rebuildShare is the part of the table from which routes are sooner merged with all of it than learned one by one.
const rebuildShare = 8

// LearnAll is Learn for many routes, in any order. It uses the list as scratch.
func (t *Table) LearnAll(routes []*seampb.Route) {
	routes = slices.DeleteFunc(routes, holdsNothing)
	if len(routes)*rebuildShare <= t.Len() {
		for _, route := range routes {
			t.Learn(route)
		}
		return
	}
	sorted := inKeyOrder(routes)

	t.mu.Lock()
	defer t.mu.Unlock()
	seq, index := t.seq, t.index.Load()
	merged := make([]piece, 0, 3*(t.learned.len()+len(routes))/2+1)
	// reach copies old pieces until merged covers the keys before an end.
	var ahead []piece
	var buffer [256]piece
	reach := func(end []byte) {
		for ; len(merged) == 0 || keys.CompareEnds(merged[len(merged)-1].End, end) < 0; ahead = ahead[1:] {
			if len(ahead) == 0 {
				ahead = piecesAfter(index, merged, buffer[:0])
			}
			merged = append(merged, ahead[0])
		}
	}
	prefetch.Each(sorted, routeDepth, prefetchRoute, func(next *sortedRoute) {
		news := piece{Span: next.route.Range.Span(), Value: next.route}
		reach(news.End)
		from, to := len(merged)-1, len(merged)
		for ; bytes.Compare(merged[from].Start, news.Start) > 0; from-- {
			if !keys.Before(merged[from].Start, news.End) {
				to = from
			}
		}
		if old := merged[from:to]; !t.isForeign(news.Value) && slices.ContainsFunc(old, func(p piece) bool { return yields(p, news.Value) }) {
			merged = slices.Replace(merged, from, to, t.enter(news.Value, old)...)
		}
	})
	if t.seq != seq {
		reach(nil)
		t.publish(keys.MapOf(merged))
	}
}

// piecesAfter fills an empty list with those of a map's pieces that follow some others.
func piecesAfter(index *keys.Map[*seampb.Route], earlier, pieces []piece) []piece {
	var rest keys.Span
	if len(earlier) > 0 {
		rest.Start = earlier[len(earlier)-1].End
	}
	for p := range index.Overlapping(rest) {
		if pieces = append(pieces, p); len(pieces) == cap(pieces) {
			break
		}
	}
	return pieces
}

// A Follower keeps up with a table, in time that grows with the changes and not with the table. The zero value has seen nothing.
type Follower struct{ seen *keys.Map[*seampb.Route] }

// CatchUp tells how many more or fewer stretches of keys each route is now the newest for. Nil stands for those that have no route.
func (f *Follower) CatchUp(t *Table, count func(route *seampb.Route, pieces int)) {
	type change struct {
		route  *seampb.Route
		pieces int
	}
	var changes []change
	now, gone := t.index.Load(), map[*seampb.Route]int{}
	now.Diff(f.seen, func(route *seampb.Route, delta int) {
		if delta > 0 {
			changes = append(changes, change{route, delta})
		} else {
			gone[route]++
		}
	})
	f.seen = now
	changes = slices.DeleteFunc(changes, func(c change) bool { // most only share a leaf with a change
		stays := gone[c.route] > 0
		if stays {
			gone[c.route]--
		}
		return stays
	})
	for route, pieces := range gone {
		if pieces > 0 {
			changes = append(changes, change{route, -pieces})
		}
	}
	prefetch.Each(changes, routeDepth, func(c *change, depth int) {
		if c.route != nil {
			fetchRoute(c.route, depth)
		}
	}, func(c *change) { count(c.route, c.pieces) })
}

// A sortedRoute has the bytes of its start that most likely tell it from the others.
type sortedRoute struct {
	head  uint64
	route *seampb.Route
}

// inKeyOrder seldom looks at a route twice, since each look is a wait for memory.
func inKeyOrder(routes []*seampb.Route) []sortedRoute {
	sorted := make([]sortedRoute, len(routes))
	for i, route := range routes {
		sorted[i].route = route
	}
	sortFrom(sorted, 0)
	return sorted
}

// sortFrom sorts routes whose starts are alike for so many bytes, if they are padded with zeros.
func sortFrom(routes []sortedRoute, offset int) {
	longer := false
	prefetch.Each(routes, startDepth, prefetchRoute, func(r *sortedRoute) {
		start := r.route.Range.Start
		r.head, longer = keys.Head(start[min(offset, len(start)):]), longer || len(start) > offset
	})
	if !longer {
		slices.SortFunc(routes, func(a, b sortedRoute) int { return len(a.route.Range.Start) - len(b.route.Range.Start) })
		return
	}
	slices.SortFunc(routes, func(a, b sortedRoute) int { return cmp.Compare(a.head, b.head) })
	for from, to := 0, 1; from < len(routes); to++ {
		if to == len(routes) || routes[to].head != routes[from].head {
			if to-from > 1 {
				sortFrom(routes[from:to], offset+8)
			}
			from = to
		}
	}
}

// These are how many calls of prefetchRoute fetch a route's start, and all of it.
const startDepth, routeDepth = 3, 4

func prefetchRoute(r *sortedRoute, depth int) { fetchRoute(r.route, depth) }

func fetchRoute(route *seampb.Route, depth int) {
	switch depth {
	case 0:
		prefetch.Value(route)
	case 1:
		prefetch.Value(route.Range)
	case 2:
		prefetch.Slice(route.Range.Start)
		prefetch.Slice(route.Range.End)
		prefetch.Slice(route.Range.Members)
	case 3:
		for _, m := range route.Range.Members {
			prefetch.Value(m)
		}
	}
}
