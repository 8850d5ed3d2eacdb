package eval

import (
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A home remembers an attempt in one of two ways (R30). While other ranges may hold its legs,
// the decision is in the table, for however long that is. Afterwards it only has to turn away
// copies of the Commit, which a record does until the attempt's birth is behind the GC threshold.
// A bar is such a record, with no outcome.

// commit decides an attempt whose other legs have voted.
func (a *attempt) commit(reply *seampb.TxnReply, out *seampb.Response) (blocked bool, err error) {
	c, s := a.w.Txn, a.s
	if known, err := a.recall(reply); known || err != nil {
		return false, err
	}
	if a.w.Born < s.GCThreshold {
		if reply.Status = seampb.TxnReply_BAD_BIRTH; a.w.Replay {
			return false, a.refuseAsTooOld(out)
		}
		return false, nil
	}
	var few [4]ballot
	ballots := few[:0]
	for _, l := range c.Legs {
		if ballots = append(ballots, ballot{leg: l}); !l.Within(a.bounds) {
			reply.Status = seampb.TxnReply_MOVED
		}
	}
	if reply.Status == seampb.TxnReply_DONE {
		if blocked, err := a.poll(ballots, reply); blocked || err != nil {
			return blocked, err
		}
	}
	decided := reply.Outcome
	var beside []holds.Hold
	if reply.Status == seampb.TxnReply_DONE {
		for _, l := range c.Legs {
			decided.JudgeIfEmpty(l)
		}
		decided.Merge(c.Outcome)
		beside = a.holdsBeside()
		held := slices.ContainsFunc(ballots, func(b ballot) bool { return b.held })
		if held || forged(appendLegs(slices.Clip(c.Legs), beside, math.MaxInt64), decided) { // no coordinator sends these (R26)
			reply.Status, reply.Outcome = seampb.TxnReply_BARRED, nil
		}
	}
	if reply.Status != seampb.TxnReply_DONE {
		a.remember(a.w.Key, holds.IDOf(a.w), nil) // or a copy might commit once the reason has passed
		return false, nil
	}

	a.tick(decided.Timestamp)
	decided.Timestamp = s.Closed
	if len(c.Held) > 0 {
		decided.Nonce = a.w.Nonce
	}
	if len(beside) > 0 {
		if err := a.release(s.Holds.Take(holds.IDOf(a.w), nil), decided); err != nil {
			return false, err
		}
	}
	for _, b := range ballots {
		if err := a.applyLeg(b.leg, b.mode, decided); err != nil {
			return false, err
		}
	}
	if len(c.Held) == 0 {
		a.remember(a.w.Key, holds.IDOf(a.w), decided)
	} else {
		a.table().Decide(&seampb.Decision{Nonce: a.w.Nonce, Born: a.w.Born, Home: a.w.Key, Outcome: decided, Held: c.Held}, a.proposed.Applied)
	}
	return false, nil
}

// holdsBeside returns the attempt's holds in the range, if any has a key in common with one of its
// Commit's legs, as a span that goes on into another range may. The Commit must then resolve them
// itself, or a Resolve could name an earlier timestamp, and write beneath it (R26).
func (a *attempt) holdsBeside() []holds.Hold {
	set, id := a.s.Holds.Holds(), holds.IDOf(a.w)
	for _, l := range a.w.Txn.Legs {
		for h := range set.On(l) {
			if h.Of(id) {
				return slices.DeleteFunc(slices.Collect(set.All()), func(h holds.Hold) bool { return !h.Of(id) })
			}
		}
	}
	return nil
}

// inquire gives the decision, or makes sure that there will be none. If it stands for the replay
// of a Commit, it must also be sure that there has been none.
func (a *attempt) inquire(reply *seampb.TxnReply, out *seampb.Response) error {
	known, err := a.recall(reply)
	if err != nil || reply.Outcome != nil {
		return err
	}
	forgotten := !known && a.w.Born < a.s.GCThreshold
	if reply.Status = seampb.TxnReply_BARRED; !known && !forgotten {
		a.remember(a.w.Key, holds.IDOf(a.w), nil)
	}
	if a.w.Replay && forgotten {
		return a.refuseAsTooOld(out)
	}
	return nil
}

func (a *attempt) close() {
	c := a.w.Txn
	for _, closed := range c.Closed {
		id := holds.ID{Nonce: closed.Nonce, Born: closed.Born}
		if !c.Unrepeated {
			if d := a.s.Holds.Decision(id); d != nil {
				a.remember(d.Home, id, d.Outcome)
			}
		}
		a.s.Holds.Close(id)
	}
}

// recall answers for an attempt that was decided or barred, if the range remembers that.
func (a *attempt) recall(reply *seampb.TxnReply) (known bool, err error) {
	id := holds.IDOf(a.w)
	if d := a.s.Holds.Decision(id); d != nil {
		reply.Outcome = d.Outcome
		a.s.Handled += int64(d.SizeVT())
		return true, nil
	}
	if id.Born > a.s.RecordsUntil {
		return false, nil
	}
	record, found, err := a.b.Record(a.w.Key, outcomeRecord(id), a.s.GCThreshold)
	if !found || err != nil {
		return false, err
	}
	a.s.Handled += int64(len(record))
	if reply.Outcome, _, err = decodeOutcome(record); reply.Outcome.GetTimestamp() == 0 {
		reply.Status, reply.Outcome = seampb.TxnReply_BARRED, nil
	}
	return true, err
}

// remember leaves a record of an attempt's outcome, or of its bar.
func (a *attempt) remember(home []byte, id holds.ID, decided *seampb.Outcome) {
	a.s.RecordsUntil = max(a.s.RecordsUntil, id.Born)
	a.s.putRecord(a.b, mvcc.Record{Key: home, ID: outcomeRecord(id), Timestamp: max(a.s.Closed, id.Born) + 1, Data: encodeOutcome(decided, 0)})
}

// outcomeRecord returns the record of an attempt. A caller chooses its own nonces, so the birth is
// negated to keep it apart from the record of any single write, which is encoded differently.
func outcomeRecord(id holds.ID) mvcc.RecordID { return attemptRecord(-id.Born, id.Nonce) }

func encodeOutcome(o *seampb.Outcome, fingerprint uint64) []byte {
	record := newRecord(fingerprint, o.SizeVT())
	_, _ = o.MarshalToSizedBufferVT(record[recordHeaderSize:]) // generated code has no way to fail
	return record
}

func decodeOutcome(record []byte) (o *seampb.Outcome, fingerprint uint64, err error) {
	o = new(seampb.Outcome)
	if fingerprint, err = openRecord(record, o); err != nil {
		return nil, 0, err
	}
	return o, fingerprint, nil
}
