package oldeval

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/seamkv/seam/internal/kv/legacy/internal/oldholds"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A home remembers an attempt in one of two ways (R30). While other ranges may hold its legs,
// the decision is in the table, for however long that is. Afterwards it only has to turn away
// copies of the Commit, which a record does until the attempt's birth is behind the GC threshold.
// A bar is such a record, with no outcome.

// commit decides an attempt whose other legs have voted.
func (a *attempt) commit(reply *oldpb.TxnReply, out *oldpb.Response) (blocked bool, err error) {
	c, s := a.w.Txn, a.s
	switch known, err := a.recall(reply); {
	case err != nil || reply.Outcome != nil:
		return false, err
	case a.w.Replay && a.s.Lost.mayHide(a.w.Key, c.Generation): // even if it is barred, which may have come later
		return false, a.refuseAsTooOld(out)
	case known:
		return false, nil
	}
	if a.w.Born < s.GCThreshold {
		if reply.Status = oldpb.TxnReply_BAD_BIRTH; a.w.Replay {
			return false, a.refuseAsTooOld(out)
		}
		return false, nil
	}
	var few [4]ballot
	ballots := few[:0]
	for _, l := range c.Legs {
		if ballots = append(ballots, ballot{leg: l}); !l.Within(a.bounds) {
			reply.Status = oldpb.TxnReply_MOVED
		}
	}
	if reply.Status == oldpb.TxnReply_DONE {
		if blocked, err := a.poll(ballots, reply); blocked || err != nil {
			return blocked, err
		}
	}
	decided := reply.Outcome
	var beside []oldholds.Hold
	if reply.Status == oldpb.TxnReply_DONE {
		for _, l := range c.Legs {
			decided.JudgeIfEmpty(l)
		}
		decided.Merge(c.Outcome)
		beside = a.holdsBeside()
		held := slices.ContainsFunc(ballots, func(b ballot) bool { return b.held })
		if held || forged(appendLegs(slices.Clip(c.Legs), beside, math.MaxInt64), decided) { // no coordinator sends these (R26)
			reply.Status, reply.Outcome = oldpb.TxnReply_BARRED, nil
		} else if c.Date != 0 && c.Date <= decided.Rebuilt { // its request ID has no record, but may have had one (R32)
			reply.Status, reply.Outcome = oldpb.TxnReply_FORGOTTEN, nil
		} else if oldpb.MayHaveLost(decided.Losses, decided.Traces...) { // likewise, and some of its writes may remain
			reply.Status, reply.Outcome, reply.Generation = oldpb.TxnReply_FORGOTTEN, nil, a.proposed.Era
		}
	}
	if reply.Status != oldpb.TxnReply_DONE {
		a.remember(a.w.Key, oldholds.IDOf(a.w), nil) // or a copy might commit once the reason has passed
		return false, nil
	}

	a.tick(decided.Timestamp)
	decided.Timestamp, decided.Generation, decided.Rebuilt = s.Closed, c.Generation, 0
	decided.Losses, decided.Traces = nil, nil
	if len(c.Held) > 0 {
		decided.Nonce = a.w.Nonce
	}
	if len(beside) > 0 {
		if err := a.release(s.Holds.Take(oldholds.IDOf(a.w), nil), decided); err != nil {
			return false, err
		}
	}
	for _, b := range ballots {
		if err := a.applyLeg(b.leg, b.mode, decided); err != nil {
			return false, err
		}
	}
	if len(c.Held) == 0 {
		a.remember(a.w.Key, oldholds.IDOf(a.w), decided)
	} else {
		a.table().Decide(&oldpb.Decision{Nonce: a.w.Nonce, Born: a.w.Born, Home: a.w.Key, Outcome: decided, Held: c.Held}, a.proposed.Applied)
	}
	return false, nil
}

// holdsBeside returns the attempt's holds in the range, if any has a key in common with one of its
// Commit's legs, as a span that goes on into another range may. The Commit must then resolve them
// itself, or a Resolve could name an earlier timestamp, and write beneath it (R26).
func (a *attempt) holdsBeside() []oldholds.Hold {
	set, id := a.s.Holds.Holds(), oldholds.IDOf(a.w)
	for _, l := range a.w.Txn.Legs {
		for h := range set.On(l) {
			if h.Of(id) {
				return slices.DeleteFunc(slices.Collect(set.All()), func(h oldholds.Hold) bool { return !h.Of(id) })
			}
		}
	}
	return nil
}

