package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

const (
	// parkTimeout is how long a call waits for a leader, a thaw or a split.
	parkTimeout = time.Second
	// followerTimeout is how long a follower holds a read that it is too far
	// behind for. It is short because another replica can answer.
	followerTimeout = 30 * time.Millisecond
	// cutOffTimeout is the same for any call, at a replica that is cut off.
	cutOffTimeout = 100 * time.Millisecond
	// maxWaiting bounds each of a replica's lists of calls.
	maxWaiting = 16 << 10
)

// requests is the calls that a replica holds. Each is in exactly one of its lists.
type requests struct {
	replica *Replica
	// writes wait for the end of the round, and proposed ones for their entry to be applied.
	writes   []Call
	proposed []proposal
	commits  commitTime
	pace     commitPace
	// appliedAt is when the log last got on.
	appliedAt time.Duration
	// lazyUntil is when the writes must be proposed, if they are all steps that may wait for an entry to ride in.
	lazyUntil time.Duration
	// Applying leaves answers and retries, which wait for the batch to be committed.
	// The log has shown the retries to have changed nothing.
	answers []answers
	retries []Call
	// parked calls wait for something to change, or for their timeout.
	parked []Call
	work   holdWork

	// At advanceAskedAt, a follower asked its leader to raise the closed timestamp to advanceAsked.
	advanceAsked   int64
	advanceAskedAt time.Duration
	// listingAllowedAt is when the range's holds may next be listed.
	listingAllowedAt time.Duration
}

// Handle takes a write, a range operation, or a read that Read told to wait.
// Call it on the worker.
func (r *Replica) Handle(c Call) { r.requests.handle(c) }

// Awaited reports whether any caller waits for what Apply would do. Call it on the worker.
func (r *Replica) Awaited() bool { return len(r.requests.proposed)+len(r.requests.parked) > 0 }

// NoteTimeout records, for status, that the leader could not serve a caller in time. It may be called from anywhere.
func (r *Replica) NoteTimeout() { r.timeouts.Add(1) }

// Abandon answers every call that the replica holds, because its store is closing.
func (r *Replica) Abandon() { r.requests.abandon() }

func (q *requests) handle(c Call) {
	r := q.replica
	if c.since == 0 {
		c.since = r.host.Now()
	}
	request, v := c.Request, r.View()
	followerRead := request.Read != nil && request.Read.Mode != seampb.Read_CURRENT
	switch {
	case r.gate.State() >= lifecycle.Destroyed, r.gate.State().HasData() && !r.machine.Span().Contains(request.Key()):
		r.host.Resubmit(c)
	case r.raft.Halted() != "":
		q.refuse(c, seampb.Error_UNAVAILABLE, "this replica has stopped at "+r.raft.Halted())
	case r.raft.Paused() && followerRead:
		q.refuse(c, seampb.Error_UNAVAILABLE, "this replica's data is damaged")
	case v.Unrecorded && (followerRead || len(r.raft.WaitingFor()) > 0):
		q.refuse(c, seampb.Error_UNAVAILABLE, "this replica restarted, and is waiting for its peers")
	case r.disputes(request):
		q.refuse(c, seampb.Error_UNAVAILABLE, whyDisputed)
	case followerRead:
		q.handleFollowerRead(c)
	case !r.gate.State().HasData() || !r.raft.Running():
		q.park(c, "this replica is being installed")
	case !r.raft.Leads():
		q.redirect(c)
	case request.RangeOp != nil && request.RangeOp.Kind == seampb.RangeOp_DESCRIBE && r.raft.Serving():
		q.describe(c)
	case !r.raft.Serving() || !r.raft.HasQuorum():
		q.park(c, "no majority is reachable")
	case r.diverged():
		q.park(c, "this replica's data is wrong, and another is to lead")
	case r.gate.State() == lifecycle.Frozen:
		q.park(c, "it is being merged")
	case request.Read.GetFix() != nil:
		q.handleFix(c)
	case request.Read != nil:
		q.handleCurrentRead(c)
	case request.Write != nil:
		q.handleWrite(c)
	default:
		q.handleRangeOp(c)
	}
}

func (q *requests) redirect(c Call) {
	if !q.replica.raft.HasLeader() {
		q.park(c, "it has no leader")
		return
	}
	// The caller may be here because the leader's store has no such leader.
	q.replica.raft.ProbeLeader()
	q.refuse(c, seampb.Error_REDIRECT, "this replica does not lead")
}

