package admission

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A step of a session never waits for a lock or a fence, and nothing keeps its Unlocks or a Commit out of the log, since
// others wait for those. The leader only says in the entry which of its Locks to refuse (R33).

// maxStepBytes is well over what a coordinator sends. A step from this node's own passes no connection, and so no other limit.
const maxStepBytes = 8 << 20

// fenceAll is the Fenced of a step that meets a scan's fence.
var fenceAll = steps.AppendLock(nil, steps.Lock{Extent: steps.Everything})

// barAll takes its place if the scan is starved. Even a Lock that insists is refused.
var barAll = steps.AppendLock(nil, steps.Lock{Extent: steps.Everything, Flags: steps.Rival})

func (q *Queue) handleStep(c Call) {
	step := c.Request.Write.Step
	begins := step.Kind == seampb.SessionStep_OPEN || step.Kind == seampb.SessionStep_EXCHANGE && len(step.Parts) == 0
	switch {
	case q.predatesStore(c.Request):
		c.Respond(&seampb.Response{Step: &seampb.StepReply{Status: seampb.StepReply_REBOOTED}, Incarnation: q.env.Incarnation})
	case len(step.Parts)+len(step.Locks) > maxStepBytes:
		q.refuse(c, seampb.Error_INVALID_ARGUMENT, "the step is too large")
	case len(q.writes) >= 2*maxWaiting, begins && (len(q.writes) >= maxWaiting || q.env.Engine.Overloaded()):
		q.refuse(c, seampb.Error_OVERLOADED, "too many writes")
	case begins && (q.locksAreFull() || q.leading.sweeper.behind): // locks are quicker to take than to recover
		q.refuse(c, seampb.Error_OVERLOADED, whyTooManyLocks)
	case step.Unlocks() && steps.Latest(step.Parts) > max(q.env.Peers.Limit(), q.machine.Data.Closed):
		q.clock.WakeIn(followerTimeout)
		q.parkBlameless(c, "a timestamp or a date of the batch is ahead of the clock")
	case q.leading.Transferring():
		q.park(c, "leadership is being transferred")
	default:
		q.admitRiders(step)
		q.writes = append(q.writes, c)
		q.owner.Schedule()
	}
}

// predatesStore reports whether a step passes on what may have been said before the store's incarnation began.
//
// A coordinator can outlive a restore of the whole cluster, which no store can tell from a power cut. It then has grants
// whose locks are gone, or a batch that its home never committed. But every restore begins an incarnation, and nobody
// can name one before it has begun. So what was asked for after this store's was heard of is from the present history (R30).
func (q *Queue) predatesStore(request *seampb.Request) bool {
	return request.Incarnation != nil && *request.Incarnation != q.env.Incarnation
}

// refusals is what a leader has against the Locks that it is about to propose.
type refusals struct {
	fenced []byte
	flags  steps.Flags
	rivals rivals
}

func (q *Queue) refusals(fenced bool) refusals {
	r := refusals{fenced: fenceAll}
	if !fenced {
		r.fenced, r.rivals = q.leading.waits.claimedKeys(q.parked, q.leading.waits.claimedSpans(q.parked)), q.withoutStranded(q.leading.rivals.expire(q.host.Now()))
		if q.addsPileUp() {
			r.fenced = steps.AppendLock(r.fenced, steps.Lock{Extent: steps.Everything, Flags: steps.Joined})
		}
	} else if q.leading.scans.anyStarved(q.host.Now()) {
		r.fenced = barAll
	}
	if q.env.Space() != storeenv.Ample || q.raft.Replicator().Full() || q.env.Engine.Overloaded() || q.locksAreFull() {
		r.flags |= steps.Grows
	}
	if q.tombstonesAreFull() {
		r.flags |= steps.Clears
	}
	return r
}

// withoutStranded leaves out the rivals that wait for an overdue add lock. They would keep the key from all who can add to it, for as long as a home is away.
func (q *Queue) withoutStranded(all rivals) rivals {
	stranded := func(r rival) bool {
		lock := q.machine.Data.Locks.Earliest(r.Extent)
		return lock != nil && q.leading.waits.isOverdue(lock) && lock.FlagsOf(r.Key)&steps.Adds != 0
	}
	if len(all) == 0 || !slices.ContainsFunc(q.machine.Data.Locks.Records(), q.leading.waits.isOverdueLock) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), stranded)
}

// onto returns what a step puts in the log. The request stays as it is, since it may be proposed again.
func (r refusals) onto(w *seampb.Write) *seampb.Write {
	s := w.Step
	for i, other := range r.rivals {
		waitedLonger := func(own rival) bool { return own.nonce == s.Session.Nonce && own.Meets(other.Extent) }
		if other.waits && !slices.ContainsFunc(r.rivals[:i+1], waitedLonger) && other.keepsOut(s.Locks) {
			r.fenced = steps.AppendLock(slices.Clip(r.fenced), steps.Lock{Extent: other.Extent, Flags: steps.Rival})
		}
	}
	if bytes.Equal(s.Fenced, r.fenced) && s.Refused == uint32(r.flags) {
		return w
	}
	return &seampb.Write{Key: w.Key, Step: &seampb.SessionStep{
		Session: s.Session, Parts: s.Parts, Locks: s.Locks, Fenced: r.fenced, Refused: uint32(r.flags),
	}}
}

