package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/testing/checker/precedence"
)

// A lineage is what one key adds to the order of all operations: its versions follow
// one another, and each current read falls between two of them. Deletes whose
// timestamps nobody was told are left out, which can only hide a fault.
type lineage struct {
	versions []*step
	reads    []placedRead
}

type placedRead struct {
	op *Op
	// next is the first version that it did not see.
	next int
}

func (k *key) newLineage() (l lineage) {
	deleted := false
	for _, s := range k.steps {
		if deleted = deleted || s.writes && s.value == ""; s.writes && s.certain && s.ts != 0 {
			l.versions = append(l.versions, s)
		}
	}
	slices.SortStableFunc(l.versions, func(a, b *step) int { return cmp.Compare(a.ts, b.ts) })
	for _, s := range k.steps {
		if !s.op.IsRead() || !s.op.isCurrent() || s.op.Snapshot {
			continue
		}
		at := cmp.Or(s.op.moment(), s.seen.TS)
		if at == 0 && s.seen.Value == "" && !deleted {
			at = math.MinInt64
		}
		if at != 0 {
			l.reads = append(l.reads, placedRead{s.op, sort.Search(len(l.versions), func(i int) bool { return l.versions[i].ts > at })})
		}
	}
	return l
}

// checkAcrossKeys looks for one order of the writes and current reads of all keys that
// agrees with real time. Each key may have one while a scan, which must take one place
// in all of them, shows a write without another that returned before it was sent.
func (v *Verdict) checkAcrossKeys(keys []*key) {
	var g precedence.Graph[*Op]
	reads := map[*Op]precedence.Op{}
	for _, k := range keys {
		writes := make([]precedence.Op, len(k.lineage.versions))
		for i, s := range k.lineage.versions {
			if writes[i] = g.Add(s.op, int64(s.call), int64(s.ret)); i > 0 {
				g.Order(writes[i-1], writes[i])
			}
		}
		for _, r := range k.lineage.reads {
			read, added := reads[r.op]
			if !added {
				read = g.Add(r.op, int64(r.op.Call), int64(r.op.Return))
				reads[r.op] = read
			}
			if r.next > 0 {
				g.Order(writes[r.next-1], read)
			}
			if r.next < len(writes) {
				g.Order(read, writes[r.next])
			}
		}
	}
	if ops := g.Contradiction(); ops != nil {
		v.fail(AcrossKeys, "each of these must precede the next, and the last the first", ops...)
	}
}
