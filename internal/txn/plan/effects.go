package plan

import (
	"bytes"
	"iter"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Effects yields what an outcome has the transaction do to each key and span that its checks and steps name.
func (p *Plan) Effects(outcome *seampb.Outcome) iter.Seq[steps.Effect] {
	return func(yield func(steps.Effect) bool) {
		var room [MaxLegs + 1]steps.Action // the request ID is one more
		did, goesAhead := append(room[:0], make([]steps.Action, len(p.Legs))...), outcome.Declined() == nil
		for i := 0; goesAhead && i < len(outcome.Keys); i++ {
			if !yield(steps.Effect{Extent: steps.Extent{Key: outcome.Keys[i]}, Did: steps.Wrote}) {
				return
			}
		}
		for _, s := range p.steps {
			switch {
			case !goesAhead || s.leg == noLeg || s.Kind == seampb.Step_READ || !outcome.Takes(s.guard):
			case s.Kind == seampb.Step_DELETE, p.WipedAt(s.Key, outcome) != 0:
				did[s.leg] = steps.Deleted
			default:
				did[s.leg] = steps.Wrote
			}
		}
		for i := range p.Legs {
			l := &p.Legs[i]
			named := l.IsSpan() || l.Writes || l.report != reportNothing || len(l.checks) > 0
			if !named || l.IsComputed() {
				continue
			}
			e := steps.Effect{Extent: steps.Extent{Key: l.Key, End: l.End}, Did: did[i]}
			for _, key := range p.putAnewIn(e, did) {
				before := steps.Effect{Extent: steps.Extent{Key: e.Key, End: key}, Did: e.Did}
				if e.Key = keys.Next(key); before.Valid() && !yield(before) {
					return
				}
			}
			if !yield(e) {
				return
			}
		}
	}
}

// putAnewIn returns, in order, the keys of a deleted span that the transaction went on to put.
func (p *Plan) putAnewIn(e steps.Effect, did []steps.Action) (put [][]byte) {
	for i := 0; e.IsSpan() && e.Did == steps.Deleted && i < len(p.Legs); i++ {
		if key := p.Legs[i].Key; did[i] == steps.Wrote && e.Meets(steps.Extent{Key: key}) {
			put = append(put, key)
		}
	}
	slices.SortFunc(put, bytes.Compare)
	return put
}

// EffectBytes bounds what its effects take in a record.
func (p *Plan) EffectBytes() (size int) {
	const each = 5 // two lengths, and the action
	for i := range p.Legs {
		size += p.Legs[i].keyBytes() + each
	}
	return size
}
