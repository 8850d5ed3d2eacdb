package txn

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const maxPause = 50 * time.Millisecond

var errLate = fmt.Errorf("%w: the transaction is older than the range's memory of request IDs", ErrForgotten)

// A transaction makes one attempt at a time. It begins another only when the last can never
// commit (R25), so at most one does.
type transaction struct {
	plan
	co     *Coordinator
	caller *watched

	// asked is when its caller asked for it.
	asked time.Duration
	// behindCaller is set if the coordinator's clock had not reached that time when it was given the transaction.
	behindCaller bool
	standing
	// goodBirth is a range's word on when to be born, if its time has run ahead.
	goodBirth int64
	// doubtedClock is set once it has been called too old, which a slow clock would explain the first time.
	doubtedClock bool
	pauses       int
	// tight is the leg, if any, that a range has asked to be the home.
	tight *seampb.Leg
	// It was let in by the window in a period, and at a time.
	period  int
	started time.Duration
	// It has a place among those that are open, and may count against the window.
	place  int
	counts bool
}

type attempt struct {
	*transaction
	id
	began time.Duration
	// heard is from before the first Prepare.
	heard Heard
	// These are as the transaction had them when the attempt began.
	since      int64
	stoodAside bool
	patience   time.Duration
	home       []byte
	insists    bool
	homeRange  uint64
	// own are the legs in the home's range, and held the rest.
	own, held []*seampb.Leg
	// askedAgain is set once its Commit has been sent again, after the decision.
	askedAgain bool

	mu sync.Mutex
	// awaited counts the Prepares that have not been answered, and voted has those that have.
	awaited int
	voted   [][]*seampb.Leg
	votes   seampb.Outcome
	// over is set if it has ended without a Commit.
	over bool
}

func (t *transaction) attempt() {
	cluster := t.co.cluster
	if err := t.caller.Expired(); err != nil {
		t.done(nil, err)
		return
	}
	a := &attempt{transaction: t, began: cluster.Mono()}
	if !a.chooseHome() {
		t.again()
		return
	}
	a.id = id{nonce: max(cluster.Random(), 1), born: max(cluster.Now(), t.goodBirth)}
	a.heard = heardBy(cluster)
	if t.since == 0 {
		t.since = a.born
	}
	a.since, a.stoodAside, a.patience, a.awaited = t.since, t.stoodAside, max(t.patience, t.co.pace.patience()), 1
	a.prepare(a.held)
	a.answered(nil)
}

func (t *transaction) done(result *seampb.TxnResult, err error) {
	t.co.standings.ended(t.txn.RequestId, t.standing, err == nil)
	t.co.leave(t, err == nil)
	t.caller.Done(result, err)
}

func (t *transaction) again() {
	most := min(time.Millisecond<<min(t.pauses, 10), maxPause)
	t.pauses++
	t.co.cluster.After(time.Duration(t.co.cluster.Random()%uint64(most)), t.attempt)
}

// chooseHome makes the hottest key the home, since a home is never held. It returns false
// if the routes are not known yet.
func (a *attempt) chooseHome() bool {
	var bounds keys.Span
	best := -1
	for _, l := range a.legs {
		r := a.co.cluster.Range(l.Key)
		if r == nil {
			return false
		}
		score := a.co.heat.score(l)
		if l == a.tight {
			score, a.insists = math.MaxInt, true
		}
		if score > best {
			best, bounds, a.home, a.homeRange = score, r.Span(), l.Key, r.Id
		}
	}
	sorted := make([]*seampb.Leg, 0, len(a.legs))
	for _, own := range [...]bool{true, false} {
		a.own = sorted
		for _, l := range a.legs {
			if l.Within(bounds) == own {
				sorted = append(sorted, l)
			}
		}
	}
	a.held = sorted[len(a.own):]
	return true
}

func (a *attempt) prepare(legs []*seampb.Leg) {
	for len(legs) > 0 {
		var part []*seampb.Leg
		part, legs = a.co.firstRange(legs)
		w := a.step(seampb.TxnCommand_PREPARE, part[0].Key)
		w.Txn.Legs, w.Txn.Home, w.Txn.Since, w.Txn.Insists = part, a.home, a.since, a.insists
		w.Txn.StoodAside = a.stoodAside
		a.explainName(w.Txn)
		if a.patience > usualPatience {
			w.Txn.Patience = int64(a.patience)
		}
		a.mu.Lock()
		a.awaited++
		a.mu.Unlock()
		a.caller.Send(w, func(resp *seampb.Response, err error) { a.takeVote(part, resp, err) })
	}
}

// explainName adds what goes with the request ID: little, unless a step has that among its legs (R32).
func (a *attempt) explainName(step *seampb.TxnCommand) {
	step.Fingerprint = a.fingerprint
	if len(step.Held) > 0 && !a.txn.Generated {
		step.HeldId = uint32(1 + slices.IndexFunc(a.held, func(l *seampb.Leg) bool { return l.Name != nil }))
	}
	if slices.ContainsFunc(step.Legs, func(l *seampb.Leg) bool { return l.Name != nil }) {
		step.Asked = a.timeOfCall()
	}
}

// timeOfCall dates the attempt's birth back by the age of the call. A clock that is behind
// the caller's cannot tell that age, so the caller's own time then stands.
func (a *attempt) timeOfCall() int64 {
	at := a.born - int64(a.began-a.asked)
	if a.behindCaller {
		return min(at, a.txn.Asked)
	}
	return at
}

