package oracle

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
)

// Check replays every key, and returns the first answer that cannot be right.
func (h *History) Check() error {
	replays := make([]*replay, len(h.keys))
	for k, key := range h.keys {
		replays[k] = &replay{doubts: h.doubts(k), key: k}
		if err := replays[k].run(h.points[k]); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
	}
	for _, c := range h.counts {
		var least, most uint64
		for _, r := range replays[c.first:c.limit] {
			switch {
			case slices.ContainsFunc(r.doubts, func(w *Write) bool { return r.couldApply(w, c.at) }):
				most++
			case r.liveAt(c.at):
				least, most = least+1, most+1
			}
		}
		if c.total < least || c.total > most {
			return fmt.Errorf("%s counted %d keys at %d, where there were %d to %d", c.from, c.total, c.at, least, most)
		}
	}
	for _, t := range h.txns {
		if err := t.checkDecision(replays); err != nil {
			return err
		}
	}
	return h.checkOrder(replays)
}

// A world is one way that a key may be, given what has been replayed so far.
type world struct {
	cell
	applied uint64 // a bit for each write in doubt
}

type replay struct {
	key     int
	doubts  []*Write
	worlds  []world
	changes []change
}

type change struct {
	at   int64
	cell cell
	txn  *Txn
}

func (r *replay) liveAt(at int64) bool { return r.cellAt(at).version > 0 }

func (r *replay) surelyAbsentAt(at int64) bool {
	doubted := slices.ContainsFunc(r.doubts, func(w *Write) bool { return r.couldApply(w, at) })
	return !doubted && !r.liveAt(at)
}

func (r *replay) cellAt(at int64) cell {
	i, _ := slices.BinarySearchFunc(r.changes, at+1, func(c change, at int64) int { return cmp.Compare(c.at, at) })
	if i == 0 {
		return cell{}
	}
	return r.changes[i-1].cell
}

// cellBefore returns what a transaction found. Only adds that return nothing may have changed that at its own timestamp.
func (r *replay) cellBefore(t *Txn) cell {
	if i := slices.IndexFunc(r.changes, func(c change) bool { return c.txn == t }); i > 0 && t.onlyAdds(t.h.keys[r.key]) {
		return r.changes[i-1].cell
	}
	return r.cellAt(t.outcome.Timestamp - 1)
}