// inquire gives the decision, or makes sure that there will be none. If it stands for the replay
// of a Commit, it must also be sure that there has been none.
func (a *attempt) inquire(reply *oldpb.TxnReply, out *oldpb.Response) error {
	known, err := a.recall(reply)
	if err != nil || reply.Outcome != nil {
		return err
	}
	forgotten := !known && a.w.Born < a.s.GCThreshold
	if reply.Status = oldpb.TxnReply_BARRED; !known && !forgotten {
		a.remember(a.w.Key, oldholds.IDOf(a.w), nil)
	}
	if a.w.Replay && (forgotten || a.s.Lost.mayHide(a.w.Key, a.w.Txn.Generation)) {
		return a.refuseAsTooOld(out)
	}
	return nil
}

func (a *attempt) close() {
	c := a.w.Txn
	for _, closed := range c.Closed {
		id := oldholds.ID{Nonce: closed.Nonce, Born: closed.Born}
		if !c.Unrepeated {
			if d := a.s.Holds.Decision(id); d != nil {
				a.remember(d.Home, id, d.Outcome)
			}
		}
		a.s.Holds.Close(id)
	}
}

// recall answers for an attempt that was decided or barred, if the range remembers that.
func (a *attempt) recall(reply *oldpb.TxnReply) (known bool, err error) {
	id := oldholds.IDOf(a.w)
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
		reply.Status, reply.Outcome = oldpb.TxnReply_BARRED, nil
	}
	return true, err
}

// remember leaves a record of an attempt's outcome, or of its bar.
func (a *attempt) remember(home []byte, id oldholds.ID, decided *oldpb.Outcome) {
	a.s.RecordsUntil = max(a.s.RecordsUntil, id.Born)
	a.putRecord(home, outcomeRecord(id), max(a.s.Closed, id.Born)+1, encodeOutcome(decided, 0))
}

// outcomeRecord returns the record of an attempt. A caller chooses its own nonces, so the birth is
// negated to keep it apart from the record of any single write, which is encoded differently.
func outcomeRecord(id oldholds.ID) mvcc.RecordID { return attemptRecord(-id.Born, id.Nonce) }

// nameRecord returns the record of a transaction's request ID. It is apart
// from those of writes to the key that is spelled like the ID.
func nameRecord(name *oldpb.Name) mvcc.RecordID {
	id := mvcc.RecordID{Kind: mvcc.NamedRecord}
	copy(id.ID[:], transactionName[:])
	if name.Date != 0 {
		id.Kind = mvcc.DatedRecord
		binary.BigEndian.PutUint64(id.ID[:], uint64(name.Date))
	}
	return id
}

// transactionName is the hash of the one request ID that no write can have.
var transactionName = sha256.Sum256(nil)

// lookUpName says in reply why the request ID cannot be used, if it cannot (R32).
func (a *attempt) lookUpName(l *oldpb.Leg, reply *oldpb.TxnReply) error {
	dated, threshold := l.Name.Date != 0, a.s.RequestThreshold
	if dated {
		threshold = a.s.DatedThreshold
	}
	record, found, err := a.b.Record(l.Key, nameRecord(l.Name), threshold)
	switch {
	case err != nil:
	case found:
		a.s.Handled += int64(len(record))
		var fingerprint uint64
		reply.Status = oldpb.TxnReply_REPLAY
		if reply.Outcome, fingerprint, err = decodeOutcome(record); fingerprint != l.Name.Fingerprint {
			reply.Status, reply.Outcome = oldpb.TxnReply_REUSED, nil
		}
	case cmp.Or(l.Name.Date, a.w.Txn.Asked, a.w.Born) < a.s.earliestCall(dated):
		reply.Status = oldpb.TxnReply_FORGOTTEN
	case !dated && a.proposed.NamesFull:
		reply.Status = oldpb.TxnReply_NAMES_FULL
	}
	return err
}

func (a *attempt) recordName(l *oldpb.Leg, decided *oldpb.Outcome) {
	stamp := max(a.s.Closed, l.Name.Date+1)
	if l.Name.Date == 0 {
		stamp = max(stamp, a.proposed.Latest) // as for a write
	}
	a.putRecord(l.Key, nameRecord(l.Name), stamp, encodeOutcome(decided, l.Name.Fingerprint))
}

func encodeOutcome(o *oldpb.Outcome, fingerprint uint64) []byte {
	record := newRecord(fingerprint, o.SizeVT())
	_, _ = o.MarshalToSizedBufferVT(record[recordHeaderSize:]) // generated code has no way to fail
	return record
}

func decodeOutcome(record []byte) (o *oldpb.Outcome, fingerprint uint64, err error) {
	o = new(oldpb.Outcome)
	if len(record) < recordHeaderSize || record[0] != recordFormat || o.UnmarshalVT(record[recordHeaderSize:]) != nil {
		return nil, 0, fmt.Errorf("%w: a transaction's record", mvcc.ErrCorrupt)
	}
	return o, binary.LittleEndian.Uint64(record[1:]), nil
}
