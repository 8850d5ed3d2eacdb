package admission

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A locked key may yet get a version beneath the closed timestamp, at any time after its grant. So
// plain reads and writes must keep clear of locks (R27, R28). A busy key is locked again by the entry that unlocks
// it, and yet neither waits for more than one batch:
//
//   - A write rides in that entry, between its Unlocks and its Locks.
//   - A current read is answered as of the new grant.
//   - A span delete claims its keys, as does a scan that has waited for a while. Their Locks are then refused (R33).
//
// Add locks may overlap for ever. So a get or a write claims such a key at once. A get only keeps further locks from joining those that it has.

const (
	// maxListed is the most locks in one response.
	maxListed = 1024
	// A listing is made on the worker. After one of more than cheapListing bytes, the next
	// must wait restPerListed for each, which is many times what they took.
	cheapListing, restPerListed = 16 << 10, 20 * time.Nanosecond
	// askForNewsEvery is how often a follower whose reads wait for locks reminds its leader.
	askForNewsEvery = 4 * time.Millisecond
)

// waiting is what a call keeps while it waits for locks.
type waiting struct {
	// A current read found the locks up to a timestamp, in a generation of the range and a term.
	found            int64
	generation, term uint64
}

func extentOf(read *seampb.Read) steps.Extent {
	if read.Shape == seampb.Read_GET {
		return steps.Extent{Key: read.Key}
	}
	return steps.Over(keys.Span{Start: read.Key, End: read.End})
}

// foundBy returns the closed timestamp at which a call began to wait, or 0 if that says nothing of a view.
func (w *waiting) foundBy(v *lifecycle.View) int64 {
	if w == nil || w.generation != v.RangeState.Range.Generation || w.term != v.Term {
		return 0
	}
	return w.found
}

// avoidLocks is timestampFor for a read that could be answered at a timestamp if nothing were locked.
func avoidLocks(v *lifecycle.View, c *Call, at, now int64) (int64, bool) {
	read := c.Request.Read
	lock := v.Locks.Earliest(extentOf(read))
	switch {
	case lock == nil, read.Describe:
		return at, true
	case read.Mode == seampb.Read_AT, read.Settled:
		return at, at <= lock.Number
	case read.Mode == seampb.Read_RECENT:
		return lock.Number, lock.Number >= v.GCThreshold && now-lock.Number <= recentAge
	}
	// Any of the transactions may have committed. So the answer must be of a moment since
	// the read arrived at which none of its keys was locked. Only a snapshot can do without that.
	found, free := c.waiting.foundBy(v), v.Locks.Since()
	if read.Snapshot && read.Shape == seampb.Read_BOUNDS {
		return at, found != 0 && lock.Number > found
	} else if read.Shape == seampb.Read_GET && lock.FlagsOf(read.Key)&steps.Joined == 0 { // the key had no lock just before this one
		free = lock.Number
	}
	return free, found != 0 && free > found && free >= v.GCThreshold
}

// passLocks takes a read that only locks can keep from the gate.
func (q *Queue) passLocks(c Call, now int64) {
	v := q.gate.View()
	if _, ok := q.timestampFor(v, &c, c.index, now); ok {
		q.host.Resubmit(c)
		return
	}
	q.noteConflict(&c)
	if c.waiting.foundBy(v) == 0 {
		*c.waiting = waiting{v.Closed(), v.RangeState.Range.Generation, v.Term}
	}
	if !q.raft.Leads() && q.clock.Due(q.advanceAskedAt+askForNewsEvery) {
		q.seekAdvance(q.machine.Data.Closed) // which only has the leader say promptly what has committed
		q.clock.WakeIn(askForNewsEvery)
	}
	q.park(c, "a transaction has locked the key")
}

// awaitLocks parks a write that would be blocked, and reports whether it did.
// A named piece of a span delete first goes to the log once, where it may be found to be a repeat.
func (q *Queue) awaitLocks(c Call) bool {
	w := c.Request.Write
	if c.waiting == nil && eval.NamesPiece(w) || w.Load != nil || !eval.Blocked(q.machine.Data.Locks, w) {
		return false
	}
	q.noteConflict(&c)
	q.park(c, "a transaction has locked the key")
	return true
}

func (q *Queue) noteConflict(c *Call) {
	if c.waiting == nil {
		q.env.Counters.Conflicts.Add(1)
		c.waiting = new(waiting)
	}
}

// admitRiders takes the parked writes that a step's Unlocks will free.
func (q *Queue) admitRiders(step *seampb.SessionStep) {
	waits := func(c Call) bool { return c.waiting != nil && c.Request.Write != nil }
	if len(step.Locks) == 0 || len(step.Parts) == 0 || !slices.ContainsFunc(q.parked, waits) {
		return
	}
	left, _ := q.machine.Data.Locks.Release(locks.AppendSession(nil, step.Session), step.Parts, nil)
	var riders []Call
	q.parked = slices.DeleteFunc(q.parked, func(c Call) bool {
		rides := waits(c) && !eval.Blocked(left, c.Request.Write)
		if rides {
			riders = append(riders, c)
		}
		return rides
	})
	for _, c := range riders {
		c.rides = true
		q.Handle(c)
	}
}

func (q *Queue) listLocks(c Call, op *seampb.RangeOp) {
	if q.host.Now() < q.listingAllowedAt {
		q.refuse(c, seampb.Error_OVERLOADED, "its locks have just been listed")
		return
	}
	response, size := &seampb.Response{Timestamp: q.machine.Data.Closed}, 0
	if end := q.machine.Desc().End; keys.CompareEnds(end, op.Boundary) < 0 {
		response.Resume = end
	}
	for r := range q.machine.Data.Locks.Each(locks.Held) {
		for l := range r.On(steps.Over(keys.Span{Start: op.Key, End: op.Boundary})) {
			if response.More = len(response.Locks) == maxListed || size > entryBytes; response.More {
				break
			}
			listed := &seampb.Lock{Key: l.Key, End: l.End, Session: r.Session.Message(), Grant: r.Number, Age: int64(q.host.Now() - r.At)}
			response.Locks, size = append(response.Locks, listed), size+listed.SizeVT()+seampb.PartBytes
		}
	}
	slices.SortStableFunc(response.Locks, func(a, b *seampb.Lock) int { return slices.Compare(a.Key, b.Key) })
	if size > cheapListing {
		q.listingAllowedAt = q.host.Now() + time.Duration(size)*restPerListed
	}
	c.Respond(response)
}
