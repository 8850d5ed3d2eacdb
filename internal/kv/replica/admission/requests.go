package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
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

// Queue is the calls that a replica holds. Each is in exactly one of its lists.
type Queue struct {
	Reader
	clock   *storeenv.Alarm
	machine *apply.Machine
	// leading is valid only while the replica leads.
	leading *leadership
	// writes wait for the end of the round, and proposed ones for their entry to be applied.
	writes   []Call
	proposed []*Proposal
	commits  commitTime
	pace     commitPace
	// reach is no earlier than the closed timestamp will be after those.
	reach int64
	rate  writeRate
	// appliedAt is when the log last got on.
	appliedAt time.Duration
	// Applying leaves answers and retries, which wait for the batch to be committed.
	// The log has shown the retries to have changed nothing.
	answers []*Proposal
	retries []Call
	// parked calls wait for something to change, or for their timeout.
	parked []Call
	// lackedRoom is set if the last round left writes waiting for room in the log.
	lackedRoom bool

	// At advanceAskedAt, a follower asked its leader to raise the closed timestamp to advanceAsked.
	advanceAsked   int64
	advanceAskedAt time.Duration
	// listingAllowedAt is when the range's locks may next be listed.
	listingAllowedAt time.Duration

	shared *Shared
	// These are its parts of the totals in Shared.
	countedLocks, countedFew, countedMany int64
	// recovering is its part of Shared.recovering.
	recovering int64
}

// Awaited reports whether any caller waits for entries to be applied.
func (q *Queue) Awaited() bool { return len(q.proposed)+len(q.parked) > 0 }

// PrefetchAwaited fetches what Awaited reads.
func (q *Queue) PrefetchAwaited() {
	if q != nil { // or the compiler would find that out by a load, and wait for it
		prefetch.Value(&q.proposed)
		prefetch.Value(&q.parked)
	}
}

// HasWrites reports whether any wait for ProposeWaiting.
func (q *Queue) HasWrites() bool { return len(q.writes) > 0 }

// Prefetch fetches what a write will use, and the queue points to.
func (q *Queue) Prefetch() {
	prefetch.Value(q.leading)
	prefetch.Next(q.writes)
	prefetch.Slice(q.proposed[:cap(q.proposed)])
	prefetch.Next(q.answers)
}

// PrefetchProposal fetches what applying and answering the next entry will use, if it was proposed here. It has the depths 0 and 1.
func (q *Queue) PrefetchProposal(depth int) {
	if len(q.proposed) == 0 {
		return
	} else if p := q.proposed[0]; depth == 0 {
		prefetch.Value(p)
	} else if len(p.calls) > 0 {
		p.calls[0].Prefetch()
	}
}

// Elected begins a term in which the replica leads, and a controller decides for it.
func (q *Queue) Elected(c *controller.Controller) {
	r := surroundings{q.env, q.host, q.clock, q.raft, q.machine, &q.commits, &q.pace}
	q.leading = &leadership{
		Controller: c,
		scans:      scanFences{surroundings: r, fences: fences{savedFrom: q.host.Now()}},
		sweeper:    sweeper{surroundings: r, shared: q.shared},
	}
	q.leading.waits = lockWaits{surroundings: r, sweeper: &q.leading.sweeper}
}

