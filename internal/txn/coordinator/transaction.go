package coordinator

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/plan"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Caller is whoever waits for a transaction.
type Caller interface {
	// Gone reports whether it has stopped waiting.
	Gone() bool
	// Done is called once. It may then ask for the transaction's Response, from any goroutine.
	Done(*Transaction)
}

// A Transaction is one call. Its exported fields are set before it is submitted.
type Transaction struct {
	Caller Caller
	// Share says whose it is. Each share with a queue gets an equal part of a batch.
	Share uint16
	// Admin has it served by a cluster that awaits "seam open".
	Admin bool
	// These are times of the cluster's Mono.
	Arrived, Deadline time.Duration
	// Each page that it reads of its spans puts the deadline off, up to SurveyDeadline. Another try would only read them again.
	SurveyDeadline time.Duration

	state
	plan  plan.Plan
	run   plan.Run
	guess guess
}

// state is all that is looked at before and after a transaction runs, in few cache lines.
type state struct {
	// weight is about what it adds to a batch.
	weight int
	// uses has an entry for each leg. That of a span has no slot.
	uses    []use
	fewUses [4]use
	// pieces lock its spans, less its keys. Among them are the slots of the keys that others of its party name there.
	pieces   []*slot
	spans    cover
	hasSpans bool
	// computes is set if it has computed keys. Their uses have slots only while those are guessed.
	computes bool
	// stores says what room it needs, and inSpans what it must be told of a key in its spans.
	stores, inSpans steps.Flags
	// sharing is steps.Queues or steps.Yields if it takes add locks, and both if it runs apart. short is set between a batch's two tries at it.
	sharing       steps.Flags
	yields, short bool
	misses        uint8
	waiting

	// owed counts the parts that must apply before it is answered.
	owed int
	// pause is the longest that any of their ranges has asked for.
	pause time.Duration
	// doubt is set once it may have changed something, in a Commit where its timestamp was ranAt.
	doubt bool
	ranAt int64
	// full is set once a disk has had no room for it. It goes on only to find whether it is a repeat.
	full bool

	trail trail

	done     bool
	outcome  *seampb.Outcome
	replayed bool
	err      *seampb.Error
}

// A use is a transaction's need of one key.
type use struct {
	slot  *slot
	hash  uint32
	wants steps.Flags
	// next links the uses that wait for the slot's part.
	next *use
	by   *Transaction
	// adding counts unless it wants sole.
	adding plan.Adding
}

// Plan takes the request, which must not change afterwards, or says why it is invalid. It may be called from any goroutine.
func (t *Transaction) Plan(request *seampb.Txn) error {
	p := &t.plan
	if err := p.Make(request); err != nil {
		return err
	}
	if t.computes = p.Computes(); p.Grows() {
		t.stores = steps.Grows
	}
	t.uses, t.weight = append(t.fewUses[:0], make([]use, len(p.Legs))...), p.Size+legBytes*len(p.Legs)
	for i := range p.Legs {
		l, u := &p.Legs[i], &t.uses[i]
		if u.by, u.wants = t, t.stores|sole; l.IsSpan() {
			if t.hasSpans, t.spans = true, t.spans.union(cover{extentOf(l)}); l.Writes {
				t.stores |= steps.Clears
			}
			if t.inSpans |= steps.WantsItem; l.NeedsValue() {
				t.inSpans |= steps.WantsValue
			}
			continue
		}
		u.hash = hashOf(l.Key)
		item, value := p.Needs(i)
		if item {
			u.wants |= steps.WantsItem
		}
		if value {
			u.wants |= steps.WantsValue
		}
		if i == p.Name && request.Generated {
			u.wants |= steps.WantsGenerated
		} else if i == p.Name {
			u.wants |= steps.WantsRecord
		}
	}
	return nil
}

// Legs counts the keys and spans that it names.
func (t *Transaction) Legs() int { return len(t.uses) }

// Request is what it was planned from.
func (t *Transaction) Request() *seampb.Txn { return t.plan.Txn }