func (a *attempt) takeVote(part []*seampb.Leg, resp *seampb.Response, err error) {
	voted := err == nil && resp.Txn.GetStatus() == seampb.TxnReply_DONE
	a.mu.Lock()
	wasOver, abandoned := a.over, [][]*seampb.Leg(nil)
	if voted || err != nil {
		a.voted = append(a.voted, part)
	}
	if a.over = a.over || !voted; a.over {
		abandoned, a.voted = a.voted, nil
	}
	a.mu.Unlock()

	// Only this attempt can send its Commit, so until it has, it may abort by itself.
	for _, legs := range abandoned {
		a.co.abort(a.id, legs)
	}
	switch {
	case wasOver:
	case err != nil:
		a.done(nil, err)
	case !voted:
		a.refused(resp)
	default:
		a.prepare(beyond(part, resp.Resume))
		a.answered(resp.Txn.Outcome)
	}
}

// answered counts a vote, and sends the Commit if it was the last.
func (a *attempt) answered(vote *seampb.Outcome) {
	a.mu.Lock()
	a.votes.Merge(vote)
	a.awaited--
	complete := a.awaited == 0 // a Prepare that failed is awaited for ever
	a.mu.Unlock()
	if !complete {
		return
	}
	for _, l := range a.held {
		a.votes.JudgeIfEmpty(l)
	}
	if a.empty != nil {
		a.votes.JudgeIfEmpty(a.empty)
	}
	a.votes.Obstacles, a.votes.Call = append(a.votes.Obstacles, a.failures...), a.txn.Call
	if a.size+a.votes.Seen() > maxCommitBytes { // only the home may refuse it, since it may be a repeat
		a.votes.Sightings, a.votes.SawTooMuch = nil, true
	}
	w := a.step(seampb.TxnCommand_COMMIT, a.home)
	w.Txn.Legs, w.Txn.Held, w.Txn.Outcome, w.Txn.Since = a.own, bare(a.held), &a.votes, a.since
	w.Txn.StoodAside = a.stoodAside
	w.Txn.Unrepeated = true
	a.explainName(w.Txn)
	decided := func(resp *seampb.Response, err error) { a.takeDecision(w, resp, err) }
	if len(a.held) == 0 {
		a.caller.Send(w, decided)
	} else {
		w.Txn.Closed = a.co.closer.take(a.homeRange, a.heard)
		a.caller.Pass(w, a.heard, decided)
	}
}

func (a *attempt) takeDecision(commit *seampb.Write, resp *seampb.Response, err error) {
	co, held := a.co, commit.Txn.Held
	switch {
	case errors.Is(err, ErrUnknownOutcome): // only the home can say, and the leaders will ask it
		a.tookTooLong() // for all that a repeat will know
		a.done(nil, err)
	case err != nil:
		co.abort(a.id, held)
		a.done(nil, err)
	case resp.Txn.GetStatus() != seampb.TxnReply_DONE:
		co.abort(a.id, held)
		a.refused(resp)
	default:
		a.committed(commit, resp.Txn.Outcome)
	}
}

// forLegs returns what the held legs need of an outcome, in memory that the caller is not given.
// Only the record of a request ID has a use for what the legs saw.
func (a *attempt) forLegs(o *seampb.Outcome) *seampb.Outcome {
	if len(a.txn.RequestId) > 0 && len(o.Sightings) > 0 {
		return o.CloneVT()
	}
	return &seampb.Outcome{Timestamp: o.Timestamp, Failed: o.Failed, Obstacles: o.Obstacles, SawTooMuch: o.SawTooMuch, Nonce: o.Nonce, Call: o.Call}
}

// refused takes a range's word that the attempt will never commit.
func (a *attempt) refused(resp *seampb.Response) {
	switch resp.Txn.GetStatus() {
	case seampb.TxnReply_REPLAY:
		a.replayed(resp.Txn.Outcome)
		return
	case seampb.TxnReply_REUSED:
		a.done(nil, ErrRequestIDReused)
		return
	case seampb.TxnReply_FORGOTTEN:
		a.done(nil, fmt.Errorf("%w: %s", ErrForgotten, seampb.WhyForgotten))
		return
	case seampb.TxnReply_LATE:
		if a.doubtedClock {
			a.done(nil, errLate)
			return
		}
		a.goodBirth, a.doubtedClock = resp.Timestamp, true
	case seampb.TxnReply_NAMES_FULL:
		a.done(nil, fmt.Errorf("%w: %s", ErrRefused, seampb.WhyNamesFull))
		return
	case seampb.TxnReply_TIGHT:
		for _, l := range a.legs {
			if l.Index == resp.Txn.Leg {
				a.tight = l
			}
		}
	case seampb.TxnReply_BAD_BIRTH:
		a.goodBirth, a.transaction.since = resp.Timestamp, 0
	case seampb.TxnReply_STAND_ASIDE:
		a.co.abort(a.id, a.held) // or its Prepares that still wait would each waste a turn
		a.transaction.since, a.transaction.stoodAside = a.since+resp.Txn.Delay, true
	case seampb.TxnReply_BARRED:
		a.co.window.noteBar()
		a.tookTooLong()
	}
	a.again()
}

// tookTooLong has the next attempt ask for more patience.
func (a *attempt) tookTooLong() {
	a.bars++
	a.transaction.patience = patienceAfter(a.bars, a.co.cluster.Mono()-a.began, a.patience)
}
