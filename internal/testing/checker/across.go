package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/seamkv/seam/internal/testing/checker/precedence"
)

// A lineage is what one key adds to the order of all operations: its versions follow
// one another, and each current read falls between two of them. Deletes whose
// timestamps nobody was told are left out, which can only hide a fault.
type lineage struct {
	versions []*step
	reads    []placedRead
	// shared is set if versions may share a timestamp, as a balance's adds do. Those that do are in no order.
	shared bool
}

type placedRead struct {
	op *Op
	// It saw so many versions, and next is the first that follows it. Any between are its transaction's own.
	saw, next int
}

func (k *key) newLineage() (l lineage) {
	deleted := false
	for _, s := range k.steps {
		if deleted = deleted || s.writes && s.value == ""; s.writes && s.certain && s.ts != 0 {
			l.versions = append(l.versions, s)
		}
	}
	slices.SortStableFunc(l.versions, func(a, b *step) int { return cmp.Compare(a.ts, b.ts) })
	upTo := func(ts int64) int {
		return sort.Search(len(l.versions), func(i int) bool { return l.versions[i].ts > ts })
	}
	for _, s := range k.steps {
		if !s.op.IsRead() || !s.op.isCurrent() || s.op.Snapshot {
			continue
		}
		at := cmp.Or(s.op.moment(), s.seen.TS)
		if at == 0 && s.seen.Value == "" && !deleted {
			at = math.MinInt64
		}
		if at != 0 {
			l.reads = append(l.reads, placedRead{s.op, upTo(at), upTo(cmp.Or(s.op.committed, at))})
		}
	}
	return l
}

// checkAcrossKeys looks for one order of the writes and current reads of all keys that
// agrees with real time. Each key may have one while a scan, which must take one place
// in all of them, shows a write without another that returned before it was sent.
// A transaction takes one place too, so that order makes them strictly serializable.
func (v *Verdict) checkAcrossKeys(keys []*key) {
	g := &order{places: map[*Op]precedence.Op{}}
	for _, k := range keys {
		writes := make([]precedence.Op, len(k.lineage.versions))
		for i, s := range k.lineage.versions {
			writes[i] = g.place(s.op, s.call, s.ret)
		}
		ends, starts := g.chain(writes, k.lineage)
		for _, r := range k.lineage.reads {
			read := g.place(r.op, r.op.Call, r.op.Return)
			if r.saw > 0 {
				g.Order(ends[r.saw-1], read)
			}
			if r.next < len(writes) {
				g.Order(read, starts[r.next])
			}
		}
	}
	if ops := g.Contradiction(); ops != nil {
		ops = slices.DeleteFunc(ops, func(op *Op) bool { return op == nil })
		v.fail(AcrossKeys, "each of these must precede the next, and the last the first", ops...)
	}
}

// An order gives each operation one place, whatever keys it has.
type order struct {
	precedence.Graph[*Op]
	places map[*Op]precedence.Op
}

func (g *order) place(op *Op, call, ret time.Duration) precedence.Op {
	p, placed := g.places[op.whole()]
	if !placed {
		p = g.Add(op.whole(), int64(call), int64(ret))
		g.places[op.whole()] = p
	}
	return p
}

// chain orders a key's versions. Whatever follows ends[i] follows version i and all
// before it, and whatever precedes starts[i] precedes it and all after it.
func (g *order) chain(writes []precedence.Op, l lineage) (ends, starts []precedence.Op) {
	ends, starts = writes, writes
	if l.shared {
		ends, starts = nil, nil
		for i, w := range writes {
			ends, starts = append(ends, g.Add(nil, math.MinInt64, math.MaxInt64)), append(starts, g.Add(nil, math.MinInt64, math.MaxInt64))
			g.Order(starts[i], w)
			g.Order(w, ends[i])
		}
	}
	for i := 1; i < len(writes); i++ {
		g.Order(ends[i-1], ends[i])
		g.Order(starts[i-1], starts[i])
		if l.shared && l.versions[i-1].ts < l.versions[i].ts {
			g.Order(ends[i-1], starts[i])
		}
	}
	return ends, starts
}
