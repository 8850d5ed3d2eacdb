package admission

import (
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// confirmedWait is how far past the clock's limit a read may be and wait for it, if
	// its caller says that another range gave the timestamp out. That raises nothing.
	confirmedWait = int64(5 * time.Second)
	// recentAge is the oldest that a recent timestamp may be.
	recentAge = int64(time.Second)
	// headroom is how close to the closed timestamp a read may come before the replica asks for
	// an advance, ahead of need.
	headroom = int64(150 * time.Millisecond)
)

// Reader is the part of a Queue that may be called from anywhere. It sees only the published view.
type Reader struct {
	env     *storeenv.Env
	host    Host
	raft    Group
	owner   Owner
	gate    *lifecycle.Gate
	meter   *controller.Meter
	rangeID uint64
	// queue is only for what it posts to the worker.
	queue *Queue
	// advancing is set while a request to raise the closed timestamp is on its way to the worker.
	advancing atomic.Bool
	timeouts  atomic.Uint64
}

// NoteTimeout records, for status, that the leader could not serve a caller in time. A pause of the whole process says nothing of the range.
func (r *Reader) NoteTimeout() {
	if !r.env.Peers.Waking() {
		r.timeouts.Add(1)
	}
}

// Timeouts counts those.
func (r *Reader) Timeouts() uint64 { return r.timeouts.Load() }

// Reading is a read that has passed the gate.
type Reading struct {
	Call     Call
	Response *seampb.Response
	View     *lifecycle.View
	// Fetch takes the place of the response if the read would wait for the disk.
	Fetch  Fetch
	pinned *mvcc.View
	meter  *controller.Meter
	// first is set the first time that the call passes.
	first bool
}

// ReadCounts gathers the store's counts of reads, which all processors add to.
type ReadCounts struct{ all, byFollowers uint64 }

// Note takes each result of Read.
func (n *ReadCounts) Note(g *Reading) {
	if !g.first {
		return
	} else if n.all++; g.Call.Request.Read.Mode != seampb.Read_CURRENT && !g.View.Serving {
		n.byFollowers++
	}
}

// AddTo ends the counting.
func (n ReadCounts) AddTo(c *storeenv.Counters) {
	c.Reads.Add(n.all)
	c.FollowerReads.Add(n.byFollowers)
}

// Read takes a read through the gate, at the given time of the cluster's clock.
// It may be called from anywhere. A read that must wait is to be given to
// Handle; any other is completed by Finish.
//
// A current read is done here first, and confirmed by a quorum afterwards (R2).
// If no other leader has been elected by then, none had been when it was read.
func (r *Reader) Read(c Call, now int64) (reading Reading, wait bool, err error) {
	read := c.Request.Read
	r.gate.Enter()
	defer r.gate.Leave()
	committed := r.raft.Committed()
	v := r.gate.View()
	if c.ofRange == r.rangeID && c.term == v.Term {
		committed, now = c.index, c.arrival(now)
	}
	if read.Fix != nil && !sealed(v, read) || v.Contested && !answersInDispute(read) {
		return Reading{}, true, nil
	}
	if v.RangeState.WhyClosed(c.Request) != "" || r.withholds(v, c.Request) {
		return Reading{}, true, nil
	}
	if code, why := r.check(v, read, now); why != "" {
		return Reading{Call: c, Response: &seampb.Response{Error: &seampb.Error{Code: code, Message: why}}}, false, nil
	}
	at, ok := r.timestampFor(v, &c, committed, now)
	if !ok {
		return Reading{}, true, nil
	}
	if read.IfUnchanged {
		at = read.Timestamp
	}
	reply := c.Arena.Reply()
	reply.Response.Timestamp, reply.Response.ByFollower = at, read.Mode != seampb.Read_CURRENT && !v.Serving
	reading = Reading{Call: c, View: v, Response: &reply.Response, meter: r.meter}
	if reading.first = !c.Fetched; reading.first {
		r.count(v, read, at, now)
	}
	switch {
	case read.Shape == seampb.Read_GET && !read.IfUnchanged:
		err = reading.get(r.env.Engine, &reply.Item)
		r.meter.CountBytes(read.Key, len(reading.Response.GetItem().GetValue()))
	case read.Shape == seampb.Read_BOUNDS:
		err = eval.Scan(nil, v.Span, at, read, reading.Response)
		if read.Snapshot {
			reading.Response.Written = v.Written()
		}
		if read.Describe {
			reading.Response.Replica = r.owner.Info(v)
		}
	case read.Shape == seampb.Read_CHANGES:
		reading.pinned, err = r.env.Engine.PinChanges(eval.SpanOf(read).Intersect(v.Span), v.Tombstones, eval.PeriodOf(read), eval.WantedBy(read))
		if err == nil && read.Changes.Previous {
			err = reading.pinned.PinPrevious()
		}
	case read.Thorough:
		reading.pinned, err = r.env.Engine.Pin(eval.SpanOf(read).Intersect(v.Span), v.Tombstones)
	default:
		reading.pinned, err = r.env.Engine.PinForScan(eval.SpanOf(read).Intersect(v.Span), v.Tombstones)
	}
	return reading, false, err
}

// check says why waiting would not help a read, or "".
func (r *Reader) check(v *lifecycle.View, read *seampb.Read, now int64) (seampb.Error_Code, string) {
	if read.Mode != seampb.Read_AT && !read.IfUnchanged && !read.Settled || !v.State.HasData() || !v.Span.Contains(read.Key) {
		return 0, ""
	}
	keep, wait := r.env.Settings().HistoryKeep, int64(0)
	if read.Confirmed {
		wait = confirmedWait
	}
	switch at := read.Timestamp; {
	case read.Oldest() < v.GCThreshold, !read.Confirmed && at < min(v.Closed(), now-int64(keep)) && at < r.env.Peers.Ago(keep) && !r.env.MayBePinned(spanRead(read), at):
		return seampb.Error_TOO_OLD, "the timestamp is older than the kept history"
	case at > max(v.Closed(), now) && r.env.Peers.Future(at-wait):
		return seampb.Error_FUTURE, "the timestamp is ahead of the clock"
	}
	return 0, ""
}