// Handle takes a write, a range operation, or a read that Read told to wait.
func (q *Queue) Handle(c Call) {
	if c.since == 0 {
		c.since = q.host.Now()
	}
	switch request := c.Request; {
	case q.turnsAway(&c):
	case request.Read != nil && request.Read.Mode != seampb.Read_CURRENT:
		q.handleFollowerRead(c)
	case q.awaitsLeader(c):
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

// turnsAway reports whether a call is not for this replica as it stands, and has then refused it or passed it on.
func (q *Queue) turnsAway(call *Call) bool {
	request, v := call.Request, q.gate.View()
	followerRead := request.Read != nil && request.Read.Mode != seampb.Read_CURRENT
	closed := q.machine.State.WhyClosed(request)
	if closed != "" && request.Write.Kind() == seampb.LoadWrite && !call.phaseTried {
		// A deposed leader may have missed the start of the restore, and a refusal is final. The log applies no load in another phase.
		closed, call.phaseTried = "", true
	}
	switch {
	case q.gate.State() >= lifecycle.Destroyed, q.gate.State().HasData() && !q.machine.Span().Contains(request.Key()):
		q.host.Resubmit(*call)
	case q.raft.Halted() != "":
		q.refuse(*call, seampb.Error_UNAVAILABLE, "this replica has stopped at "+q.raft.Halted())
	case q.raft.Paused() && followerRead:
		q.refuse(*call, seampb.Error_UNAVAILABLE, seampb.WhyPaused)
	case v.Unrecorded && (followerRead || len(q.raft.Tally().Wait().Stores) > 0):
		q.refuse(*call, seampb.Error_UNAVAILABLE, cmp.Or(q.raft.Tally().WhyWaiting(), "this replica restarted, and is waiting for its peers"))
	case q.disputes(request):
		q.refuse(*call, seampb.Error_UNAVAILABLE, whyDisputed)
	case (followerRead || q.raft.Leads()) && q.withholds(v, request):
		q.refuse(*call, seampb.Error_UNAVAILABLE, "this replica is from an earlier release, and has yet to match a peer's")
	case followerRead && closed != "" && !q.raft.Serving(): // it may only be behind
		q.refuse(*call, seampb.Error_UNAVAILABLE, closed)
	case closed != "" && q.raft.Serving() && (followerRead || q.raft.Replicator().HasQuorum()):
		q.refuse(*call, seampb.Error_CLOSED, closed)
	default:
		return false
	}
	return true
}

// awaitsLeader reports whether this replica cannot act as the leader now, and has then parked or redirected the call.
// A leader that has no quorum can still describe itself.
func (q *Queue) awaitsLeader(c Call) bool {
	switch request := c.Request; {
	case !q.gate.State().HasData() || !q.raft.Running():
		q.park(c, "this replica is being installed")
	case !q.raft.Leads():
		q.redirect(c)
	case request.RangeOp != nil && request.RangeOp.Kind == seampb.RangeOp_DESCRIBE && q.raft.Serving():
		q.describe(c)
	case !q.raft.Serving() || !q.raft.Replicator().HasQuorum():
		q.park(c, cmp.Or(q.raft.Tally().WhyWaiting(), "no majority is reachable"))
	case q.machine.State.HasDiverged(q.raft.ID()):
		q.park(c, "this replica's data is wrong, and another is to lead")
	case q.gate.State() == lifecycle.Frozen:
		q.park(c, "it is being merged")
	default:
		return false
	}
	return true
}

func (q *Queue) redirect(c Call) {
	if !q.raft.Elector().Wanted() { // it probes, since the caller may be here because the leader's store has no such leader
		q.park(c, cmp.Or(q.raft.Tally().WhyWaiting(), "it has no leader"))
		return
	}
	q.refuse(c, seampb.Error_REDIRECT, "this replica does not lead")
}

func (q *Queue) refuse(c Call, code seampb.Error_Code, why string) {
	q.env.Counters.Refused.Add(1)
	route := q.gate.View().Route()
	if hint := q.env.Directory.Lookup(c.Request.Key()); hint.GetRange().GetGeneration() > route.GetRange().GetGeneration() {
		route = hint
	}
	c.Refuse(code, route, "range %d: %s", q.rangeID, why)
}

// park holds a call until something changes, or refuses it once it has waited enough.
func (q *Queue) park(c Call, why string) {
	limit := parkTimeout
	c.rides = false
	if read := c.Request.Read; read != nil && read.Mode != seampb.Read_CURRENT && !q.raft.Serving() {
		limit = followerTimeout
	} else if q.raft.Elector().CutOff() {
		limit = cutOffTimeout
	} else if c.arrived != 0 && q.machine.Data.Closed < q.oldestCurrent(c.Request.Read, c.arrived) && !q.raft.Elector().GivingWay() && q.gate.State() == lifecycle.Live {
		limit = q.entryTimeout() // it waits for an entry, as a write does, and a retry would need another
	}
	if c.waiting != nil && q.leading != nil && limit >= parkTimeout {
		limit = max(limit, q.leading.waits.turnTakes()) // or its claim would lapse before its turn came
	}
	switch {
	case q.clock.Due(c.since + limit):
		if limit >= parkTimeout && q.raft.Leads() && q.fails(c) {
			q.NoteTimeout()
		}
		q.refuse(c, seampb.Error_UNAVAILABLE, why)
	case len(q.parked) >= maxWaiting:
		q.refuse(c, seampb.Error_OVERLOADED, why)
	default:
		q.parked = append(q.parked, c)
	}
}

// parkBlameless is park for a wait that says nothing of the range's health.
func (q *Queue) parkBlameless(c Call, why string) {
	c.blameless = true
	q.park(c, why)
}

// fails reports whether a sound range would have served a call by now, whatever its callers did. A caller may
// lock keys for as long as it likes, so a wait for those counts only while a recovery goes unanswered. Nor need a range
// soon serve an operation on itself, a wide scan's step, which gives way to writers, or a read that may be of the future.
func (q *Queue) fails(c Call) bool {
	if c.waiting != nil && q.raft.Serving() {
		return q.leading.sweeper.late
	}
	read := c.Request.Read
	return !c.blameless && (c.Request.Write != nil || read != nil && read.Mode == seampb.Read_CURRENT && read.Fix == nil)
}

// Unpark gives every waiting call another try.
func (q *Queue) Unpark() {
	calls := q.parked
	q.parked = nil
	for _, c := range calls {
		q.Handle(c)
	}
	q.parked = reuse(calls, q.parked)
}

// StartOver handles every waiting call again, after a change of term or leader.
func (q *Queue) StartOver() {
	if !q.raft.Leads() {
		q.leading = nil
	}
	q.parked, q.writes, q.advanceAsked = append(q.parked, q.writes...), nil, 0
	q.Unpark()
}

// Expire answers the calls that have waited too long.
func (q *Queue) Expire() {
	q.Unpark()
	if len(q.proposed) == 0 {
		return
	}
	givingWay, timeout := q.raft.Elector().GivingWay(), q.entryTimeout()
	q.proposed = slices.DeleteFunc(q.proposed, func(p *Proposal) bool {
		deadline := max(p.at, q.appliedAt) + timeout
		if givingWay {
			deadline = p.at + parkTimeout // another replica may well be able to say what became of it
		}
		expired := q.clock.Due(deadline)
		if expired {
			if q.raft.Leads() && len(p.calls) > 0 {
				q.NoteTimeout()
			}
			q.GiveUp(p)
		}
		return expired
	})
}

// Abandon answers every call, because the store is closing.
func (q *Queue) Abandon() {
	for _, p := range slices.Concat(q.proposed, q.answers) {
		q.GiveUp(p)
	}
	for _, c := range slices.Concat(q.parked, q.writes, q.retries) {
		q.refuse(c, seampb.Error_UNAVAILABLE, "the store is closing")
	}
}

// Release lets go of everything in flight, because the log is about to be
// replaced or dropped.
func (q *Queue) Release() {
	for _, p := range q.proposed {
		q.GiveUp(p)
	}
	q.parked = slices.Concat(q.parked, q.writes, q.retries)
	q.proposed, q.writes, q.retries = nil, nil, nil
	q.Unpark()
}

// answersInDispute reports whether a disputed range may serve a read. A digest tells only of its own replica.
func answersInDispute(read *seampb.Read) bool {
	return read.Shape == seampb.Read_DIGEST || read.Shape == seampb.Read_BOUNDS && read.Fix == nil
}

// disputes reports whether a difference between replicas keeps the range from serving a request.
func (q *Queue) disputes(request *seampb.Request) bool {
	stopped := q.machine.State.Stopped()
	if !stopped && !q.gate.View().Contested {
		return false
	} else if request.Write != nil {
		return stopped || !answersBlindly(request.Write)
	}
	return request.Read != nil && !answersInDispute(request.Read)
}

// answersBlindly reports whether a write gets the same answer whatever a replica holds.
func answersBlindly(w *seampb.Write) bool {
	m := w.Mutation
	return w.Kind() == seampb.MutationWrite && m.Kind == seampb.Mutation_PUT && len(m.Conditions) == 0 && !w.WantPrevious && !w.Replay && len(w.RequestId) == 0
}

// withholds reports whether a request must wait until the replica has matched a peer.
func (r *Reader) withholds(v *lifecycle.View, request *seampb.Request) bool {
	return r.env.Inherited.Overlaps(v.Span) && (request.Write != nil || request.Read != nil && !answersInDispute(request.Read))
}

const whyDisputed = "its replicas hold different data, and nothing shows which is right"

// leadership is what a replica has only while it leads, for one term.
type leadership struct {
	*controller.Controller
	scans   scanFences
	sweeper sweeper
	rivals  rivals
	waits   lockWaits
	// large allows for the writes in the entries up to examinedThrough.
	large           map[string]largeWrite
	examinedThrough uint64
	// The newest entry of writes is at newestIndex, and would raise the closed
	// timestamp to newestProposed.
	newestIndex    uint64
	newestProposed int64
}

// surroundings is what a leader's policies go by. They decide, and leave it to the queue to hold and answer calls.
type surroundings struct {
	env     *storeenv.Env
	host    Host
	clock   *storeenv.Alarm
	raft    Group
	machine *apply.Machine
	commits *commitTime
	pace    *commitPace
}

// doubted reports whether the replica's data is wrong, or may be.
func (q *Queue) doubted() bool { return q.machine.State.Doubts(q.raft.ID()) }
