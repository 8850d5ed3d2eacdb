package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// MaxLegs is how many different keys and spans a transaction may name.
const MaxLegs = txn.MaxLegs

const (
	// A node that is cut off from its peers still answers pings. So it has only firstTurn for
	// a transaction. Then another is given twice as long, in case it is the cluster that is slow.
	firstTurn     = 3 * time.Second
	mostDoublings = 8
	longestTurn   = firstTurn << mostDoublings
	// A node gives up this long before the caller does, to be able to say that nothing has changed.
	answerTime = 200 * time.Millisecond
)

// ErrRequestIDReused means that the request ID names a different transaction. It
// is also an ErrInvalid.
var ErrRequestIDReused = txn.ErrRequestIDReused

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
func (c *Client) GoTransact(ctx context.Context, txn *seampb.Txn, done func(*seampb.TxnResult, error)) {
	switch {
	case txn == nil:
		done(nil, invalid("the transaction is missing"))
	case !c.config.Coordinates:
		c.sendWhole(ctx, txn, done)
	case c.transacting.Add(1) > int64(c.config.MaxPending):
		c.transacting.Add(-1)
		done(nil, errTooManyPending)
	default:
		c.coordinatorFor(ctx).Run(txn, &txnCaller{c: c, ctx: ctx, began: c.mono(), done: done})
	}
}

// sendWhole has a node coordinate a transaction: the leader of its likely home, if that can be reached.
func (c *Client) sendWhole(ctx context.Context, t *seampb.Txn, done func(*seampb.TxnResult, error)) {
	if err := txn.CheckIfLarge(t); err != nil {
		done(nil, err)
		return
	}
	own := &seampb.Txn{
		Checks: t.Checks, Then: t.Then, Otherwise: t.Otherwise, RequestId: t.RequestId, Date: t.Date, Whole: t.Whole,
		Call: max(rand.Uint64(), 1),
	}
	home, written := c.homes.Of(own)
	if len(t.RequestId) == 0 && t.Date == 0 && written != nil {
		own.RequestId, own.Generated = generateID(written), true
	}
	k := c.newCall(ctx)
	if t.Asked != 0 {
		k.asked -= time.Duration(max(c.estimate()-t.Asked, 0))
	}
	k.req.Txn, k.target = &seampb.TxnRequest{Txn: own, Key: home}, target{leader: true}
	k.step = func(resp *seampb.Response, err error) { done(resp.GetResult(), err) }
	k.start()
}

// generateID names a transaction, so that it can be sent again if its node dies. The ID lies
// beside a key that it writes, where it needs no other range, and the same certificate will do.
func generateID(key []byte) []byte {
	const mostOfKey = 239 // which makes the longest ID
	id := append(bytes.Clone(key[:min(len(key), mostOfKey)]), 0)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(id, rand.Uint64()), rand.Uint64())
}

// prepareTxn runs under mu, before each attempt. A transaction's times are fixed by the first that may have been applied.
func (k *call) prepareTxn() {
	left := k.deadline() - k.sent
	k.req.Txn.Timeout = int64(min(firstTurn<<k.overdue, left-min(left/10, answerTime)))
	if t := k.req.Txn.Txn; !k.retry.InDoubt() {
		if t.Asked = k.c.estimate(); t.Generated {
			t.Date = t.Asked
		} else {
			t.Asked -= int64(k.sent - k.asked)
		}
	}
}

// judgeTxn runs under mu, ahead of the usual judgment. It reports whether it has passed the call on to a timer.
func (k *call) judgeTxn(e *seampb.Error) bool {
	req, now := k.req.Txn, k.c.mono()
	pause, left := backoff(k.failures+1), k.deadline()-now
	timedOut := now-k.sent >= time.Duration(req.Timeout) && (e.Code == seampb.Error_UNAVAILABLE || e.Code == seampb.Error_UNKNOWN_OUTCOME)
	switch {
	case len(e.WaitsFor) > 0:
		req.Key, k.route = e.WaitsFor, k.c.routes.Lookup(e.WaitsFor)
		return false
	case e.Code == seampb.Error_FORGOTTEN && !k.retry.InDoubt() && (req.Txn.Generated || !k.doubtedClock):
		k.doubtedClock = true // it may have been dated by a clock that this answer has corrected
	case !timedOut:
		return false
	case left <= answerTime: // another attempt would only be left in doubt
		k.retry.Failed(&k.req, e)
		pause = max(left, 0) + pastDeadline
	default:
		k.retry.Failed(&k.req, e)
		k.overdue, k.turn = min(k.overdue+1, mostDoublings), k.turn+1
	}
	k.failures++
	time.AfterFunc(pause, k.attempt)
	return true
}

// Settle returns at once. A transaction is finished by the node that coordinates it, so a program may exit as soon as it has its answer.
func (c *Client) Settle(context.Context) error { return nil }

// Holds lists what transactions hold in a span, as the leaders of its ranges see it. It
// gives at most 1,024 holds of each range.
func (c *Client) Holds(ctx context.Context, start, end []byte) (holds []*seampb.Hold, err error) {
	span, err := spanOf(start, end)
	for more := err == nil && !span.Empty(); more; {
		k := c.newCall(ctx)
		k.req.RangeOp, k.target = &seampb.RangeOp{Kind: seampb.RangeOp_HOLDS, Key: span.Start, Boundary: span.End}, target{leader: true}
		resp, err := k.wait()
		if err != nil {
			return nil, err
		}
		holds, span.Start, more = append(holds, resp.Holds...), resp.Resume, len(resp.Resume) > 0
	}
	return holds, err
}