// timestampFor returns the moment at which the view can answer a read, if any.
func (r *Reader) timestampFor(v *lifecycle.View, c *Call, committed uint64, now int64) (int64, bool) {
	at, ok := r.closedFor(v, c.Request.Read, committed, now)
	if ok && v.Locks != nil {
		return avoidLocks(v, c, at, now)
	}
	return at, ok
}

// closedFor is timestampFor if no key is locked. The data is then exact at every timestamp from
// the GC threshold up to the closed timestamp (R1).
func (r *Reader) closedFor(v *lifecycle.View, read *seampb.Read, committed uint64, now int64) (int64, bool) {
	if !v.State.HasData() || !v.Trusted || !v.Span.Contains(read.Key) {
		return 0, false
	}
	switch read.Mode {
	case seampb.Read_AT:
		if r.mayMissRestore(v, read) {
			closed, recent := r.recent(v)
			return read.Timestamp, recent && read.Timestamp <= closed
		}
		return read.Timestamp, read.Timestamp <= v.Closed()
	case seampb.Read_RECENT:
		return r.recent(v)
	}
	applied := v.Applied() // first, so that the closed timestamp covers it
	closed := v.Closed()
	if read.Settled {
		closed = min(closed, read.Timestamp)
	}
	return closed, v.State == lifecycle.Live && v.Serving && applied >= committed && closed >= r.earliestFor(read, now)
}

// recent returns the closed timestamp, and whether it is recent.
func (r *Reader) recent(v *lifecycle.View) (int64, bool) {
	now, sure := r.env.Peers.RecentTime()
	fresh := v.Fresh()
	return v.Closed(), sure && max(now-fresh, fresh-now) <= recentAge && fresh >= r.env.Peers.RecentFrom()
}

// mayMissRestore reports whether a replica must be recent to answer a read of the past. A restore
// puts data beneath the closed timestamp, and a replica that has missed that would deny it. A restore waits
// until every store of a used cluster has heard of it, but not for an empty store (R39).
func (r *Reader) mayMissRestore(v *lifecycle.View, read *seampb.Read) bool {
	c := r.env.System.Copy.Load()
	return (!r.env.Used.Load() || c != nil && c.Restored) && v.RangeState.Phase() == seampb.Restoration_NONE && read.Shape != seampb.Read_BOUNDS
}

// oldestCurrent keeps the timestamp of a current read well inside the history,
// even on an idle range, so that the caller can go on reading at it.
func (r *Reader) oldestCurrent(read *seampb.Read, now int64) int64 {
	if read.GetFresh() {
		return now - int64(r.env.Settings().HistoryKeep/20)
	}
	return now - int64(r.env.Settings().HistoryKeep/2)
}

// earliestFor returns the earliest timestamp at which a current read may be answered.
func (r *Reader) earliestFor(read *seampb.Read, now int64) int64 {
	if read.IfUnchanged {
		return read.Timestamp
	} else if read.AnyAge {
		return read.NotBefore
	}
	return max(r.oldestCurrent(read, now), read.NotBefore)
}

func (r *Reader) count(v *lifecycle.View, read *seampb.Read, at, now int64) {
	if read.Shape == seampb.Read_GET && !read.IfUnchanged { // Finish counts the others that depend on the range's keys
		r.meter.Count(read.Key)
	}
	if read.Mode == seampb.Read_CURRENT {
		return
	}
	closed := v.Closed()
	next := closed + 1
	if read.Mode == seampb.Read_RECENT {
		at, closed = now-recentAge, v.Fresh()
	}
	nearClosed := closed-at < headroom && now-closed > headroom
	if nearClosed && !read.Confirmed && r.advancing.CompareAndSwap(false, true) {
		r.host.Post(func() {
			r.advancing.Store(false)
			r.queue.seekAdvance(next)
		})
	}
}

// Refused reports whether the gate turned the read away. It then has only its call and a response.
func (g *Reading) Refused() bool { return g.View == nil }

// Slow reports whether Finish has a span to scan.
func (g *Reading) Slow() bool { return g.pinned != nil }

// Finish completes the response from the data that was pinned, whatever has
// become of the replica since.
func (g *Reading) Finish() error {
	if g.pinned == nil {
		return nil
	}
	defer g.pinned.Close()
	read := g.Call.Request.Read
	if read.Shape == seampb.Read_CHANGES { // a feed asks every range, so it is no part of their load
		return eval.Changes(g.pinned, g.View.Span, g.View.Recall, read, g.Response)
	}
	err := eval.Scan(g.pinned, g.View.Span, g.Response.Timestamp, read, g.Response)
	if read.Settled { // it has read no further than the range has closed, whatever the caller says
		g.Response.Timestamp = read.Timestamp
	}
	g.meter.CountScan(g.View.Span, eval.SpanOf(read), read.Reverse, g.Response)
	return err
}

// OnTurn has Finish call fn now and then, if it takes long.
func (g *Reading) OnTurn(fn func()) {
	if g.pinned != nil {
		g.pinned.OnTurn(fn)
	}
}

// Discard takes the place of Finish for a slow read that will not be answered.
func (g *Reading) Discard() { g.pinned.Close() }

func spanRead(read *seampb.Read) keys.Span {
	if read.Shape == seampb.Read_GET {
		return keys.Only(read.Key)
	}
	return keys.Span{Start: read.Key, End: read.End}
}
