package inquiry

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A rebuilt home has forgotten the decisions that never reached its survivor, and a rebuilt range
// the legs. A hold whose home knows nothing is dropped, though its attempt may have committed. So
// the operator must first see each such hold, and agree to lose it.
//
// One canvass finds them all. An attempt commits only after every leg has voted, so each of its
// holds was in the logs of a majority before the home was lost, and a range that lives has one of
// those logs left. A hold that comes later is of an attempt that no home was left to commit.

// Doubt is an attempt at a transaction that a recovery may leave applied in some ranges only.
type Doubt struct {
	Nonce uint64
	Born  int64
	Home  []byte
	// Committed is its timestamp, if some replica shows that it has committed.
	Committed int64
	// Legs are those that left a trace, in key order. Some have their writes, and some only their keys.
	Legs []*seampb.Leg

	holds []*seampb.Hold
	// remembered is set if its home will have the decision after the recovery.
	remembered bool
}

// Stake is some keys of a range that lives, which can lose a write later than Until: a transaction
// holds them, and its decision may be lost with its home.
type Stake struct {
	keys.Span
	Until int64
}

func (r *Recovery) findDoubts() {
	stakes := keys.NewMap[int64]()
	for _, d := range r.attempts() {
		if !r.mayDivide(d) {
			continue
		}
		r.Doubts = append(r.Doubts, d)
		for _, h := range d.holds {
			if !d.remembered && r.lost.At(d.Home) != nil && len(h.Leg.Writes) > 0 {
				stakes = lower(stakes, spanOf(h.Leg), h.Timestamp)
			}
		}
	}
	for stake := range stakes.Overlapping(keys.Span{}) {
		for p := range r.lost.Overlapping(stake.Span) {
			if stake.Value != 0 && p.Value == nil {
				r.Stakes = append(r.Stakes, Stake{stake.Intersect(p.Span), stake.Value})
			}
		}
	}
}

// attempts puts together what the stores know of each attempt.
func (r *Recovery) attempts() []*Doubt {
	type id struct {
		nonce uint64
		born  int64
	}
	all := map[id]*Doubt{}
	note := func(nonce uint64, born int64, home []byte, legs ...*seampb.Leg) *Doubt {
		d := cmp.Or(all[id{nonce, born}], &Doubt{Nonce: nonce, Born: born, Home: home})
		all[id{nonce, born}], d.Legs = d, append(d.Legs, legs...)
		return d
	}
	for _, n := range r.canvass.Nodes {
		list := r.canvass.Answers[n.Store].GetTransactions()
		for _, h := range list.GetHolds() {
			d := note(h.Nonce, h.Born, h.Home, h.Leg)
			d.holds = append(d.holds, h)
		}
		for _, decision := range list.GetDecisions() {
			d := note(decision.Nonce, decision.Born, decision.Home, decision.Held...)
			if home := r.lost.At(d.Home); decision.Outcome != nil {
				d.Committed, d.remembered = decision.Outcome.Timestamp, d.remembered || home == nil || home.Store == n.Store && home.replica() != nil
			}
		}
	}
	for _, d := range all {
		slices.SortFunc(d.Legs, func(a, b *seampb.Leg) int {
			return cmp.Or(bytes.Compare(a.Key, b.Key), keys.CompareEnds(spanOf(a).End, spanOf(b).End), len(b.Writes)-len(a.Writes))
		})
		d.Legs = slices.CompactFunc(d.Legs, func(a, b *seampb.Leg) bool { return spanOf(a).Covers(spanOf(b)) && spanOf(b).Covers(spanOf(a)) })
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *Doubt) int { return cmp.Or(cmp.Compare(a.Born, b.Born), cmp.Compare(a.Nonce, b.Nonce)) })
}

// mayDivide reports whether an attempt's decision, or any of its legs, can go with the lost stores.
// A leg that a survivor still holds is not safe: its home may have closed the decision already.
func (r *Recovery) mayDivide(d *Doubt) bool {
	for _, l := range d.Legs {
		for p := range r.lost.Overlapping(spanOf(l)) {
			if p.Value != nil && (d.Committed == 0 || d.Committed > p.Value.Until()) {
				return true
			}
		}
	}
	return r.lost.At(d.Home) != nil && !d.remembered
}

func spanOf(l *seampb.Leg) keys.Span {
	if l.IsSpan() {
		return keys.Span{Start: l.Key, End: l.End}
	}
	return keys.Only(l.Key)
}

// lower gives a time to the keys of a span that have none, or a later one.
func lower(times *keys.Map[int64], span keys.Span, to int64) *keys.Map[int64] {
	for p := range times.Overlapping(span) {
		if p.Value == 0 || p.Value > to {
			times = times.Assign(p.Intersect(span), to)
		}
	}
	return times
}