func (q *requests) refuse(c Call, code seampb.Error_Code, why string) {
	r := q.replica
	r.env.Counters.Refused.Add(1)
	route := r.View().Route()
	if hint := r.env.Directory.Lookup(c.Request.Key()); hint.GetRange().GetGeneration() > route.GetRange().GetGeneration() {
		route = hint
	}
	c.Refuse(code, route, "range %d: %s", r.rangeID, why)
}

// park holds a call until something changes, or refuses it once it has waited enough.
func (q *requests) park(c Call, why string) {
	r := q.replica
	limit := parkTimeout
	if read := c.Request.Read; read != nil && read.Mode != seampb.Read_CURRENT && !r.raft.Serving() {
		limit = followerTimeout
	} else if r.raft.CutOff() {
		limit = cutOffTimeout
	} else if c.arrived != 0 && r.machine.Data.Closed < r.oldestCurrent(c.Request.Read, c.arrived) && !r.raft.GivingWay() && r.gate.State() == lifecycle.Live {
		limit = q.entryTimeout() // it waits for an entry, as a write does, and a retry would need another
	}
	switch {
	case r.clock.Due(c.since + limit):
		if limit >= parkTimeout && r.raft.Leads() && q.fails(c) {
			r.NoteTimeout()
		}
		q.refuse(c, seampb.Error_UNAVAILABLE, why)
	case len(q.parked) >= maxWaiting:
		q.refuse(c, seampb.Error_OVERLOADED, why)
	default:
		q.parked = append(q.parked, c)
	}
}

// parkBlameless is park for a wait that says nothing of the range's health.
func (q *requests) parkBlameless(c Call, why string) {
	c.blameless = true
	q.park(c, why)
}

// fails reports whether a sound range would have served a call by now, whatever its callers did. A caller may
// hold keys for as long as it likes, so a wait for those counts only while a recovery goes unanswered. Nor need a range
// soon serve an operation on itself, a wide scan's step, which gives way to writers, or a read that may be of the future.
func (q *requests) fails(c Call) bool {
	if r := q.replica; c.waiting != nil && r.raft.Serving() {
		return r.leading.contention.recoveryIsLate
	}
	read := c.Request.Read
	return !c.blameless && (c.Request.Write != nil || read != nil && read.Mode == seampb.Read_CURRENT && read.Fix == nil)
}

// unpark gives every waiting call another try.
func (q *requests) unpark() {
	calls := q.parked
	q.parked = nil
	if l := q.replica.leading; l != nil && len(calls) > 0 {
		l.contention.claims = nil // each will say so again
	}
	for _, c := range calls {
		q.handle(c)
	}
}

// startOver handles every waiting call again, after a change of term or leader.
func (q *requests) startOver() {
	q.parked, q.writes, q.advanceAsked = append(q.parked, q.writes...), nil, 0
	q.unpark()
}

func (q *requests) expire() {
	r := q.replica
	q.unpark()
	if len(q.proposed) == 0 {
		return
	}
	givingWay, timeout := r.raft.GivingWay(), q.entryTimeout()
	q.proposed = slices.DeleteFunc(q.proposed, func(p proposal) bool {
		deadline := max(p.at, q.appliedAt) + timeout
		if givingWay {
			deadline = p.at + parkTimeout // another replica may well be able to say what became of it
		}
		expired := r.clock.Due(deadline)
		if expired {
			if r.raft.Leads() && len(p.calls) > 0 {
				r.NoteTimeout()
			}
			q.giveUp(p.calls)
		}
		return expired
	})
}

func (q *requests) abandon() {
	for _, p := range q.proposed {
		q.giveUp(p.calls)
	}
	for _, a := range q.answers {
		q.giveUp(a.calls)
	}
	for _, c := range slices.Concat(q.parked, q.writes, q.retries) {
		q.refuse(c, seampb.Error_UNAVAILABLE, "the store is closing")
	}
}

// release lets go of everything in flight, because the log is about to be
// replaced or dropped.
func (q *requests) release() {
	for _, p := range q.proposed {
		q.giveUp(p.calls)
	}
	q.parked = slices.Concat(q.parked, q.writes, q.retries)
	q.proposed, q.writes, q.retries = nil, nil, nil
	q.unpark()
}

// answersInDispute reports whether a disputed range may serve a read. A digest tells only of its own replica.
func answersInDispute(read *seampb.Read) bool {
	return read.Shape == seampb.Read_DIGEST || read.Shape == seampb.Read_BOUNDS && read.Fix == nil
}

// disputes reports whether a dispute keeps the range from serving a request.
func (r *Replica) disputes(request *seampb.Request) bool {
	return r.machine.State.GetDisputed() &&
		(request.Read != nil && !answersInDispute(request.Read) || request.Write != nil)
}

const whyDisputed = "its replicas hold different data, and nothing shows which is right"
