package oldeval

import (
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldholds"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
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
func (a *attempt) transact(out *oldpb.Response) (blocked bool, err error) {
	var reply oldpb.TxnReply
	switch a.w.Txn.Kind {
	case oldpb.TxnCommand_PREPARE:
		blocked, err = a.prepare(&reply)
	case oldpb.TxnCommand_COMMIT:
		blocked, err = a.commit(&reply, out)
	case oldpb.TxnCommand_RESOLVE:
		err = a.resolve(a.w.Txn.Outcome, &reply)
	case oldpb.TxnCommand_INQUIRE:
		err = a.inquire(&reply, out)
	case oldpb.TxnCommand_AWAIT:
		blocked = Blocked(a.s.Holds.Holds(), a.w, false)
		err = a.admitLoss(a.w.Txn.Outcome, &reply)
	}
	if !blocked {
		a.close()
	}
	if out != nil && !blocked {
		out.Timestamp, out.Resume = a.s.Closed, resumeAfter(a.bounds, keys.Span{})
		out.Txn = &oldpb.TxnReply{Status: reply.Status, Outcome: reply.Outcome, Leg: reply.Leg, Generation: reply.Generation}
	}
	return blocked, err
}

// tick gives the command a timestamp of its own, later than another.
func (a *attempt) tick(after int64) {
	a.s.Closed = oldpb.CommitFrom(max(a.proposed.At, a.s.Closed+1, after+1))
}

func (a *attempt) table() *oldholds.Table {
	if a.s.Holds == nil {
		a.s.Holds = new(oldholds.Table)
	}
	return a.s.Holds
}

// prepare holds the legs, as far as the range has them, and votes (R26).
func (a *attempt) prepare(reply *oldpb.TxnReply) (blocked bool, err error) {
	var few [4]ballot
	ballots := few[:0]
	for _, whole := range a.w.Txn.Legs {
		if l := whole.Clip(a.bounds); l != nil {
			ballots = append(ballots, ballot{leg: l})
		}
	}
	if blocked, err := a.poll(ballots, reply); blocked || err != nil || reply.Status != oldpb.TxnReply_DONE {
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
func (a *attempt) holdOn(l *oldpb.Leg, mode oldpb.Hold_Mode) oldholds.Hold {
	h, c := oldholds.New(l, a.w.Txn.Home), a.w.Txn
	h.Mode, h.Nonce, h.Born, h.Timestamp, h.Since, h.Patience = mode, a.w.Nonce, a.w.Born, a.s.Closed, c.Since, c.Patience
	h.At = a.proposed.Applied
	return h
}

// resolve drops the attempt's holds, and applies them if it has committed (R26).
// One that is forged counts as an abort. It cannot be refused, since a recovery would bring it again for ever.
func (a *attempt) resolve(outcome *oldpb.Outcome, reply *oldpb.TxnReply) error {
	var few [4]oldholds.Hold
	taken := a.s.Holds.Take(oldholds.IDOf(a.w), few[:0])
	if outcome != nil && forged(appendLegs(make([]*oldpb.Leg, 0, 4), taken, outcome.Timestamp), outcome) {
		outcome = nil
	}
	if len(taken) > 0 && outcome != nil {
		// Even a leg that only read must keep later writes from landing beneath the transaction.
		a.s.Closed = max(a.s.Closed+1, outcome.Timestamp)
	}
	if outcome != nil {
		unheld := !slices.ContainsFunc(taken, func(h oldholds.Hold) bool { return h.Timestamp < outcome.Timestamp })
		if unheld || outcome.Generation < a.proposed.Era || slices.ContainsFunc(a.s.Lost, func(g Gap) bool { return g.doubts(outcome) }) {
			reply.Status = oldpb.TxnReply_UNSURE
		}
		a.noteOutlasted(taken, outcome)
	}
	return a.release(taken, outcome)
}

// appendLegs appends the legs of the holds that voted before a timestamp.
func appendLegs(legs []*oldpb.Leg, held []oldholds.Hold, before int64) []*oldpb.Leg {
	for _, h := range held {
		if h.Timestamp < before {
			legs = append(legs, h.Leg)
		}
	}
	return legs
}

// release takes holds that have left the table. The outcome is nil if their attempt has aborted.
func (a *attempt) release(taken []oldholds.Hold, outcome *oldpb.Outcome) error {
	for _, h := range taken {
		// A later hold is from a copy of the Prepare, which came after the first was resolved.
		if outcome != nil && h.Timestamp < outcome.Timestamp {
			if err := a.applyLeg(h.Leg, h.Mode, outcome); err != nil {
				return err
			}
		}
		if h.Mode == oldpb.Hold_RESERVED {
			if err := a.settle(h.Leg); err != nil {
				return err
			}
		}
	}
	return nil
}

// Blockers calls fn for each hold that a write may have to wait for, until it returns false.
// Adds that can be reserved together are left out, unless all is set.
func Blockers(set *oldholds.Set, w *oldpb.Write, all bool, fn func(oldholds.Hold) (more bool)) {
	if w.Txn == nil {
		set.On(LegOf(w))(fn)
		return
	}
	for _, l := range w.Txn.Legs {
		mode := oldholds.ModeOf(l)
		if all && mode == oldpb.Hold_RESERVED {
			mode = oldpb.Hold_EXCLUSIVE
		}
		for h := range set.On(l) {
			blocks := h.Blocks(oldholds.IDOf(w), mode) || mayLeaveTrace(h, l, w)
			if w.Txn.Kind == oldpb.TxnCommand_AWAIT {
				blocks = awaited(h, w.Txn.Outcome)
			}
			if blocks && !fn(h) {
				return
			}
		}
	}
}

// awaited reports whether a decision has yet to be applied to a hold. One that names no attempt may be any's.
func awaited(h oldholds.Hold, decided *oldpb.Outcome) bool {
	return h.Undecided() && h.Timestamp < decided.GetTimestamp() && (decided.GetNonce() == 0 || decided.Nonce == h.Nonce)
}

// LegOf returns the keys of a write that is no step of a transaction.
func LegOf(w *oldpb.Write) *oldpb.Leg {
	l := &oldpb.Leg{Key: w.Key}
	if w.Mutation.GetKind() == oldpb.Mutation_DELETE_SPAN {
		l.End = append([]byte{}, w.Mutation.End...)
	}
	return l
}

// Blocked reports whether Blockers would find any.
func Blocked(set *oldholds.Set, w *oldpb.Write, all bool) (blocked bool) {
	Blockers(set, w, all, func(oldholds.Hold) bool {
		blocked = true
		return false
	})
	return blocked
}