// timeline sorts the points, and adds one for each version that an answer shows
// but no answered write made. Such a point has no source.
func timeline(points []point) []point {
	points = slices.Clone(points)
	made := make(map[int64]bool)
	for _, p := range points {
		if p.write != nil {
			made[p.at] = true
		}
	}
	for _, p := range points {
		for _, at := range []int64{p.item.GetCreated(), p.item.GetModified()} {
			if at != 0 && !made[at] {
				made[at] = true
				points = append(points, point{at: at})
			}
		}
	}
	isRead := func(p point) int {
		if p.write == nil && p.from != "" {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(points, func(a, b point) int { return cmp.Or(cmp.Compare(a.at, b.at), isRead(a)-isRead(b)) })
	return points
}

func (r *replay) run(points []point) error {
	points = timeline(points)
	r.worlds = []world{{}}
	var next []world
	for i, p := range points {
		next = next[:0]
		for _, w := range r.worlds {
			r.step(w, p, func(w world) { next = append(next, w) })
		}
		if len(next) == 0 {
			return r.explain(points[max(0, i-8):min(len(points), i+4)], p)
		}
		r.worlds = leanest(r.worlds[:0], next)
		if p.write != nil {
			r.changes = append(r.changes, change{p.at, r.worlds[0].cell, p.write.txn})
		}
	}
	return nil
}

// leanest appends to out the worlds that no other makes redundant. A write in
// doubt can always be left unapplied, so having applied fewer is never worse.
func leanest(out, worlds []world) []world {
	for _, w := range worlds {
		if !slices.ContainsFunc(out, func(o world) bool { return o.cell == w.cell && o.applied&^w.applied == 0 }) {
			out = append(out, w)
		}
	}
	return out
}

// step yields the worlds that may follow w and agree with p.
func (r *replay) step(w world, p point, yield func(world)) {
	switch {
	case p.from == "":
		for _, before := range r.reachable(w, p.at) {
			r.applyEach(before, p.at, p.at, func(after world) {
				if after.version > 0 {
					r.share(after, after.applied&^before.applied, p.at, yield)
				}
			})
			r.applyShared(before, p.at, yield)
		}
	case p.write != nil && p.write.deletesSpan():
		yield(world{applied: w.applied})
	case p.write != nil && p.write.txn != nil:
		r.stepBlindly(w, p, yield)
	case p.item == nil && w.version > 0:
		// A delete leaves no timestamp to be seen.
		for _, gone := range r.reachable(w, p.at) {
			if gone.version == 0 {
				r.step(gone, p, yield)
			}
		}
	case !w.matches(p):
	case p.write == nil:
		yield(w)
	default:
		after, said := w.apply(p.write.write.Mutation, p.at)
		if said == (report{p.reply.Skipped, p.reply.Total, p.reply.BelowFloor}) {
			yield(world{after, w.applied})
		}
	}
}

// share yields w, in which one write in doubt has made a version. If that is a transaction's add, later ones may share it.
func (r *replay) share(w world, last uint64, at int64, yield func(world)) {
	adds := func(bit uint64) bool {
		d := r.doubts[bits.TrailingZeros64(bit)]
		return d.txn != nil && d.write.Mutation.Kind == seampb.Mutation_ADD
	}
	if yield(w); !adds(last) {
		return
	}
	r.applyEach(w, at, at, func(after world) {
		if next := after.applied &^ w.applied; next > last && adds(next) {
			r.share(after, next, at, yield)
		}
	})
}

// stepBlindly is step for a transaction's write, which any write in doubt may have come before.
func (r *replay) stepBlindly(w world, p point, yield func(world)) {
	m := p.write.write.Mutation
	apply := func(before world) {
		if after, said := before.apply(m, p.at); !said.belowFloor && (m.Kind != seampb.Mutation_TOUCH || before.version > 0) {
			yield(world{after, before.applied})
		}
	}
	for _, before := range r.reachable(w, p.at) {
		apply(before)
	}
}

func (r *replay) couldApply(w *Write, by int64) bool {
	return by > w.floors[r.key-w.first] && by > w.write.Born
}

// applyEach yields w after each one write in doubt that would change it.
func (r *replay) applyEach(w world, by, at int64, yield func(world)) {
	for i, d := range r.doubts {
		if bit := uint64(1) << i; w.applied&bit == 0 && r.couldApply(d, by) {
			if after, _ := w.apply(d.write.Mutation, at); after != w.cell {
				yield(world{after, w.applied | bit})
			}
		}
	}
}

// applyShared yields w after each leading run of the adds in doubt that a batch has given one timestamp.
func (r *replay) applyShared(w world, at int64, yield func(world)) {
	for i, d := range r.doubts {
		if bit := uint64(1) << i; w.applied&bit == 0 && d.addsAt == at && r.couldApply(d, at) {
			after, _ := w.apply(d.write.Mutation, at)
			w = world{after, w.applied | bit}
			yield(w)
		}
	}
}

// reachable returns w, and all that unseen writes could make of it by a timestamp.
func (r *replay) reachable(w world, by int64) []world {
	all, seen := []world{w}, map[world]bool{w: true}
	for i := 0; i < len(all); i++ {
		r.applyEach(all[i], by, unseen, func(next world) {
			if !seen[next] {
				seen[next] = true
				all = append(all, next)
			}
		})
	}
	return all
}

func (r *replay) explain(around []point, wrong point) error {
	var b strings.Builder
	fmt.Fprintf(&b, "it held %v, with %d writes in doubt, which does not fit the marked line:", r.worlds[0].cell, len(r.doubts))
	for _, p := range around {
		mark := " "
		if p == wrong {
			mark = ">"
		}
		fmt.Fprintf(&b, "\n %s %d ", mark, p.at)
		switch {
		case p.from == "":
			b.WriteString("a version that no answered write made")
		case p.write == nil:
			fmt.Fprintf(&b, "%s read %v", p.from, cellOf(p.item))
		default:
			fmt.Fprintf(&b, "%s found %v, and did %s (skipped %d, total %d)",
				p.from, cellOf(p.item), chain(p.write.write.Mutation), p.reply.Skipped, p.reply.Total)
		}
	}
	return fmt.Errorf("%s", b.String())
}

func chain(m *seampb.Mutation) string {
	if m.Otherwise == nil {
		return m.Kind.String()
	}
	return m.Kind.String() + " or " + chain(m.Otherwise)
}
