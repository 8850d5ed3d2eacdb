package directory

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
)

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
	seq, rest := t.seq, slices.AppendSeq(make([]piece, 0, len(t.entries)+1), t.index.Load().Overlapping(keys.Span{}))
	merged := append(make([]piece, 0, len(rest)+len(routes)), rest[0])
	rest = rest[1:]
	prefetch.Each(sorted, routeDepth, prefetchRoute, func(next *sortedRoute) {
		news := piece{Span: next.route.Range.Span(), Value: next.route}
		for len(rest) > 0 && keys.Before(rest[0].Start, news.End) {
			merged, rest = append(merged, rest[0]), rest[1:]
		}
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
		t.publish(keys.MapOf(append(merged, rest...)))
	}
}

// All yields what Span returns for the whole keyspace, and has fetched each route into the processor's cache.
func (t *Table) All() iter.Seq[*seampb.Route] {
	return func(yield func(*seampb.Route) bool) {
		var group []piece
		cut, more := map[*seampb.Route]bool{}, true // as in Span
		flush := func() {
			prefetch.Each(group, routeDepth, func(p *piece, depth int) { fetchRoute(p.Value, depth) }, func(p *piece) {
				if more && !cut[p.Value] {
					if more = yield(p.Value); !bytes.Equal(p.End, p.Value.Range.End) {
						cut[p.Value] = true
					}
				}
			})
			group = group[:0]
		}
		for p := range t.index.Load().Overlapping(keys.Span{}) {
			if p.Value != nil {
				group = append(group, p)
			}
			if len(group) == prefetch.Group {
				if flush(); !more {
					return
				}
			}
		}
		flush()
	}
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
