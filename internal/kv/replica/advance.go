package replica

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A read that cannot pass the gate waits here. If the closed timestamp is too early for it,
// the leader appends an empty entry that raises it (R1).

func (q *requests) handleCurrentRead(c Call) {
	r := q.replica
	if c.ofRange != r.rangeID || c.term != r.raft.Term() {
		c.ofRange, c.term, c.index = r.rangeID, r.raft.Term(), r.raft.Committed()
	}
	now := c.arrival(r.env.Peers.Now())
	if _, ok := r.closedFor(r.View(), c.Request.Read, c.index, now); ok {
		q.passHolds(c, now)
		return
	}
	if oldest := r.earliestFor(c.Request.Read, now); r.machine.Data.Closed < oldest {
		c.blameless = c.blameless || oldest > r.env.Peers.Limit()
		q.advanceTo(oldest)
	}
	q.park(c, "the leader is behind in applying its log")
}

func (q *requests) handleFollowerRead(c Call) {
	r := q.replica
	read := c.Request.Read
	now, sure := r.env.Peers.Time()
	if _, hopeless := r.check(r.View(), read, now); hopeless != "" {
		r.host.Resubmit(c)
		return
	}
	if _, ready := r.closedFor(r.View(), read, 0, now); ready {
		q.passHolds(c, now)
		return
	}
	need := read.Timestamp
	if read.Mode == seampb.Read_RECENT {
		if !sure {
			q.awaitTime(c)
			return
		}
		need = max(now-recentAge/2, r.machine.Data.Closed+1)
	}
	q.seekAdvance(need)
	q.park(c, "this replica has not reached the timestamp")
}

// awaitTime parks a call for which the store is not sure enough of the time.
func (q *requests) awaitTime(c Call) {
	q.replica.clock.WakeIn(followerTimeout)
	q.park(c, "this node is unsure of the time")
}

// seekAdvance sets about raising the closed timestamp.
func (q *requests) seekAdvance(to int64) {
	switch r := q.replica; {
	case !r.raft.HasLeader() || r.gate.State() != lifecycle.Live:
	case r.raft.Leads():
		q.advanceTo(to)
	case q.advanceAsked <= r.machine.Data.Closed || r.host.Now() >= q.advanceAskedAt+followerTimeout:
		q.advanceAsked, q.advanceAskedAt = to, r.host.Now()
		r.raft.AskToAdvance(to)
	case to > q.advanceAsked:
		r.clock.WakeAt(q.advanceAskedAt + followerTimeout)
	}
}

// advanceTo makes sure that an entry will raise the closed timestamp that far, and that
// the followers hear promptly when it has. No request raises it past the clock's limit.
func (q *requests) advanceTo(to int64) {
	r := q.replica
	l, now := r.leading, r.env.Peers.Now()
	if r.gate.State() != lifecycle.Live {
		return
	}
	q.hurry() // a follower may be waiting for a Resolve
	if limit := max(r.env.Peers.Limit(), r.machine.Data.Closed+1); to > limit {
		r.clock.WakeIn(min(time.Duration(to-limit), parkTimeout)) // for the calls that wait
		return
	}
	// An entry comes to nothing if a split or a Freeze gets in before it, so only
	// one that is yet to be applied can be counted on.
	coming := to <= l.newestProposed && r.raft.Applied().Index < l.newestIndex
	if to > r.machine.Data.Closed && !coming {
		q.proposeWrites(&wire.Writes{Proposed: max(now, to)})
	}
	r.raft.HurryNotices()
}
