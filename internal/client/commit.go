package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"

	"github.com/seamkv/seam/api/seampb"
)

// Why an add can fail, besides [ErrBelowFloor] and [ErrAboveCeiling]. Each is also an ErrInvalid.
var (
	// ErrOverflow means that the total would not fit in 64 bits, or in 128 after [Txn.AddWide].
	ErrOverflow = fmt.Errorf("%w: the total would overflow", ErrInvalid)
	// ErrNotCounter means that the key holds something other than a decimal number that fits.
	ErrNotCounter = fmt.Errorf("%w: the value is not a counter", ErrInvalid)
)

// ErrAbsent means that an add with [MustExist] found no value. It is also an ErrConditionFailed.
var ErrAbsent = fmt.Errorf("%w: the key does not exist", ErrConditionFailed)

// ErrExists means that the key of a [Txn.PutLine] has a value. It is also an ErrConditionFailed.
var ErrExists = fmt.Errorf("%w: the computed key exists", ErrConditionFailed)

var (
	// ErrReadsTooLarge means that a transaction with a [RequestID] or [Txn.LimitReads], or one over HTTP or gRPC, would read more than can be
	// kept for its repeats: 2 MiB, counting both branches and 256 bytes for each key. It is also an ErrInvalid.
	// It changes no key. With a request ID it is a decline, which every repeat gets, and comes in a [LegError] of the first leg that reads.
	ErrReadsTooLarge = fmt.Errorf("%w: the transaction reads too much to be kept with its request ID", ErrInvalid)
	// ErrReadsLost means that a transaction with no request ID was decided, but that the spans or large values
	// which it read could not be fetched. The message says when, and which branch ran. It is also an
	// ErrUnknownOutcome, since any other error would say that nothing has changed.
	ErrReadsLost = fmt.Errorf("%w in part: what the transaction read could not be fetched", ErrUnknownOutcome)
)

// A LegError names the leg for which a transaction did not happen. It is an answer, not
// a failure to get one: a repeat under the same [RequestID] gets it again.
type LegError struct {
	// Leg is the leg's number, and Key its key or the start of its span. A condition on the commit time has none.
	Leg int
	Key []byte
	// Err is ErrConditionFailed, ErrBelowFloor, ErrAboveCeiling, ErrAbsent, ErrExists, ErrAppendOnly, ErrOverflow, ErrNotCounter or ErrReadsTooLarge.
	// Only after the first have the legs of [Txn.Else] happened.
	Err error
	// Total is the counter as the leg found it, with ErrBelowFloor, ErrAboveCeiling and ErrOverflow.
	Total int64
	// WideTotal takes its place after [Txn.AddWide].
	WideTotal *big.Int
}

func (e *LegError) Error() string {
	if len(e.Key) == 0 {
		return fmt.Sprintf("leg %d, on the commit time: %v", e.Leg, e.Err)
	}
	return fmt.Sprintf("leg %d, on key %q: %v", e.Leg, e.Key, e.Err)
}

func (e *LegError) Unwrap() error { return e.Err }

// TxnResult is the answer to a transaction. It is also filled in when the error is a [LegError].
type TxnResult struct {
	// Timestamp is that of all its writes.
	Timestamp int64
	// Replayed means that an earlier call with the same [RequestID] got this answer, and
	// that this one did nothing.
	Replayed bool
	// Legs has an entry for each leg, which is empty for a condition and for a leg that did not run.
	Legs []LegResult
}

// LegResult is what one leg of a transaction found.
type LegResult struct {
	// Item is what the key held before the transaction, if Found. A write returns the
	// value only [WithPrevious], and an add returns nothing unless [WithTotal].
	// After a [Txn.PutLine] it has only the key that was computed.
	Item
	Found bool
	// Total is the counter after an add that was made WithTotal.
	Total int64
	// WideTotal takes its place after [Txn.AddWide].
	WideTotal *big.Int
	// Items is what a scan found, or what a span held that was deleted [WithPrevious].
	Items []Item
}

// Commit runs a transaction, which is strictly serializable with all others, with writes and
// with current reads. It waits for those that it conflicts with. A node coordinates it. If that
// one dies, the client sends it to another, and it still applies once.
//
// The one option is a [RequestID] or a [DatedRequestID]. A transaction's ID names it in the
// whole cluster, and costs least if it is spelled like a key that the transaction writes,
// such as its journal entry's. Used for a different transaction, it is [ErrRequestIDReused].
func (c *Client) Commit(ctx context.Context, txn *Txn, options ...WriteOption) (result TxnResult, err error) {
	done := make(chan struct{})
	c.GoCommit(ctx, txn, func(r TxnResult, e error) {
		result, err = r, e
		close(done)
	}, options...)
	<-done
	return result, err
}

