package eval

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
)

// An attempt at a transaction is decided by one entry in the log of its home range (R25).
//
//	other ranges                 coordinator              home range
//	hold the legs, and vote <--- Prepare
//	                             Commit, with the votes -> applies its own legs, and keeps the decision
//	apply them, and let go  <--- Resolve
//	                             (the caller is answered)
//	                             Close ------------------> forgets the decision
//
// Whoever tires of a hold sends Inquire to the home, which gives the decision or bars the
// attempt from ever committing, and then sends Resolve.

// transact applies a step of a transaction. It changes nothing if the step is blocked.
func (a *attempt) transact(out *seampb.Response) (blocked bool, err error) {
	var reply seampb.TxnReply
	switch a.w.Txn.Kind {
	case seampb.TxnCommand_PREPARE:
		blocked, err = a.prepare(&reply)
	case seampb.TxnCommand_COMMIT:
		blocked, err = a.commit(&reply, out)
	case seampb.TxnCommand_RESOLVE:
		err = a.resolve(a.w.Txn.Outcome)
	case seampb.TxnCommand_INQUIRE:
		err = a.inquire(&reply, out)
	case seampb.TxnCommand_AWAIT:
		blocked = Blocked(a.s.Holds.Holds(), a.w, false)
	}
	if !blocked {
		a.close()
	}
	if out != nil && !blocked {
		out.Timestamp, out.Resume = a.s.Closed, resumeAfter(a.bounds, keys.Span{})
		out.Txn = &seampb.TxnReply{Status: reply.Status, Outcome: reply.Outcome, Leg: reply.Leg}
	}
	return blocked, err
}

// tick gives the command a timestamp of its own, later than another.
func (a *attempt) tick(after int64) {
	a.s.Closed = seampb.CommitFrom(max(a.proposed.At, a.s.Closed+1, after+1))
}

func (a *attempt) table() *holds.Table {
	if a.s.Holds == nil {
		a.s.Holds = new(holds.Table)
	}
	return a.s.Holds
}

// prepare holds the legs, as far as the range has them, and votes (R26).
func (a *attempt) prepare(reply *seampb.TxnReply) (blocked bool, err error) {
	var few [4]ballot
	ballots := few[:0]
	for _, whole := range a.w.Txn.Legs {
		if l := whole.Clip(a.bounds); l != nil {
			ballots = append(ballots, ballot{leg: l})
		}
	}
	if blocked, err := a.poll(ballots, reply); blocked || err != nil || reply.Status != seampb.TxnReply_DONE {
		return blocked, err
	}
	a.tick(0)
	reply.Outcome.Timestamp = a.s.Closed
	for _, b := range ballots {
		if !b.held {
			a.table().Add(a.holdOn(b.leg, b.mode))
		}
	}
	return false, nil
}

// holdOn returns a hold that shares no memory with the command.
func (a *attempt) holdOn(l *seampb.Leg, mode seampb.Hold_Mode) holds.Hold {
	h, c := holds.New(l, a.w.Txn.Home), a.w.Txn
	h.Mode, h.Nonce, h.Born, h.Timestamp, h.Since, h.Patience = mode, a.w.Nonce, a.w.Born, a.s.Closed, c.Since, c.Patience
	h.At = a.proposed.Applied
	return h
}

// resolve drops the attempt's holds, and applies them if it has committed (R26).
// One that is forged counts as an abort. It cannot be refused, since a leader would send it again for ever.
func (a *attempt) resolve(outcome *seampb.Outcome) error {
	var few [4]holds.Hold
	taken := a.s.Holds.Take(holds.IDOf(a.w), few[:0])
	if outcome != nil && forged(appendLegs(make([]*seampb.Leg, 0, 4), taken, outcome.Timestamp), outcome) {
		outcome = nil
	}
	if len(taken) > 0 && outcome != nil {
		// Even a leg that only read must keep later writes from landing beneath the transaction.
		a.s.Closed = max(a.s.Closed+1, outcome.Timestamp)
	}
	return a.release(taken, outcome)
}

// appendLegs appends the legs of the holds that voted before a timestamp.
func appendLegs(legs []*seampb.Leg, held []holds.Hold, before int64) []*seampb.Leg {
	for _, h := range held {
		if h.Timestamp < before {
			legs = append(legs, h.Leg)
		}
	}
	return legs
}

// release takes holds that have left the table. The outcome is nil if their attempt has aborted.
func (a *attempt) release(taken []holds.Hold, outcome *seampb.Outcome) error {
	for _, h := range taken {
		// A later hold is from a copy of the Prepare, which came after the first was resolved.
		if outcome != nil && h.Timestamp < outcome.Timestamp {
			if err := a.applyLeg(h.Leg, h.Mode, outcome); err != nil {
				return err
			}
		}
		if h.Mode == seampb.Hold_RESERVED {
			if err := a.settle(h.Leg); err != nil {
				return err
			}
		}
	}
	return nil
}

// Blockers calls fn for each hold that a write may have to wait for, until it returns false.
// Adds that can be reserved together are left out, unless all is set.
func Blockers(set *holds.Set, w *seampb.Write, all bool, fn func(holds.Hold) (more bool)) {
	if w.Txn == nil {
		set.On(LegOf(w))(fn)
		return
	}
	for _, l := range w.Txn.Legs {
		mode := holds.ModeOf(l)
		if all && mode == seampb.Hold_RESERVED {
			mode = seampb.Hold_EXCLUSIVE
		}
		for h := range set.On(l) {
			blocks := h.Blocks(holds.IDOf(w), mode)
			if w.Txn.Kind == seampb.TxnCommand_AWAIT {
				blocks = awaited(h, w.Txn.Outcome)
			}
			if blocks && !fn(h) {
				return
			}
		}
	}
}

// awaited reports whether a decision has yet to be applied to a hold. One that names no attempt may be any's.
func awaited(h holds.Hold, decided *seampb.Outcome) bool {
	return h.Undecided() && h.Timestamp < decided.GetTimestamp() && (decided.GetNonce() == 0 || decided.Nonce == h.Nonce)
}

// LegOf returns the keys of a write that is no step of a transaction.
func LegOf(w *seampb.Write) *seampb.Leg {
	l := &seampb.Leg{Key: w.Key}
	if w.Mutation.GetKind() == seampb.Mutation_DELETE_SPAN {
		l.End = append([]byte{}, w.Mutation.End...)
	}
	return l
}

// Blocked reports whether Blockers would find any.
func Blocked(set *holds.Set, w *seampb.Write, all bool) (blocked bool) {
	Blockers(set, w, all, func(holds.Hold) bool {
		blocked = true
		return false
	})
	return blocked
}
