package txn

import (
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// firstRange cuts legs, which are in order, where the cached range of the first one ends.
func (co *Coordinator) firstRange(legs []*seampb.Leg) (part, rest []*seampb.Leg) {
	if len(legs) == 1 && !legs[0].IsSpan() {
		return legs, nil
	}
	end := co.cluster.Range(legs[0].Key).GetEnd()
	return clip(legs, keys.Span{End: end}), beyond(legs, end)
}

// beyond returns what a range that has an end has left of some legs.
func beyond(legs []*seampb.Leg, end []byte) []*seampb.Leg {
	if len(end) == 0 {
		return nil
	}
	return clip(legs, keys.Span{Start: end})
}

func clip(legs []*seampb.Leg, span keys.Span) (within []*seampb.Leg) {
	for _, l := range legs {
		if l = l.Clip(span); l != nil {
			within = append(within, l)
		}
	}
	return within
}

// bare returns just where legs are.
func bare(legs []*seampb.Leg) []*seampb.Leg {
	list, copies := make([]*seampb.Leg, len(legs)), make([]seampb.Leg, len(legs))
	for i, l := range legs {
		c := &copies[i]
		list[i], c.Key, c.End = c, l.Key, l.End
	}
	return list
}

// A resolution tells the ranges of some legs what became of an attempt.
type resolution struct {
	co *Coordinator
	id
	// outcome is nil if it has aborted.
	outcome *seampb.Outcome
	awaited atomic.Int32
	failed  atomic.Bool
	then    func(ok bool)
}

// abort drops the holds of an attempt that will never commit.
func (co *Coordinator) abort(attempt id, legs []*seampb.Leg) {
	co.resolve(attempt, legs, nil, func(bool) {})
}

// resolve tells then whether every key of the legs is known to be resolved.
func (co *Coordinator) resolve(attempt id, legs []*seampb.Leg, outcome *seampb.Outcome, then func(ok bool)) {
	r := &resolution{co: co, id: attempt, outcome: outcome, then: then}
	r.awaited.Store(1)
	r.send(legs)
}

// send goes on with some legs, in place of a Resolve that was awaited.
func (r *resolution) send(legs []*seampb.Leg) {
	for len(legs) > 0 {
		var part []*seampb.Leg
		part, legs = r.co.firstRange(legs)
		w := r.step(seampb.TxnCommand_RESOLVE, part[0].Key)
		w.Txn.Outcome, w.Txn.Lazy = r.outcome, r.outcome != nil && r.co.window.busy.Load()
		r.awaited.Add(1)
		r.co.finish(w, func(resp *seampb.Response, err error) {
			if err != nil {
				r.failed.Store(true)
			}
			r.send(beyond(part, resp.GetResume()))
		})
	}
	if r.awaited.Add(-1) == 0 {
		r.then(!r.failed.Load())
	}
}
