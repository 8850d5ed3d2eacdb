package admission

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// A current scan of several ranges needs an instant at which all of them stood still
// (R23). Its caller notes each one's closed timestamp, and then has each sealed: an empty entry
// raises the closed timestamp to the scan's timestamp, and applying it shows whether any write came
// between. So the proof is the order of the log, whoever leads and whatever has split
// or merged. A fence (fence.go) only makes it likely that no write did come.

// sealed reports whether a step is a seal with no fence to lift, nothing to raise and
// plainly no write to find. It is then a current read like any other.
func sealed(v *lifecycle.View, read *seampb.Read) bool {
	fix := read.Fix
	return fix.Step == seampb.Fix_SEAL && fix.Fence == 0 && fix.Since == v.Closed() && read.Timestamp <= fix.Since
}

func (q *Queue) handleFix(c Call) {
	switch c.Request.Read.Fix.Step {
	case seampb.Fix_LOOK:
		q.handleLook(c)
	case seampb.Fix_FENCE:
		q.handleFence(c)
	case seampb.Fix_SEAL:
		q.handleSeal(c)
	}
}

// handleLook needs no majority to confirm it: if it is out of date, the seal fails.
func (q *Queue) handleLook(c Call) {
	if oldest := q.earliestFor(c.Request.Read, c.arrival(q.env.Peers.Now())); q.machine.Data.Closed < oldest {
		q.AdvanceTo(oldest)
		q.park(c, "the leader is behind in applying its log")
	} else if f := &q.leading.scans; f.takesTurns(c) && f.awaitsTurn(c) {
		q.parkBlameless(c, "its scans and writers take turns")
	} else if why := f.whyNoLook(c); why != "" {
		q.park(c, why)
	} else {
		c.Respond(q.bounded(c, &seampb.Response{Written: q.machine.Written(c.Request.Read), Rest: int64(f.restFor(c))}))
	}
}

func (q *Queue) handleFence(c Call) {
	f := &q.leading.scans
	patientUntil, granted := f.grant(c, q.pace)
	changing := q.raft.HasLoggedChanges() || q.machine.State.Merge != nil || q.leading.Transferring()
	writes := func(p *Proposal) bool { return slices.ContainsFunc(p.writes.Writes, disturbs) }
	switch {
	case !granted:
		// It goes without. If it waited, so would the writers behind its scan's other fences, whose ranges would be barred in turn.
		c.Respond(q.bounded(c, &seampb.Response{}))
	case slices.ContainsFunc(q.proposed, writes):
		q.park(c, "its writes are slow to commit")
	case f.locksMaySpoil(c) && !q.clock.Due(patientUntil): // their batches finish, or are given up
		q.park(c, "transactions have locked its keys")
	case changing && !q.clock.Due(patientUntil): // the fence may not outlive the change
		q.park(c, "it is changing")
	default:
		q.leading.sweeper.hurry(q.machine.Data.Locks.Earliest(extentOf(c.Request.Read)))
		c.Respond(q.bounded(c, &seampb.Response{}))
	}
}

// handleSeal lets the writes go at once, since they enter the log behind the seal. If
// none is waiting it may put off its entry, so that a wide scan's thousands of entries
// do not delay the lifting of its other fences.
func (q *Queue) handleSeal(c Call) {
	read, f := c.Request.Read, &q.leading.scans
	f.noteSeal(read.Fix)
	f.lift(read.Fix.Fence)
	q.settleFences()
	if len(q.writes) == 0 && !c.sealDue && !q.clock.Due(c.since+min(time.Duration(read.Fix.Hold), parkTimeout/2)) {
		f.sealParked = true
		q.park(c, "its seal was put off")
		return
	}
	q.owner.Schedule()
	if read.Timestamp > max(q.env.Peers.Limit(), q.machine.Data.Closed) {
		q.clock.WakeIn(followerTimeout)
		q.park(c, "the timestamp is ahead of the clock")
		return
	}
	p := newProposal(read.Timestamp, 1)
	index, ok := q.proposeWrites(&p.writes)
	if !ok {
		q.refuse(c, seampb.Error_OVERLOADED, "the log cannot take an entry now")
		return
	}
	q.await(index, p, c)
}

// sealApplied follows the entry that was proposed for a seal.
func (q *Queue) sealApplied(p *Proposal) {
	c := p.calls[0]
	if !q.machine.Span().Contains(c.Request.Key()) { // a split came first
		q.retries = append(q.retries, c)
		return
	}
	// A transaction that has locked a key may have committed at any moment (R28).
	read := c.Request.Read
	p.responses[0].Changed = q.machine.Written(read) > read.Fix.Since || q.machine.Data.Locks.Earliest(extentOf(read)) != nil
	q.bounded(c, &p.responses[0])
	q.answers = append(q.answers, p)
}

// FlushSeals logs the seals that were put off. Neither a write nor a change may overtake them: after
// a split or a merge, a write to another range's keys would spoil them.
func (q *Queue) FlushSeals() {
	f := &q.leading.scans
	if !f.sealParked {
		return
	}
	var seals []Call
	q.parked = slices.DeleteFunc(q.parked, func(c Call) bool {
		isSeal := c.Request.Read.GetFix().GetStep() == seampb.Fix_SEAL
		if isSeal {
			seals = append(seals, c)
		}
		return isSeal
	})
	f.sealParked = false
	for _, c := range seals {
		c.sealDue = true
		q.Handle(c)
	}
}

// fencedOff reports whether the leader's writes must wait, and sets the timer for them.
func (q *Queue) fencedOff() bool {
	f := &q.leading.scans
	q.FlushSeals()
	f.onlyLocks = (f.onlyLocks || !f.blocking()) && !slices.ContainsFunc(q.writes, func(c Call) bool { return c.Request.Write.Step == nil })
	until := f.holdUntil(q.host.Now(), q.commits)
	if until != 0 {
		q.clock.WakeAt(until)
	}
	return until != 0
}

// settleFences ends the wait of the Locks that fences have refused, if those have lifted. No call is left to do that.
func (q *Queue) settleFences() {
	if f := &q.leading.scans; f.blocking() && !q.anyFenceable() {
		if until := f.holdUntil(q.host.Now(), q.commits); until != 0 {
			q.clock.WakeAt(until)
		}
	}
}

// bounded adds to a response the range's timestamp, and how far the range reaches.
func (q *Queue) bounded(c Call, response *seampb.Response) *seampb.Response {
	_ = eval.Scan(nil, q.machine.Desc().Span(), q.machine.Data.Closed, c.Request.Read, response) // it reads no data
	return response
}

// Fenced reports whether a scan is holding a leader's range still.
func (q *Queue) Fenced() bool { return q.leading.scans.any(q.host.Now()) }
