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

// A round sends one kind of step to every range that has a key of some legs.
type round struct {
	co *Coordinator
	id
	kind seampb.TxnCommand_Kind
	// outcome is nil if the attempt has aborted.
	outcome *seampb.Outcome
	// caller is nil if nobody waits for the round.
	caller  Sender
	awaited atomic.Int32
	failure atomic.Pointer[error]
	// rebooted is set once some range has answered so.
	rebooted atomic.Bool
	// then is given nil if every range has answered.
	then func(error)
}

// abort drops the holds of an attempt that will never commit.
func (co *Coordinator) abort(attempt id, legs []*seampb.Leg) {
	co.resolve(attempt, legs, nil, func(bool) {})
}

// resolve tells then whether every key of the legs is known to be resolved.
func (co *Coordinator) resolve(attempt id, legs []*seampb.Leg, outcome *seampb.Outcome, then func(ok bool)) {
	r := &round{co: co, id: attempt, kind: seampb.TxnCommand_RESOLVE, outcome: outcome}
	r.start(legs, func(err error) { then(err == nil) })
}

func (r *round) start(legs []*seampb.Leg, then func(error)) {
	r.then = then
	r.awaited.Store(1)
	r.send(legs)
}

// send goes on with some legs, in place of a step that was awaited.
func (r *round) send(legs []*seampb.Leg) {
	for len(legs) > 0 {
		var part []*seampb.Leg
		part, legs = r.co.firstRange(legs)
		w := r.step(r.kind, part[0].Key)
		if w.Txn.Outcome = r.outcome; r.kind == seampb.TxnCommand_AWAIT {
			w.Txn.Legs = part
		}
		answered := func(resp *seampb.Response, err error) {
			if err != nil {
				r.failure.Store(new(err))
			}
			if resp.GetTxn().GetStatus() == seampb.TxnReply_REBOOTED {
				r.rebooted.Store(true)
			}
			r.send(beyond(part, resp.GetResume()))
		}
		if r.awaited.Add(1); r.caller != nil {
			r.caller.Send(w, answered)
		} else {
			w.Txn.Lazy = r.outcome != nil && r.co.window.busy.Load()
			r.co.finish(w, answered)
		}
	}
	if r.awaited.Add(-1) > 0 {
		return
	}
	var err error
	if failure := r.failure.Load(); failure != nil {
		err = *failure
	}
	r.then(err)
}
