package eval

import (
	"slices"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// maxReportedValue is the largest value that comes with a vote, unless its leg must have it whole.
// Votes go into the home's log, so they had better stay small.
const maxReportedValue = 4 << 10

// A ballot is a leg that is about to vote.
type ballot struct {
	leg  *seampb.Leg
	mode seampb.Hold_Mode
	// held is set if an earlier copy of the Prepare has its key already.
	held bool
	// tight is set for an add that could not be reserved.
	tight bool
}

// poll finds whether the legs can be held, in which modes, and what they find. It changes nothing.
func (a *attempt) poll(ballots []ballot, reply *seampb.TxnReply) (blocked bool, err error) {
	set := a.s.Holds.Holds()
	if set != nil && Blocked(set, a.w, false) {
		return true, nil
	}
	// Only now, as an attempt that holds the request ID may have committed, and has yet to record it (R32).
	for _, b := range ballots {
		if b.leg.Name != nil {
			if err := a.lookUpName(b.leg, reply); err != nil || reply.Status != seampb.TxnReply_DONE {
				return false, err
			}
		}
	}
	found := new(seampb.Outcome)
	for i := range ballots {
		b := &ballots[i]
		if b.mode = holds.ModeOf(b.leg); !b.leg.IsSpan() {
			blocked, err = a.pollKey(set, b, found)
		}
		if c := a.w.Txn; b.tight && c.Kind == seampb.TxnCommand_PREPARE && !c.Insists {
			// To hold a busy counter alone would stop all its adds for two commits. At the home it takes no time.
			reply.Status, reply.Leg = seampb.TxnReply_TIGHT, b.leg.Index
			return false, nil
		}
		if blocked || err != nil {
			return blocked, err
		}
	}
	reply.Outcome = found
	return false, a.pollSpans(ballots, found)
}

func (a *attempt) pollKey(set *holds.Set, b *ballot, found *seampb.Outcome) (blocked bool, err error) {
	l := b.leg
	for h := range set.On(l) {
		if h.Of(holds.IDOf(a.w)) && !h.Leg.IsSpan() {
			b.held, b.mode = true, h.Mode
		}
	}
	if b.held && b.mode == seampb.Hold_RESERVED || !looksAtKey(l) {
		return false, nil
	}
	present, err := a.b.Present(l.Key, a.s.Tombstones)
	if a.s.Handled += int64(len(present.Value)); err != nil {
		return false, err
	}
	if b.mode == seampb.Hold_RESERVED {
		if counter, ok := counterOf(present); ok && set.Admits(l, counter) {
			return false, nil
		}
		// It may not succeed. That can be told only when the key is its own.
		if b.mode, b.tight = seampb.Hold_EXCLUSIVE, true; set.Reserved(l) {
			return true, nil
		}
	}
	for _, c := range l.Checks {
		if !holdsOf(c.Condition, present) {
			found.Fail(c.Id.CloneVT())
		}
	}
	for _, w := range l.Writes {
		if reason, counter := obstacleTo(w, present); reason != seampb.Decline_UNSPECIFIED {
			found.Obstacles = append(found.Obstacles, &seampb.Obstacle{Guard: slices.Clone(w.Guard), Step: w.Step, Reason: reason, Counter: counter})
		}
	}
	if l.Report != seampb.Leg_NOTHING && present.Live() {
		seen := &seampb.Sighting{Leg: l.Index, ValueOmitted: l.Report == seampb.Leg_VALUE && len(present.Value) > maxReportedValue}
		if seen.ValueOmitted {
			seen.Counter, _ = counterOf(present)
		}
		if seen.ValueOmitted || l.Report == seampb.Leg_METADATA {
			present.Value = nil
		}
		seen.Item = present.Item()
		a.sight(found, seen)
	}
	return false, nil
}

// sight adds to what a vote has seen, unless that is too much.
func (a *attempt) sight(found *seampb.Outcome, s *seampb.Sighting) {
	if a.seen += s.Weight(); a.seen > seampb.MaxSeen {
		found.Sightings, found.SawTooMuch = nil, true
	} else {
		found.Sightings = append(found.Sightings, s)
	}
}

// looksAtKey reports whether a leg's vote depends on what its key holds.
func looksAtKey(l *seampb.Leg) bool {
	return len(l.Checks) > 0 || l.Report != seampb.Leg_NOTHING ||
		slices.ContainsFunc(l.Writes, func(w *seampb.LegWrite) bool { return w.Kind == seampb.Step_ADD || w.Kind == seampb.Step_TOUCH })
}

func counterOf(v mvcc.Version) (counter int64, ok bool) {
	if !v.Live() {
		return 0, true
	}
	counter, err := strconv.ParseInt(string(v.Value), 10, 64)
	return counter, err == nil
}

// obstacleTo says why a write cannot be done to a version, if it cannot.
func obstacleTo(w *seampb.LegWrite, present mvcc.Version) (_ seampb.Decline_Reason, counter int64) {
	if w.Kind == seampb.Step_TOUCH && !present.Live() {
		return seampb.Decline_ABSENT, 0
	} else if w.Kind != seampb.Step_ADD {
		return seampb.Decline_UNSPECIFIED, 0
	}
	counter, ok := counterOf(present)
	if !ok {
		return seampb.Decline_NOT_A_COUNTER, 0
	}
	var o outcome
	switch o.add(&seampb.Mutation{Delta: w.Delta, Floor: w.Floor}, present); {
	case o.belowFloor:
		return seampb.Decline_BELOW_FLOOR, counter
	case o.err != nil:
		return seampb.Decline_OVERFLOW, counter
	}
	return seampb.Decline_UNSPECIFIED, 0
}

// chosenWrite returns the write of a leg that an outcome's checks lead to, or nil.
func chosenWrite(l *seampb.Leg, decided *seampb.Outcome) *seampb.LegWrite {
	for _, w := range l.Writes {
		if decided.Takes(w.Guard) {
			return w
		}
	}
	return nil
}

// forged reports whether some legs and an outcome, which no coordinator would send, must not be applied (R26).
// The record of a request ID has the whole outcome, so many would multiply that without bound.
func forged(legs []*seampb.Leg, decided *seampb.Outcome) bool {
	names := 0
	for _, l := range legs {
		if l.Name != nil {
			names++
		}
	}
	return names > 1 || writesTwice(legs, decided)
}

// writesTwice reports whether an outcome would have some legs give a key a value and delete a span
// around it, at one timestamp (R26). No two of the legs are of the same single key.
func writesTwice(legs []*seampb.Leg, decided *seampb.Outcome) bool {
	var deleted []*seampb.Leg
	for _, l := range legs {
		if l.IsSpan() && chosenWrite(l, decided) != nil {
			deleted = append(deleted, l)
		}
	}
	return slices.ContainsFunc(legs, func(l *seampb.Leg) bool {
		if l.IsSpan() || !slices.ContainsFunc(deleted, l.Meets) {
			return false
		}
		w := chosenWrite(l, decided)
		return w != nil && w.Kind != seampb.Step_DELETE
	})
}

// applyLeg does what a decision asks of a leg that has voted.
func (a *attempt) applyLeg(l *seampb.Leg, mode seampb.Hold_Mode, decided *seampb.Outcome) error {
	if l.Name != nil {
		a.recordName(l, decided)
	}
	w, ts := chosenWrite(l, decided), decided.Timestamp
	if w == nil || decided.Declined() != nil {
		return nil
	}
	switch {
	case l.IsSpan():
		return a.deleteKeys(keys.Span{Start: l.Key, End: l.End}, ts)
	case mode == seampb.Hold_RESERVED && a.s.Holds.Holds() != nil && a.sharesKey(l):
		h := holds.New(l, nil)
		h.Mode, h.Nonce, h.Born, h.Timestamp, h.At = seampb.Hold_COMMITTED, a.w.Nonce, a.w.Born, ts, a.proposed.Applied
		a.s.Holds.Add(h)
		return nil
	case mode == seampb.Hold_RESERVED:
		return a.add(l.Key, w.Delta, 1, ts)
	}
	present, err := a.b.Present(l.Key, a.s.Tombstones)
	if err != nil {
		return err
	}
	switch obstacle, _ := obstacleTo(w, present); {
	case obstacle != seampb.Decline_UNSPECIFIED: // the vote said so, and a forged outcome has left that out (R26)
	case w.Kind == seampb.Step_ADD:
		return a.add(l.Key, w.Delta, 1, ts)
	case w.Kind == seampb.Step_PUT:
		return a.put(l.Key, present, w.Value, 1, ts)
	case w.Kind == seampb.Step_TOUCH:
		a.s.Handled += int64(len(present.Value))
		return a.put(l.Key, present, present.Value, 1, ts)
	case present.Live():
		return a.delete(l.Key, mvcc.LiveSize(l.Key, present.Value), 0, ts)
	}
	return nil
}

// sharesKey reports whether other adds hold a leg's key.
func (a *attempt) sharesKey(l *seampb.Leg) bool {
	for h := range a.s.Holds.Holds().On(l) {
		if !h.Leg.IsSpan() {
			return true
		}
	}
	return false
}

// settle writes the committed adds to a key that nothing can come beneath any more (R29).
// Those of one timestamp share a version.
func (a *attempt) settle(l *seampb.Leg) error {
	var few [8]holds.Hold
	for adds := a.s.Holds.TakeSettled(l, few[:0]); len(adds) > 0; {
		var ts, sum, count int64
		for ts = adds[0].Timestamp; len(adds) > 0 && adds[0].Timestamp == ts; adds = adds[1:] {
			sum, count = sum+adds[0].Leg.Writes[0].Delta, count+1
		}
		if err := a.add(l.Key, sum, count, ts); err != nil {
			return err
		}
	}
	return nil
}

// add writes some adds that are known to succeed.
func (a *attempt) add(key []byte, sum, count, ts int64) error {
	present, err := a.b.Present(key, a.s.Tombstones)
	if err != nil {
		return err
	}
	var digits [20]byte
	counter, _ := counterOf(present)
	return a.put(key, present, strconv.AppendInt(digits[:0], counter+sum, 10), count, ts)
}