// Outcome is what the transaction's last run decided. It counts only if its batch commits.
func (t *Transaction) Outcome() *seampb.Outcome { return &t.run.Outcome }

// Pause is how long the answer of a transaction that is done should be kept back, to slow its caller (R17).
func (t *Transaction) Pause() time.Duration { return t.pause }

// WasHeldBack reports whether it has waited behind the claim of a span.
func (t *Transaction) WasHeldBack() bool { return t.claimed }

// Failure is the error of a transaction that is done, or nil.
func (t *Transaction) Failure() *seampb.Error { return t.err }

// Response returns the answer of a transaction that is done.
func (t *Transaction) Response() *seampb.Response {
	if t.err != nil {
		return &seampb.Response{Error: t.err}
	}
	return &seampb.Response{Result: t.plan.Result(t.outcome, t.replayed), Timestamp: t.outcome.Timestamp}
}

func (t *Transaction) answer(outcome *seampb.Outcome, replayed bool) {
	if !t.done {
		t.done, t.outcome, t.replayed = true, outcome, replayed
		t.Caller.Done(t)
	}
}

var (
	errUnfit     = &seampb.Error{Message: "the node leads no range that has its majority, and so coordinates no transaction", Unfit: true}
	errOutranked = &seampb.Error{Message: "another node coordinates transactions on its keys", Unfit: true}
	errStopping  = &seampb.Error{Message: "the node is stopping", Unfit: true}
	errCrowded   = &seampb.Error{Code: seampb.Error_OVERLOADED, Message: "too many transactions are waiting"}
	errFull      = &seampb.Error{Code: seampb.Error_OVERLOADED, Message: "the disk is full, or the range has too much to do"}
	errNamesFull = &seampb.Error{Code: seampb.Error_REFUSED, Message: seampb.WhyNamesFull}
	errTooLarge  = &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: "the transaction's keys, values and reads are together too large"}
	errReused    = &seampb.Error{Code: seampb.Error_INVALID_ARGUMENT, Message: "the request ID was already used for a different transaction", Reused: true}
	errLostLeg   = &seampb.Error{Code: seampb.Error_FORGOTTEN, Message: "the transaction was decided before a salvage, which may have lost some of its writes (see seam doubt)"}
	errLostPart  = &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "it was decided, but a range has lost its part (see seam doubt)"}
	errOldPart   = &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "it was decided too long ago for a range to confirm its part"}
	errLost      = &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "its coordinator's session was ended"}
)

// fail ends the call with an error, and returns true. Any but an unknown outcome says that this call has changed nothing.
func (t *Transaction) fail(e *seampb.Error) bool {
	if t.done {
		return true
	}
	if t.done, t.err = true, e; t.doubt {
		t.err = &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: e.Message, Unfit: e.Unfit, Contended: e.Contended}
	}
	t.Caller.Done(t)
	return true
}

// expire fails a transaction that nobody waits for, and reports whether it is done.
func (t *Transaction) expire(now time.Duration) bool {
	if t.done || now < t.Deadline && !t.Caller.Gone() {
		return t.done
	}
	why := "a range has not answered"
	switch {
	case t.owed > 0:
		why = "it was decided, but not every range has confirmed its part"
	case t.refusal == steps.Busy:
		why = "another transaction has locked its keys"
	case t.refusal == steps.Fenced:
		why = "scans have kept its keys"
	}
	return t.fail(&seampb.Error{Message: "the node ran out of time: " + why})
}

// slots yields the locks that a transaction needs, once it has joined, and what it wants of each.
func (t *Transaction) slots(yield func(*slot, steps.Flags) bool) {
	for i := range t.uses {
		if u := &t.uses[i]; u.slot != nil && !yield(u.slot, u.wants) {
			return
		}
	}
	for _, p := range t.pieces {
		wants := t.stores | sole
		if !p.IsSpan() {
			wants |= t.inSpans
		}
		if !yield(p, wants) {
			return
		}
	}
}