// GoCommit is to [Client.Commit] what [Client.Go] is to [Client.Do].
func (c *Client) GoCommit(ctx context.Context, txn *Txn, done func(TxnResult, error), options ...WriteOption) {
	o := mergeWriteOptions(options)
	if err := cmp.Or(txn.err, o.check(aCommit), txn.checkBalance()); err != nil {
		done(TxnResult{}, err)
		return
	}
	request := &seampb.Txn{Checks: txn.checks, RequestId: []byte(o.requestID), Date: o.date, Whole: txn.whole, Counted: txn.counted, Archival: txn.archival}
	request.Then, _ = txn.branch(true)
	request.Otherwise, _ = txn.branch(false)
	c.GoTransact(ctx, request, func(answer *seampb.TxnResult, err error) {
		if err != nil {
			done(TxnResult{}, err)
			return
		}
		result, unread, failure := txn.resultOf(answer)
		if failure == ErrReadsTooLarge && o.requestID != "" {
			failure = txn.declineForReads()
		}
		if len(unread) == 0 {
			done(result, failure)
			return
		}
		go func() {
			if err := c.fetch(ctx, &result, unread); err != nil {
				// Nothing else is wrapped. The cause would say that nothing has changed, and a LegError that the result is whole.
				failure = fmt.Errorf("%w, though it was decided at %d (its conditions held: %v): %v", ErrReadsLost, result.Timestamp, failure == nil, err)
			}
			done(result, failure)
		}()
	})
}

var declines = map[seampb.Decline_Reason]error{
	seampb.Decline_BELOW_FLOOR:   ErrBelowFloor,
	seampb.Decline_ABOVE_CEILING: ErrAboveCeiling,
	seampb.Decline_EXISTS:        ErrExists,
	seampb.Decline_APPEND_ONLY:   ErrAppendOnly,
	seampb.Decline_ABSENT:        ErrAbsent,
	seampb.Decline_OVERFLOW:      ErrOverflow,
	seampb.Decline_NOT_A_COUNTER: ErrNotCounter,
}

// An unreadLeg wants a span, or a value that was too large to come with the answer.
type unreadLeg struct {
	leg  int
	step *seampb.Step
}

func (t *Txn) resultOf(answer *seampb.TxnResult) (r TxnResult, unread []unreadLeg, failure error) {
	r = TxnResult{Timestamp: answer.Timestamp, Replayed: answer.Replayed, Legs: make([]LegResult, t.legs)}
	steps, legs := t.branch(answer.Branch.GetSucceeded())
	if d := answer.Decline; d.GetReason() == seampb.Decline_READS_TOO_LARGE {
		return r, nil, ErrReadsTooLarge
	} else if d != nil {
		return r, nil, &LegError{Leg: legs[d.Step], Key: d.Key, Err: declines[d.Reason], Total: d.Counter, WideTotal: wideOf(d.WideCounter)}
	}
	if failed := answer.Branch.FailedCheck; !answer.Branch.Succeeded {
		failure = &LegError{Leg: t.checkLegs[failed], Key: t.checks[failed].Key, Err: ErrConditionFailed}
	}
	for i, got := range answer.Branch.Steps {
		leg, step := &r.Legs[legs[i]], steps[i]
		if leg.Total, leg.WideTotal, leg.Found = got.Total, wideOf(got.WideTotal), got.Before != nil; leg.Found {
			leg.Item = itemOf(step.Key, got.Before)
		} else {
			leg.Key = got.Key
		}
		if leg.Items = itemsOf(got.Items); got.ValueOmitted {
			unread = append(unread, unreadLeg{legs[i], step})
		}
	}
	return r, unread, failure
}

// wideOf returns nil for no number.
func wideOf(text string) (n *big.Int) {
	if text != "" {
		n, _ = new(big.Int).SetString(text, 10)
	}
	return n
}

// declineForReads names the first leg that reads, since it is all of them together that are too large.
func (t *Txn) declineForReads() error {
	for i, s := range t.steps {
		if s.Kind == seampb.Step_READ || s.Kind == seampb.Step_TOUCH || s.WantValue {
			return &LegError{Leg: t.stepLegs[i], Key: s.Key, Err: ErrReadsTooLarge}
		}
	}
	return ErrReadsTooLarge
}

// fetch completes a result from the history. No other write to the transaction's keys has
// its timestamp, so the state just before that is what it found.
func (c *Client) fetch(ctx context.Context, r *TxnResult, unread []unreadLeg) error {
	before := AtConfirmed(r.Timestamp - 1)
	for _, u := range unread {
		if u.step.End != nil {
			page, err := c.Scan(ctx, u.step.Key, u.step.End, before)
			if r.Legs[u.leg].Items = page.Items; err != nil {
				return err
			}
			continue
		}
		got, err := c.Get(ctx, u.step.Key, before)
		if r.Legs[u.leg].Value = got.Value; err != nil {
			return err
		}
	}
	return nil
}
