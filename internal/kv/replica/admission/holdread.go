package admission

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// A key that a transaction holds for writing may yet get a version beneath the closed
// timestamp, at any time after the hold's vote. So a read must keep clear of holds (R28).

const (
	// maxListed is the most holds in one response.
	maxListed = 1024
	// A listing is made on the worker. After one of more than cheapListing bytes, the next
	// must wait restPerListed for each, which is many times what they took.
	cheapListing, restPerListed = 16 << 10, 20 * time.Nanosecond
	// askForNewsEvery is how often a follower whose reads wait for holds reminds its leader.
	askForNewsEvery = 4 * time.Millisecond
)

func legOf(read *seampb.Read) *seampb.Leg {
	if read.Shape == seampb.Read_GET {
		return &seampb.Leg{Key: read.Key}
	}
	return &seampb.Leg{Key: read.Key, End: append([]byte{}, read.End...)}
}

// avoidHolds is timestampFor for a read that could be answered at a timestamp if nothing were held.
func avoidHolds(v *lifecycle.View, c *Call, at, now int64) (int64, bool) {
	read := c.Request.Read
	doubt := v.Holds.Doubt(legOf(read))
	if read.Changes.GetRecords() {
		doubt = v.Holds.Unstored()
	}
	switch {
	case doubt == 0, read.Describe:
		return at, true
	case read.Mode == seampb.Read_AT:
		return at, at <= doubt
	case read.Mode == seampb.Read_RECENT:
		return doubt, doubt >= v.GCThreshold && now-doubt <= recentAge
	}
	// Any of the transactions may have been acknowledged. Only a snapshot can do without the later ones.
	w := c.waiting
	return at, read.Snapshot && read.Shape == seampb.Read_BOUNDS && w != nil && w.generation == v.RangeState.Range.Generation && doubt > w.found
}

// passHolds takes a read that only holds can keep from the gate.
func (q *Queue) passHolds(c Call, now int64) {
	if !q.admitWork(&c) {
		return
	}
	read := c.Request.Read
	v := q.gate.View()
	if _, ok := q.timestampFor(v, &c, c.index, now); ok {
		q.host.Resubmit(c)
		return
	}
	q.noteConflict(&c)
	if w := c.waiting; w.generation != v.RangeState.Range.Generation {
		w.generation, w.found = v.RangeState.Range.Generation, v.Closed()
	}
	if read.Mode != seampb.Read_CURRENT || read.Snapshot {
		q.seekResolve()
	} else if l := legOf(read); q.contend(c, l) {
		for h := range v.Holds.On(l) {
			if len(h.Leg.Writes) > 0 {
				q.wound(c, h)
			}
		}
	}
	q.park(c, "a transaction holds the key")
}

// seekResolve has the leader propose the Resolves that it is putting off, and say promptly when they
// have committed. That is all that a request to advance does, if it is for no later timestamp.
func (q *Queue) seekResolve() {
	if q.raft.Leads() {
		q.hurry()
	} else if q.clock.Due(q.advanceAskedAt + askForNewsEvery) {
		q.seekAdvance(q.machine.Data.Closed)
		q.clock.WakeIn(askForNewsEvery)
	}
}

func (q *Queue) listHolds(c Call, op *seampb.RangeOp) {
	if q.host.Now() < q.listingAllowedAt {
		q.refuse(c, seampb.Error_OVERLOADED, "its holds have just been listed")
		return
	}
	response, copied := &seampb.Response{Timestamp: q.machine.Data.Closed}, 0
	if end := q.machine.Desc().End; keys.CompareEnds(end, op.Boundary) < 0 {
		response.Resume = end
	}
	for h := range q.machine.Data.Holds.Holds().On(&seampb.Leg{Key: op.Key, End: append([]byte{}, op.Boundary...)}) {
		if response.More = len(response.Holds) == maxListed; response.More {
			break
		}
		listed := h.CloneVT()
		copied += listed.SizeVT() + (2+len(listed.Leg.Writes))*seampb.PartBytes
		listed.Age = int64(q.host.Now() - h.At)
		for _, w := range listed.Leg.Writes {
			w.Value = nil
		}
		response.Holds = append(response.Holds, listed)
	}
	if copied > cheapListing {
		q.listingAllowedAt = q.host.Now() + time.Duration(copied)*restPerListed
	}
	c.Respond(response)
}
