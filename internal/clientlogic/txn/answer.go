package txn

import (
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

var errLost = errors.New("a recovery may have undone some of it")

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
	if !slices.ContainsFunc(a.held, (*seampb.Leg).LeavesMark) {
		co.resolve(a.id, held, outcome, closeIf)
		a.done(result, nil)
		return
	}
	r := &round{co: co, id: a.id, kind: seampb.TxnCommand_RESOLVE, outcome: outcome, caller: a.caller}
	r.start(held, func(err error) {
		closeIf(err == nil) // or else the leaders will finish it
		if err == nil && r.unsure.Load() {
			a.await(outcome, a.legs, a.answerWith(result))
		} else {
			a.answerWith(result)(err)
		}
	})
}

// replayed takes the decision of an earlier call, whose legs may not all be resolved yet. Any of them may have been its home.
func (a *attempt) replayed(outcome *seampb.Outcome) {
	result := a.resultOf(outcome, true)
	written := slices.DeleteFunc(slices.Clone(a.legs), func(l *seampb.Leg) bool { return len(l.Writes) == 0 })
	confirm := func(err error) {
		if err != nil {
			a.answerWith(result)(err)
		} else {
			a.await(outcome, a.legs, a.answerWith(result))
		}
	}
	switch {
	case len(written) == 0:
		a.done(result, nil)
	case outcome.Declined() != nil: // which a recovery may have put in the place of a commit
		confirm(nil)
	default:
		a.await(outcome, written, confirm)
	}
}

// await gives then nil once a decision holds none of some legs, unless a recovery may have undone any.
func (a *attempt) await(decided *seampb.Outcome, legs []*seampb.Leg, then func(error)) {
	places := make([]*seampb.Leg, len(legs))
	for i, l := range legs {
		places[i] = &seampb.Leg{Key: l.Key, End: l.End, Index: l.Index}
	}
	which := &seampb.Outcome{Timestamp: decided.Timestamp, Generation: decided.Generation, Nonce: decided.Nonce}
	r := &round{co: a.co, id: a.id, kind: seampb.TxnCommand_AWAIT, outcome: which, caller: a.caller}
	r.start(places, func(err error) {
		if r.lost.Load() {
			err = errLost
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
