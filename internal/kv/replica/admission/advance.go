package admission

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A read that cannot pass the gate waits here. If the closed timestamp is too early for it,
// the leader appends an empty entry that raises it (R1).

func (q *Queue) handleCurrentRead(c Call) {
	if c.ofRange != q.rangeID || c.term != q.raft.Term() {
		c.ofRange, c.term, c.index = q.rangeID, q.raft.Term(), q.raft.Committed()
	}
	now := c.arrival(q.env.Peers.Now())
	if _, ok := q.closedFor(q.gate.View(), c.Request.Read, c.index, now); ok {
		q.passLocks(c, now)
		return
	}
	if oldest := q.earliestFor(c.Request.Read, now); q.machine.Data.Closed < oldest {
		c.blameless = c.blameless || oldest > q.env.Peers.Limit()
		q.AdvanceTo(oldest)
	}
	q.park(c, "the leader is behind in applying its log")
}

func (q *Queue) handleFollowerRead(c Call) {
	read := c.Request.Read
	now, sure := q.env.Peers.RecentTime()
	if _, hopeless := q.check(q.gate.View(), read, now); hopeless != "" {
		q.host.Resubmit(c)
		return
	}
	if _, ready := q.closedFor(q.gate.View(), read, 0, now); ready {
		q.passLocks(c, now)
		return
	}
	if read.Settled && q.raft.Serving() {
		q.handleSettledRead(c)
		return
	}
	need := read.Timestamp
	if read.Mode == seampb.Read_RECENT || need <= q.machine.Data.Closed && q.mayMissRestore(q.gate.View(), read) {
		if !sure {
			q.awaitTime(c)
			return
		}
		need = max(now-recentAge/2, q.machine.Data.Closed+1, q.env.Peers.RecentFrom())
	}
	if q.raft.CanApply() { // it may have put that off
		q.owner.Schedule()
	}
	q.seekAdvance(need)
	q.park(c, "this replica has not reached the timestamp")
}

// handleSettledRead takes a read at a timestamp that floors have closed, though the range has not (R70). Every write up
// to that had committed before the caller asked, so a current read finds them all (R2). Like a snapshot, it claims no keys.
func (q *Queue) handleSettledRead(c Call) {
	c.Request = c.Request.CloneVT() // a caller inside the node may send its own again
	read := c.Request.Read
	read.Mode, read.Snapshot, read.AnyAge = seampb.Read_CURRENT, true, true
	q.Handle(c)
}

// awaitTime parks a call for which the store is not sure enough of the time.
func (q *Queue) awaitTime(c Call) {
	q.clock.WakeIn(followerTimeout)
	q.park(c, "this node is unsure of the time")
}

// seekAdvance sets about raising the closed timestamp.
func (q *Queue) seekAdvance(to int64) {
	switch {
	case !q.raft.HasLeader() || q.gate.State() != lifecycle.Live:
	case q.raft.Leads():
		q.AdvanceTo(to)
	case q.advanceAsked <= q.machine.Data.Closed || q.host.Now() >= q.advanceAskedAt+followerTimeout:
		q.advanceAsked, q.advanceAskedAt = to, q.host.Now()
		q.raft.Elector().AskToAdvance(to)
	case to > q.advanceAsked:
		q.clock.WakeAt(q.advanceAskedAt + followerTimeout)
	}
}

// AdvanceTo makes sure that an entry will raise the closed timestamp that far, and that
// the followers hear promptly when it has. No request raises it past the clock's limit.
func (q *Queue) AdvanceTo(to int64) {
	if q.gate.State() != lifecycle.Live {
		return
	}
	if limit := max(q.env.Peers.Limit(), q.machine.Data.Closed+1); to > limit {
		q.clock.WakeIn(min(time.Duration(to-limit), parkTimeout)) // for the calls that wait
		return
	}
	if !q.willClose(to) {
		q.proposeWrites(&wire.Writes{Proposed: max(q.env.Peers.Now(), to)})
	}
	q.raft.Replicator().HurryNotices()
}

// willClose reports whether the log already raises the closed timestamp so far.
func (q *Queue) willClose(to int64) bool {
	// An entry comes to nothing if a split or a Freeze gets in before it, so only
	// one that is yet to be applied can be counted on.
	l := q.leading
	coming := to <= l.newestProposed && q.raft.Applied().Index < l.newestIndex
	return to <= q.machine.Data.Closed || coming
}

// LogFloor has the range close its store's floor, ahead of a change. After that its keys may be in another range, or
// its leader elected by other voters or disks, which have promised nothing (R70). It reports whether the log had room.
//
// Unlike a read, it cannot try again. So it counts on no entry that is under way, whose writes may all close nothing.
func (q *Queue) LogFloor() (ok bool) {
	floor := q.env.Floor.Get()
	if ok = floor <= q.machine.Data.Closed; !ok {
		_, ok = q.proposeWrites(&wire.Writes{Proposed: floor})
	}
	return ok
}
