package txn

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// Until a hold is resolved, only the home knows that its write has committed, and the write would be
// lost with the home's majority. So a caller is answered only once each write is in its own range (R30).

var errNoDecision = errors.New("a store has rebooted, and the home no longer has the decision")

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
			co.close(a.id, a.home, a.homeRange, a.heard, commit.Replay || a.askedAgain)
		}
	}
	if !slices.ContainsFunc(a.held, (*seampb.Leg).LeavesMark) {
		co.resolve(a.id, held, outcome, closeIf)
		a.done(result, nil)
		return
	}
	a.resolve(commit, outcome, a.heard, func(err error) {
		closeIf(err == nil) // or else the leaders will finish it
		a.answer(result, err)
	})
}

// resolve has the held legs apply a decision that the home gave after some stores were heard of. If one of
// those has rebooted, the decision may be of a history that a restore has ended, so the home must give it again.
func (a *attempt) resolve(commit *seampb.Write, outcome *seampb.Outcome, heard Heard, then func(error)) {
	via := passing{a.caller, heard}
	r := &round{co: a.co, id: a.id, kind: seampb.TxnCommand_RESOLVE, outcome: outcome, caller: via}
	r.start(commit.Txn.Held, func(err error) {
		if err == nil && r.rebooted.Load() {
			a.askAgain(commit, outcome, then)
		} else {
			then(err)
		}
	})
}

// askAgain resolves once more, if the home still has the decision.
func (a *attempt) askAgain(commit *seampb.Write, outcome *seampb.Outcome, then func(error)) {
	heard := heardBy(a.co.cluster)
	a.askedAgain = true
	// A Commit that names no incarnation is only a question. It has no legs, which the home might refuse or keep waiting.
	question := a.step(seampb.TxnCommand_COMMIT, a.home)
	question.Txn.Held = commit.Txn.Held
	a.caller.Pass(question, nil, func(resp *seampb.Response, err error) {
		if err == nil && resp.Txn.GetOutcome().GetTimestamp() == outcome.Timestamp {
			a.resolve(commit, outcome, heard, then)
		} else {
			then(cmp.Or(err, errNoDecision))
		}
	})
}

// replayed takes the decision of an earlier call, whose writes may not all be resolved yet.
func (a *attempt) replayed(outcome *seampb.Outcome) {
	result := a.resultOf(outcome, outcome.Call == 0 || outcome.Call != a.txn.Call)
	var written []*seampb.Leg
	for _, l := range a.legs {
		if len(l.Writes) > 0 && result.Decline == nil {
			written = append(written, &seampb.Leg{Key: l.Key, End: l.End, Index: l.Index})
		}
	}
	which := &seampb.Outcome{Timestamp: outcome.Timestamp, Nonce: outcome.Nonce}
	r := &round{co: a.co, id: a.id, kind: seampb.TxnCommand_AWAIT, outcome: which, caller: passing{a.caller, a.heard}}
	r.start(written, func(err error) {
		if err == nil && r.rebooted.Load() { // a restore may have taken the record, and the next attempt will see
			a.again()
		} else {
			a.answer(result, err)
		}
	})
}

// answer gives the caller a result, unless its writes could not all be confirmed.
func (a *attempt) answer(result *seampb.TxnResult, err error) {
	if err != nil { // which is not wrapped, since its kind would say that nothing has changed
		a.done(nil, fmt.Errorf("%w: %v", ErrUnconfirmed, err))
	} else {
		a.done(result, nil)
	}
}