// anyFenceable reports whether a fence would keep out some write or lock.
func (q *Queue) anyFenceable() bool {
	return slices.ContainsFunc(q.writes, func(c Call) bool { return c.Request.Write.Step == nil || len(c.Request.Write.Step.Locks) > 0 })
}

// proposeSteps lets the steps past a fence, without their Locks.
func (q *Queue) proposeSteps() {
	var passing []Call
	fenced := slices.DeleteFunc(q.writes, func(c Call) bool {
		if c.Request.Write.Step != nil {
			passing = append(passing, c)
		}
		return c.Request.Write.Step != nil
	})
	q.writes = passing
	q.proposeWaitingWrites(true)
	q.writes = fenced
}

// disturbs reports whether a write in the log is likely to spoil a scan's seal.
func disturbs(w *seampb.Write) bool {
	s := w.Step
	return s == nil || s.Unlocks() || len(s.Locks) > 0 && !bytes.Equal(s.Fenced, fenceAll) && !bytes.Equal(s.Fenced, barAll)
}

// stepApplied completes the response to a step.
func (q *Queue) stepApplied(w *seampb.Write, response *seampb.Response) {
	if w.Step.Kind == seampb.SessionStep_COMMIT && response.Step.Status == seampb.StepReply_DONE {
		q.env.Counters.Transactions.Add(uint64(w.Step.Transactions))
	}
	if len(w.Step.Locks) > 0 && q.leading != nil {
		q.leading.rivals.note(w.Step, response.Step, q.host.Now(), 2*q.commits.hold(grace))
	}
	if w.Step.Unlocks() && q.leading != nil {
		q.leading.waits.noteUnlock(w.Step.Parts)
	}
	if len(w.Step.Parts) > 0 && q.raft.Replicator().Ration() != 0 {
		response.Step.Pause = int64(max(q.rate.nextRation()-q.host.Now(), 0))
	}
	// The store finds a key's range by itself, so nothing else would tell the coordinator of a split.
	if w.Step.Kind == seampb.SessionStep_EXCHANGE && !steps.Within(w.Step, q.machine.Span()) {
		response.Replica = &seampb.ReplicaInfo{Route: q.gate.View().Route()}
	}
	if lost := response.Step.GetLost(); len(lost) > 0 && !q.admitLoss(lost) {
		*response = seampb.Response{Error: &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: "the range is recording that it has lost a part"}}
	}
}

// admitLoss puts the range in doubt for parts that have committed and never applied, and reports whether it is so already.
// Until then their step gets no answer, and is sent again. Otherwise a repeat could be told from its record that all is well.
func (q *Queue) admitLoss(lost []byte) bool {
	doubt, data := &wire.Thresholds{Intact: steps.MaxTimestamp}, &q.machine.Data
	for p := range steps.Parts(lost) {
		doubt.Intact, doubt.Doubt = min(doubt.Intact, p.Grant), max(doubt.Doubt, p.Through)
	}
	if data.Doubt >= doubt.Doubt && data.Intact <= doubt.Intact {
		return true
	}
	q.env.Logger.Error("a transaction has committed, and its part has found no lock; the range is now in doubt (see seam doubt)",
		"range", q.rangeID, "after", doubt.Intact, "until", doubt.Doubt)
	q.host.Post(func() {
		if q.raft.Running() {
			q.raft.ProposeChange(&wire.Change{Thresholds: doubt})
		}
	})
	return false
}

// maxHeld bounds a range's records of locks, since every step looks at them all.
const maxHeld = 512

// shedLocks refuses the steps that would only add records beyond maxHeld. Those in the log count
// already, or a burst would all get in. Those whose homes seem to be away do not, or they would keep out everyone.
func (q *Queue) shedLocks(calls []Call) []Call {
	if !slices.ContainsFunc(calls, takesLocks) {
		return calls
	}
	room := maxHeld + q.leading.sweeper.stranded
	for range q.machine.Data.Locks.Each(locks.Held) {
		room--
	}
	for _, p := range q.proposed {
		room -= p.locking
	}
	return slices.DeleteFunc(calls, func(c Call) bool {
		if !takesLocks(c) {
			return false
		} else if room--; room >= 0 || len(c.Request.Write.Step.Parts) > 0 {
			return false
		}
		q.refuse(c, seampb.Error_OVERLOADED, whyTooManyLocks)
		return true
	})
}

func takesLocks(c Call) bool { return len(c.Request.Write.Step.GetLocks()) > 0 }

const whyTooManyLocks = "too many transactions are under way"
