package txn

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// Until a hold is resolved, only the home knows that its write has committed, and the write would be
// lost with the home's majority. So a caller is answered only once each write is in its own range (R30).

// committed takes the attempt's own decision.
func (a *attempt) committed(commit *seampb.Write, outcome *seampb.Outcome) {
	co, held, result := a.co, commit.Txn.Held, a.resultOf(outcome, false)
	if len(held) == 0 {
		a.done(result, nil)
		return
	}
	co.pace.committed(co.cluster.Mono()-a.began, a.patience, a.bars)
	outcome = a.forLegs(outcome)
	closeIf := func(resolved bool) {
		if resolved {
			co.close(a.id, a.home, a.homeRange, commit.Replay)
		}
	}
	if !slices.ContainsFunc(a.held, leavesMark) {
		co.resolve(a.id, held, outcome, closeIf)
		a.done(result, nil)
		return
	}
	r := &round{co: co, id: a.id, kind: seampb.TxnCommand_RESOLVE, outcome: outcome, caller: a.caller}
	r.start(held, func(err error) {
		closeIf(err == nil) // or else the leaders will finish it
		a.answer(result, err)
	})
}

// replayed takes the decision of an earlier call, whose legs may not all be resolved yet.
func (a *attempt) replayed(outcome *seampb.Outcome) {
	var written []*seampb.Leg
	for _, l := range a.legs {
		if len(l.Writes) > 0 && outcome.Declined() == nil {
			written = append(written, &seampb.Leg{Key: l.Key, End: l.End, Index: l.Index})
		}
	}
	r := &round{co: a.co, id: a.id, kind: seampb.TxnCommand_AWAIT, outcome: &seampb.Outcome{Timestamp: outcome.Timestamp}, caller: a.caller}
	result := a.resultOf(outcome, true)
	r.start(written, func(err error) { a.answer(result, err) })
}

// leavesMark reports whether resolving a leg may store anything.
func leavesMark(l *seampb.Leg) bool { return len(l.Writes) > 0 || l.Name != nil }

func (a *attempt) answer(result *seampb.TxnResult, err error) {
	if err != nil { // which is not wrapped, since its kind would say that nothing has changed
		a.done(nil, fmt.Errorf("%w: it was decided at %d, but not every range has confirmed its part: %v", ErrUnknownOutcome, result.Timestamp, err))
	} else {
		a.done(result, nil)
	}
}
