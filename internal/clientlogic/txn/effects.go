package txn

import (
	"iter"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/steps"
)

// Effects yields what an outcome has the transaction do to each key and span that its checks and steps name.
func (p *Plan) Effects(outcome *seampb.Outcome) iter.Seq[steps.Effect] {
	return func(yield func(steps.Effect) bool) {
		var did [MaxLegs + 1]steps.Action // the request ID is one more
		goesAhead := outcome.Declined() == nil
		for _, s := range p.steps {
			switch {
			case !goesAhead || s.leg == noLeg || s.Kind == seampb.Step_READ || !outcome.Takes(s.guard):
			case s.Kind == seampb.Step_DELETE:
				did[s.leg] = steps.Deleted
			default:
				did[s.leg] = steps.Wrote
			}
		}
		for i := range p.Legs {
			l := &p.Legs[i]
			named := l.IsSpan() || l.Writes || l.report != reportNothing || len(l.checks) > 0
			if named && !yield(steps.Effect{Extent: steps.Extent{Key: l.Key, End: l.End}, Did: did[i]}) {
				return
			}
		}
	}
}

// EffectBytes bounds what a list of its effects takes.
func (p *Plan) EffectBytes() (size int) {
	const each = 5 // two lengths, and the action
	for i := range p.Legs {
		size += len(p.Legs[i].Key) + len(p.Legs[i].End) + each
	}
	return size
}
