package replay

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/testing/checker/precedence"
)

// An ordering says which of the writes and current reads must precede which: each follows the
// versions that it saw, and precedes those that it did not. Adds that return nothing follow the
// versions of earlier timestamps, and are in no order among those of their own.
type ordering struct {
	precedence.Graph[*op]
	places map[*op]precedence.Op
	// after[key][n] follows the writers of the key's first n versions, and until[key][n]
	// precedes the writers of all the others. They are no operations, and keep the edges few.
	after, until map[string][]precedence.Op
}

// checkOrder requires one order that agrees with real time.
func (m *model) checkOrder(ops []*op) {
	g := m.orderWriters(ops)
	for _, o := range ops {
		if o.kind == read && !o.complete {
			continue
		} else if o.kind == read && o.ts == 0 {
			m.checkAbsent(o)
			continue
		}
		for _, s := range o.reads {
			for _, key := range m.within(s) {
				if len(m.versions[key]) > 0 {
					m.orderReader(g, o, key)
				}
			}
		}
	}
	var lines []string
	for _, o := range slices.DeleteFunc(g.Contradiction(), func(o *op) bool { return o == nil }) {
		lines = append(lines, fmt.Sprint(o))
	}
	if len(lines) > 0 {
		m.fail(checkOrder, "each of these must precede the next, and the last the first:\n%s", strings.Join(lines, "\n"))
	}
}

func (m *model) orderWriters(ops []*op) *ordering {
	g := &ordering{places: map[*op]precedence.Op{}, after: map[string][]precedence.Op{}, until: map[string][]precedence.Op{}}
	for _, o := range ops {
		if o.kind != read || o.current {
			g.places[o] = g.Add(o, int64(o.call), cmp.Or(int64(o.ret), math.MaxInt64))
		}
	}
	chain := func(n int) []precedence.Op {
		links := make([]precedence.Op, n)
		for i := range links {
			if links[i] = g.Add(nil, 0, math.MaxInt64); i > 0 {
				g.Order(links[i-1], links[i])
			}
		}
		return links
	}
	for key, versions := range m.versions {
		g.after[key], g.until[key] = chain(len(versions)+1), chain(len(versions)+1)
		for i, v := range versions {
			g.Order(g.after[key][m.upTo(key, v.modified-1)], g.places[v.by])
			g.Order(g.until[key][i], g.places[v.by])
			g.Order(g.places[v.by], g.after[key][i+1])
		}
	}
	return g
}

// orderReader places an operation among the versions of a key that it depends on.
func (m *model) orderReader(g *ordering, o *op, key string) {
	versions, missed := m.versions[key], m.upTo(key, o.ts)
	saw := missed
	switch {
	case o.kind != read:
		saw = m.upTo(key, o.ts-1)
		for _, v := range versions[saw:missed] {
			if v.by != o && o.kind != piece {
				m.fail(checkTimestamps, "a write to %q has the timestamp of a transaction that names it:\n%v\n%v", key, v.by, o)
			}
		}
	case !o.current:
		m.checkComplete(o, versions[missed:])
		if o.pins && slices.ContainsFunc(versions[:saw], func(v version) bool { return v.by.call > o.ret }) {
			m.fail(checkPin, "%v\nshows a write to %q that was sent after it", o, key)
		}
		return
	}
	g.Order(g.after[key][saw], g.places[o])
	g.Order(g.places[o], g.until[key][missed])
}

// checkAbsent judges a current get that found nothing, and was told no timestamp. Its key must have been absent during the call.
func (m *model) checkAbsent(o *op) {
	absent := true
	for _, v := range m.versions[o.span.start] {
		if !v.live() && v.by.call <= o.ret {
			absent = true
		} else if v.live() && v.by.ret != 0 && v.by.ret < o.call {
			absent = false
		}
	}
	if !absent {
		m.fail(checkOrder, "%v\nfound nothing, though its key was there throughout", o)
	}
}

// checkComplete requires that none of the versions that a read missed was acknowledged before it began.
func (m *model) checkComplete(o *op, missed []version) {
	// Only the transactions of one batch are answered out of the order of their timestamps.
	const nearby = 20
	check := checkSnapshot
	if o.continued {
		check = checkRevision
	}
	for _, v := range missed[:min(len(missed), nearby)] {
		if v.by.ret != 0 && v.by.ret < o.call {
			m.fail(check, "%v\nmisses an acknowledged write to %q:\n%v", o, v.key, v.by)
			return
		}
	}
}
