package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
)

const (
	// patience is how long a call waits for a leader, a thaw or a split.
	patience = time.Second
	// followerPatience is how long a follower holds a read that it is too far
	// behind for. It is short because another replica can answer.
	followerPatience = 30 * time.Millisecond
	// cutOffPatience is the same for any call, at a replica that is cut off.
	cutOffPatience = 100 * time.Millisecond
	// maxWaiting bounds each of a replica's lists of calls.
	maxWaiting = 16 << 10
)

// Responder receives the response to a request exactly once, on any goroutine.
// It must not block.
type Responder interface {
	Respond(*seampb.Response)
}

// Call is a request on its way through a store.
type Call struct {
	Request *seampb.Request
	To      Responder

	// since is when it first reached a worker.
	since time.Duration
	// A current read waits for index, which was the commit index of the range
	// ofRange in term at some moment after the read arrived.
	ofRange, term, index uint64
	// arrived is the cluster's clock when a current read first had to wait, or 0.
	arrived int64
}

// arrival returns the moment by which a current read judges last to be too old. If that
// moved on while the read waited, a range with slow commits would never catch up with it.
func (c *Call) arrival(now int64) int64 {
	if c.arrived == 0 || now < c.arrived {
		c.arrived = now
	}
	return c.arrived
}

// Respond answers the call.
func (c Call) Respond(response *seampb.Response) {
	response.Tag = c.Request.Tag
	c.To.Respond(response)
}

// Refuse answers the call with an error and, if it is not nil, a better route.
func (c Call) Refuse(code seampb.Error_Code, route *seampb.Route, format string, args ...any) {
	c.Respond(&seampb.Response{Error: &seampb.Error{Code: code, Route: route, Message: fmt.Sprintf(format, args...)}})
}

func (r *Replica) refuse(c Call, code seampb.Error_Code, why string) {
	r.env.Counters.Refused.Add(1)
	route := r.View().Route()
	if hint := r.env.Directory.Lookup(c.Request.Key()); hint.GetRange().GetGeneration() > route.GetRange().GetGeneration() {
		route = hint
	}
	c.Refuse(code, route, "range %d: %s", r.rangeID, why)
}

// Handle takes a write, a range operation, or a read that Read told to wait.
// It keeps or answers the call as its last step, so after a LogFailure the call
// is still the caller's. Call it on the worker.
func (r *Replica) Handle(c Call) {
	if c.since == 0 {
		c.since = r.host.Now()
	}
	request, v := c.Request, r.View()
	followerRead := request.Read != nil && request.Read.Mode != seampb.Read_CURRENT
	switch {
	case r.state >= Destroyed, r.state.HasData() && !r.desc().Span().Contains(request.Key()):
		r.host.Resubmit(c)
	case r.halted != "":
		r.refuse(c, seampb.Error_UNAVAILABLE, "this replica has stopped at "+r.halted)
	case v.Unrecorded && (followerRead || len(r.WaitingFor()) > 0):
		r.refuse(c, seampb.Error_UNAVAILABLE, "this replica restarted, and is waiting for its peers")
	case followerRead:
		r.handleFollowerRead(c)
	case !r.state.HasData() || r.raft == nil:
		r.park(c, "this replica is being installed")
	case r.raft.leader == nil:
		r.redirect(c)
	case request.RangeOp != nil && request.RangeOp.Kind == seampb.RangeOp_DESCRIBE && r.serving():
		r.describe(c)
	case !r.serving() || !r.raft.leader.quorum:
		r.park(c, "no majority is reachable")
	case r.outvoted():
		r.park(c, "this replica's data is wrong, and another is to lead")
	case r.state == Frozen:
		r.park(c, "it is being merged")
	case request.Read.GetFix() != nil:
		r.handleFix(c)
	case request.Read != nil:
		r.handleCurrentRead(c)
	case request.Write != nil:
		r.handleWrite(c)
	default:
		r.handleRangeOp(c)
	}
}

func (r *Replica) redirect(c Call) {
	if r.raft.lead == 0 {
		r.park(c, "it has no leader")
		return
	}
	// The caller may be here because the leader's store has no such leader.
	r.probeLeader()
	r.refuse(c, seampb.Error_REDIRECT, "this replica does not lead")
}

// park holds a call until something changes, or refuses it once it has waited enough.
func (r *Replica) park(c Call, why string) {
	limit := patience
	if read := c.Request.Read; read != nil && read.Mode != seampb.Read_CURRENT && !r.serving() {
		limit = followerPatience
	} else if r.cutOff() {
		limit = cutOffPatience
	} else if c.arrived != 0 && r.data.Closed < r.oldestCurrent(c.arrived) && r.leads() && r.healthy() && r.state == Live {
		limit = proposalTimeout // it waits for an entry, as a write does, and a retry would need another
	}
	switch {
	case r.due(c.since + limit):
		r.refuse(c, seampb.Error_UNAVAILABLE, why)
	case len(r.parked) >= maxWaiting:
		r.refuse(c, seampb.Error_OVERLOADED, why)
	default:
		r.parked = append(r.parked, c)
	}
}

// cutOff reports whether the replica is out of touch with a majority, which may
// well have a leader of its own.
func (r *Replica) cutOff() bool {
	if r.leads() {
		return !r.raft.leader.quorum
	}
	return r.raft != nil && r.layout != nil && r.raft.lead == 0 && !r.members().Majority(r.membersAtLeast(peers.Sick))
}

// unpark gives every waiting call another try.
func (r *Replica) unpark() {
	calls := r.parked
	r.parked = nil
	defer func() { r.parked = append(r.parked, calls...) }() // none, but for a LogFailure
	for ; len(calls) > 0; calls = calls[1:] {
		r.Handle(calls[0])
	}
}

func (r *Replica) expireCalls() {
	r.unpark()
	timeout := proposalTimeout
	if len(r.proposed) > 0 && !(r.leads() && r.raft.leader.quorum && r.healthy()) {
		timeout = patience // another replica may well be able to say what became of them
	}
	r.proposed = slices.DeleteFunc(r.proposed, func(p proposal) bool {
		expired := r.due(p.at + timeout)
		if expired {
			r.giveUp(p.calls)
		}
		return expired
	})
}

// Abandon answers every call that the replica holds, because its store is closing.
func (r *Replica) Abandon() {
	for _, p := range r.proposed {
		r.giveUp(p.calls)
	}
	for _, a := range r.outcome.answers {
		r.giveUp(a.calls)
	}
	for _, c := range slices.Concat(r.parked, r.writes, r.outcome.retries) {
		r.refuse(c, seampb.Error_UNAVAILABLE, "the store is closing")
	}
}

// releaseCalls lets go of everything in flight, because the log is about to be
// replaced or dropped.
func (r *Replica) releaseCalls() {
	for _, p := range r.proposed {
		r.giveUp(p.calls)
	}
	r.parked = slices.Concat(r.parked, r.writes, r.outcome.retries)
	r.proposed, r.writes, r.outcome.retries = nil, nil, nil
	r.unpark()
}
