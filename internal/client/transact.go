package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/plan"
)

// MaxKeys is how many different keys a transaction may name.
const MaxKeys = plan.MaxKeys

// MaxLegs is how many different keys and spans it may name, if any is a span.
const MaxLegs = plan.MaxLegs

const (
	// A node has firstTurn for a transaction, and then twice as long each time, in case the cluster is slow.
	firstTurn     = 3 * time.Second
	mostDoublings = 8
	longestTurn   = firstTurn << mostDoublings
	// A node gives up this long before the caller does, to be able to say that nothing has changed.
	answerTime = 200 * time.Millisecond
)

// ErrRequestIDReused means that the request ID names a different request. It
// is also an ErrInvalid.
var ErrRequestIDReused = plan.ErrRequestIDReused

// Transact runs a transaction and waits for its result. A failed check or a
// decline is a result, not an error.
func (c *Client) Transact(ctx context.Context, txn *seampb.Txn) (result *seampb.TxnResult, err error) {
	done := make(chan struct{})
	c.GoTransact(ctx, txn, func(r *seampb.TxnResult, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// GoTransact is to [Client.Transact] what [Client.Go] is to [Client.Do].
func (c *Client) GoTransact(ctx context.Context, t *seampb.Txn, done func(*seampb.TxnResult, error)) {
	c.transact(ctx, t, c.clock.mono(), done)
}

// transact sends a transaction for which its caller asked at some time. Those of concurrent callers share packets, and their coordinator's batches.
func (c *Client) transact(ctx context.Context, t *seampb.Txn, asked time.Duration, done func(*seampb.TxnResult, error)) {
	if t == nil {
		done(nil, invalid("the transaction is missing"))
		return
	} else if err := cmp.Or(checkDate(t.Date), plan.CheckIfLarge(t)); err != nil {
		done(nil, err)
		return
	}
	both := &struct {
		seampb.TxnRequest
		own seampb.Txn
	}{}
	own := &both.own
	own.Checks, own.Then, own.Otherwise, own.RequestId, own.Date, own.Whole = t.Checks, t.Then, t.Otherwise, t.RequestId, t.Date, t.Whole
	own.Ordered, own.Archival, own.Counted = t.Ordered, t.Archival, t.Counted
	if t.NeedsVersionFour() && !slices.ContainsFunc(t.Checks, (*seampb.Check).IsOfTime) {
		own.Checks = append(slices.Clip(t.Checks), seampb.AnyTime)
	}
	if both.Txn, own.Call = own, max(rand.Uint64(), 1); len(t.RequestId) == 0 && t.Date == 0 {
		own.RequestId = generateID(t)
		own.Generated = own.RequestId != nil
	}
	k := c.newCall(ctx)
	if k.req.Txn, k.asked = &both.TxnRequest, asked; t.Asked != 0 {
		k.asked -= time.Duration(max(c.clock.estimate()-t.Asked, 0))
	}
	k.step = func(resp *seampb.Response, err error) { done(resp.GetResult(), err) }
	k.start()
}

// generateID names a transaction that writes, so that it can be sent again if its node dies. The ID lies
// beside the first key that it writes, where it needs no other range, and the same certificate will do.
func generateID(t *seampb.Txn) []byte {
	const mostOfKey = 239 // which makes the longest ID
	for part := range t.Parts {
		if part.Writes {
			key := part.Key[:min(len(part.Key), mostOfKey)]
			id := append(append(make([]byte, 0, len(key)+17), key...), 0)
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(id, rand.Uint64()), rand.Uint64())
		}
	}
	return nil
}

var errNoCoordinator = &seampb.Error{}

// pickCoordinator is pick for a transaction. One that a node has left unanswered goes to the next.
func (k *call) pickCoordinator() (*node, *seampb.Error) {
	if k.coordinator, k.req.Txn.Spread = k.besideRange(), false; k.coordinator != nil {
		return k.coordinator, nil
	} else if k.coordinator = k.c.candidates.choose(k.sent, k.turn); k.coordinator == nil {
		return nil, k.c.finder.stranded(errNoCoordinator)
	} else if n := k.spreadTo(); n != nil {
		k.coordinator, k.req.Txn.Spread = n, true
	}
	return k.coordinator, nil
}

// prepareTxn runs under mu, before each attempt. A transaction's dates are fixed by the first that may have been applied.
func (k *call) prepareTxn() {
	k.countAt(k.coordinator)
	req, left := k.req.Txn, k.deadline()-k.sent
	req.Here, req.Txn.Age = req.Spread || k.turn > 0 || k.scout || k.c.config.Local != nil, int64(k.sent-k.asked)
	if k.forwarded {
		return
	}
	req.SurveyTimeout = int64(left - min(left/10, answerTime))
	req.Timeout = min(int64(firstTurn<<k.overdue), req.SurveyTimeout)
	if t := req.Txn; !k.retry.InDoubt() && !k.redated {
		if t.Asked = max(k.c.clock.estimate()-t.Age, 1); t.Generated {
			t.Date = t.Asked + t.Age
		}
	}
}

// unknownToRelease03 is how a node of that release refuses a check of the commit time, such as seampb.AnyTime.
const unknownToRelease03 = "a check has no condition, or an unknown target or relation"

// judgeTxn is judge for a transaction.
func (k *call) judgeTxn(e *seampb.Error) (again bool, err error) {
	req, now := k.req.Txn, k.c.clock.mono()
	if e.Message == unknownToRelease03 {
		e = &seampb.Error{Code: seampb.Error_REFUSED, Message: seampb.WhyNotUpgraded}
	}
	if k.countAt(nil); e.Unfit {
		k.coordinator.unfitUntil.Store(int64(now + passOver))
		k.turn, k.scout = 0, false
	}
	switch t := req.Txn; {
	case k.forwarded && (!e.Unfit || e.Code != seampb.Error_UNAVAILABLE):
		return false, errPassedBack
	case e.Code != seampb.Error_FORGOTTEN || e.GoodBirth == 0:
	case t.Generated && !k.retry.InDoubt(), !t.Generated && !k.redated:
		// A slow clock may have dated it. The range's own time, less what has passed since the call, cannot be too late.
		if t.Asked, k.redated = max(t.Asked, e.GoodBirth-int64(now-k.asked)), true; t.Generated {
			t.Date = e.GoodBirth
		}
		return true, nil
	}
	if err := k.verdict(e); err != nil {
		return false, err
	}
	if len(e.Contended) > 0 && req.Spread {
		k.contended = true
		k.c.candidates.spreading.markContended(e.Contended, now)
		return true, nil
	}
	k.failures++
	pause, left := backoff(k.failures), k.deadline()-now
	timedOut := now-k.sent >= time.Duration(req.Timeout)
	if busy := e.Code == seampb.Error_OVERLOADED || timedOut && len(e.WaitsFor) == 0; !busy {
		k.noteHindered()
	}
	switch {
	case e == errNoCoordinator:
		k.c.candidates.await(k)
		return false, nil
	case e.Unfit && k.failures <= eagerReplicas:
		return true, nil
	case e.Code == seampb.Error_OVERLOADED:
		return false, k.pauseForOverload()
	case len(e.WaitsFor) > 0: // the backlog of an outage waits here, where it takes no room from other transactions
		if req.Key, k.route = e.WaitsFor, k.c.routes.Lookup(e.WaitsFor); k.route != nil {
			return k.awaitRange(now), nil
		}
		k.scout = false
		k.c.finder.searchSoon(e.WaitsFor)
	case timedOut && left <= answerTime: // another attempt would only be left in doubt
		pause = max(left, 0) + pastDeadline
	case timedOut:
		// A node that says in time that it could not finish is busy, and a second coordinator would only get in its way.
		if k.overdue = min(k.overdue+1, mostDoublings); now-k.sent > 2*time.Duration(req.Timeout) {
			k.turn++
		}
	}
	time.AfterFunc(pause, k.attempt)
	return false, nil
}

// errPassedBack ends a transaction that was forwarded, with the failure of its one attempt.
var errPassedBack = errors.New("the first sender must judge the failure")

// Locks lists what transactions have locked in a span, as the leaders of its ranges see it. It
// gives at most 1,024 locks of each range.
func (c *Client) Locks(ctx context.Context, start, end []byte) (locks []*seampb.Lock, err error) {
	ctx = sharingTimeout(ctx)
	span, err := spanOf(start, end)
	for more := err == nil && !span.Empty(); more; {
		k := c.newCall(ctx)
		k.req.RangeOp, k.target = &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS, Key: span.Start, Boundary: span.End}, target{leader: true}
		resp, err := k.wait()
		if err != nil {
			return nil, err
		}
		locks, span.Start, more = append(locks, resp.Locks...), resp.Resume, len(resp.Resume) > 0
	}
	return locks, err
}
