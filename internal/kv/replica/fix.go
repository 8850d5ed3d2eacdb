package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A current scan of several ranges needs an instant at which all of them stood still
// (R23). Its caller notes each one's last, and then has each sealed: an empty entry
// raises last to the scan's timestamp, and applying it shows whether any write came
// between. So the proof is the order of the log, whoever leads and whatever has split
// or merged. A fence (fence.go) only makes it likely that no write did come.

// sealed reports whether a step is a seal with no fence to lift, nothing to raise and
// plainly no write to find. It is then a current read like any other.
func (v *View) sealed(read *seampb.Read) bool {
	fix := read.Fix
	return fix.Step == seampb.Fix_SEAL && fix.Fence == 0 && fix.Since == v.Closed && read.Timestamp <= v.Closed
}

func (r *Replica) handleFix(c Call) {
	switch c.Request.Read.Fix.Step {
	case seampb.Fix_LOOK:
		r.handleLook(c)
	case seampb.Fix_FENCE:
		r.handleFence(c)
	case seampb.Fix_SEAL:
		r.handleSeal(c)
	}
}

// handleLook needs no majority to confirm it: if it is out of date, the seal fails.
func (r *Replica) handleLook(c Call) {
	f := &r.raft.leader.fences
	if oldest := r.oldestCurrent(c.arrival(r.env.Peers.Now())); r.data.Closed < oldest {
		r.advanceTo(oldest)
		r.park(c, "the leader is behind in applying its log")
	} else if f.blocking() { // or overlapping scans would keep the writers waiting in turn
		r.park(c, "another scan has fenced it")
	} else {
		c.Respond(r.bounded(c, &seampb.Response{Written: r.written(c.Request.Read), Rest: int64(f.rest(r.host.Now()))}))
	}
}

func (r *Replica) handleFence(c Call) {
	fix := c.Request.Read.Fix
	writes := func(p proposal) bool { return len(p.writes.Writes) > 0 }
	switch {
	case !r.raft.leader.fences.put(fix.Fence, c.since, time.Duration(fix.Hold), r.host.Now()):
		r.refuse(c, seampb.Error_OVERLOADED, "too many scans have fenced it")
	case slices.ContainsFunc(r.proposed, writes):
		r.park(c, "its writes are slow to commit")
	default:
		c.Respond(r.bounded(c, &seampb.Response{}))
	}
}

// handleSeal lets the writes go at once, since they enter the log behind the seal. If
// none is waiting it may put off its entry, so that a wide scan's thousands of entries
// do not delay the lifting of its other fences.
func (r *Replica) handleSeal(c Call) {
	read, f := c.Request.Read, &r.raft.leader.fences
	f.lift(read.Fix.Fence)
	if len(r.writes) == 0 && !r.due(c.since+min(time.Duration(read.Fix.Hold), patience/2)) {
		f.sealParked = true
		r.park(c, "its seal was put off")
		return
	}
	r.host.Schedule(r)
	if read.Timestamp > max(r.env.Peers.Limit(), r.data.Closed) {
		r.wakeIn(followerPatience)
		r.park(c, "the timestamp is ahead of the clock")
		return
	}
	entry := &wire.Writes{Proposed: read.Timestamp}
	index, ok := r.proposeWrites(entry)
	if !ok {
		r.refuse(c, seampb.Error_OVERLOADED, "the log cannot take an entry now")
		return
	}
	r.proposed = append(r.proposed, proposal{position{index, r.meta.Term}, r.host.Now(), entry, []Call{c}})
	r.wakeIn(proposalTimeout)
}

// applyAdvance applies an entry that only raises last, and answers the seal that it
// was proposed for, if any.
func (r *Replica) applyAdvance(to int64, seals []Call) {
	parts := r.lullParts()
	r.data.Closed = max(r.data.Closed, to)
	r.resumeLull(parts)
	for _, c := range seals {
		if !r.desc().Span().Contains(c.Request.Key()) { // a split came first
			r.outcome.retries = append(r.outcome.retries, c)
			continue
		}
		responses := []seampb.Response{{Changed: r.written(c.Request.Read) > c.Request.Read.Fix.Since}}
		r.bounded(c, &responses[0])
		r.outcome.answers = append(r.outcome.answers, answers{[]Call{c}, responses})
	}
}

// bounded adds to a response the range's timestamp, and how far the range reaches.
func (r *Replica) bounded(c Call, response *seampb.Response) *seampb.Response {
	_ = eval.Scan(nil, r.desc().Span(), r.data.Closed, c.Request.Read, response) // it reads no data
	return response
}
