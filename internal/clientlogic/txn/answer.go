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
//
// A hold that is gone was either resolved by someone else, or undone by a recovery of its range or of its home's.
// Those ranges can tell which, but only if they are asked afterwards.

var (
	errLost       = errors.New("a recovery may have undone some of it")
	errNoDecision = errors.New("a store has rebooted, and the home no longer has the decision")
	errRebooted   = errors.New("a store has rebooted")
)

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
	a.resolve(commit, outcome, a.heard, func(resolved bool, err error) {
		closeIf(resolved) // or else the leaders will finish it
		a.answerWith(result)(err)
	})
}

// resolve has the held legs apply and confirm a decision that the home gave after some stores were heard of. If one of
// those has rebooted, the decision may be of a history that a restore has ended, so the home must give it again.
func (a *attempt) resolve(commit *seampb.Write, outcome *seampb.Outcome, heard Heard, then func(resolved bool, err error)) {
	via := passing{a.caller, heard}
	r := &round{co: a.co, id: a.id, kind: seampb.TxnCommand_RESOLVE, outcome: outcome, caller: via}
	r.start(commit.Txn.Held, func(err error) {
		switch unsure := r.unsure.Load(); {
		case err == nil && r.rebooted.Load():
			a.askAgain(commit, outcome, then)
		case err == nil && unsure:
			a.await(outcome, a.legs, via, func(err error) {
				if err == errRebooted {
					a.askAgain(commit, outcome, then)
				} else {
					then(true, err)
				}
			})
		default:
			then(err == nil, err)
		}
	})
}

// askAgain resolves once more, if the home still has the decision.
func (a *attempt) askAgain(commit *seampb.Write, outcome *seampb.Outcome, then func(resolved bool, err error)) {
	heard := heardBy(a.co.cluster)
	a.askedAgain = true
	// A Commit that names no incarnation is only a question. It has no legs, which the home might refuse or keep waiting.
	question := a.step(seampb.TxnCommand_COMMIT, a.home)
	question.Txn.Held, question.Txn.Generation = commit.Txn.Held, a.generation
	a.caller.Pass(question, nil, func(resp *seampb.Response, err error) {
		if err == nil && resp.Txn.GetOutcome().GetTimestamp() == outcome.Timestamp {
			a.resolve(commit, outcome, heard, then)
		} else {
			then(false, cmp.Or(err, errNoDecision))
		}
	})
}

// replayed takes the decision of an earlier call, whose legs may not all be resolved yet. Any of them may have been its home.
func (a *attempt) replayed(outcome *seampb.Outcome) {
	result, via := a.resultOf(outcome, outcome.Call == 0 || outcome.Call != a.txn.Call), passing{a.caller, a.heard}
	written := slices.DeleteFunc(slices.Clone(a.legs), func(l *seampb.Leg) bool { return len(l.Writes) == 0 })
	answer := func(err error) {
		if err == errRebooted { // a restore may have taken the record, and the next attempt will see
			a.again()
		} else {
			a.answerWith(result)(err)
		}
	}
	confirm := func(err error) {
		if err != nil {
			answer(err)
		} else {
			a.await(outcome, a.legs, via, answer)
		}
	}
	switch {
	case len(written) == 0:
		a.done(result, nil)
	case outcome.Declined() != nil: // which a recovery may have put in the place of a commit
		confirm(nil)
	default:
		a.await(outcome, written, via, confirm)
	}
}

// await gives then nil once a decision holds none of some legs, unless a recovery may have undone any.
func (a *attempt) await(decided *seampb.Outcome, legs []*seampb.Leg, via Sender, then func(error)) {
	places := make([]*seampb.Leg, len(legs))
	for i, l := range legs {
		places[i] = &seampb.Leg{Key: l.Key, End: l.End, Index: l.Index}
	}
	which := &seampb.Outcome{Timestamp: decided.Timestamp, Generation: decided.Generation, Nonce: decided.Nonce}
	r := &round{co: a.co, id: a.id, kind: seampb.TxnCommand_AWAIT, outcome: which, caller: via}
	r.start(places, func(err error) {
		if r.lost.Load() {
			err = errLost
		} else if err == nil && r.rebooted.Load() {
			err = errRebooted
		}
		then(err)
	})
}

// answerWith returns a function that gives the caller a result, unless it is given an error.
func (a *attempt) answerWith(result *seampb.TxnResult) func(error) {
	return func(err error) {
		if err != nil { // which is not wrapped, since its kind would say that nothing has changed
			a.done(nil, fmt.Errorf("%w: it was decided, but not every range has confirmed its part: %v", ErrUnknownOutcome, err))
		} else {
			a.done(result, nil)
		}
	}
}
