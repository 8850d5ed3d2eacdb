package client

import (
	"sync/atomic"
	"time"
)

// The client times each node, so that reads which any replica can answer go to a quick one.
const (
	// One follower read in timeEvery is timed, so that every moment counts alike however busy it is.
	timeEvery = 10 * time.Millisecond
	// A node that reads pass over is pinged instead, so often.
	retimeEvery = 25 * time.Millisecond
	// longestTimed is what any longer round trip counts for.
	longestTimed = time.Second
	// A latency goes one part in riseParts of the way to a longer round trip, and one in fallParts to
	// a shorter. So it is near the 85th percentile, and shows a node that is quick most of the time.
	riseParts, fallParts = 4, 32
)

// slower reports whether a latency is enough above the best to pass its node over.
func slower(latency, best time.Duration) bool { return best != 0 && latency > 2*best+time.Millisecond }

// latency is a high average of a node's round trips, or 0 before the first.
type latency struct{ nanos atomic.Int64 }

func (l *latency) get() time.Duration { return time.Duration(l.nanos.Load()) }

func (l *latency) note(trip time.Duration) {
	trip, was := min(trip, longestTimed), l.get()
	switch {
	case was == 0:
	case trip > was:
		trip = was + (trip-was)/riseParts
	default:
		trip = was - (was-trip)/fallParts
	}
	l.nanos.Store(int64(trip))
}

// A stopwatch times one request of a connection at a time. It is guarded by conn.mu.
type stopwatch struct {
	running bool
	tag     uint64 // pingTag for a ping
	began   time.Duration
}

// No request has pingTag.
const pingTag = 0

// start reports whether it was due to.
func (s *stopwatch) start(tag uint64, now, every time.Duration) bool {
	if s.running {
		every = longestTimed
	}
	if s.began != 0 && now-s.began < every {
		return false
	}
	*s = stopwatch{true, tag, now}
	return true
}

// timeAnswer runs under mu, for each response.
func (cn *conn) timeAnswer(tag uint64) {
	if s := &cn.stopwatch; s.running && s.tag == tag && !cn.n.c.untimed {
		s.running = false
		trip := cn.n.c.clock.mono() - s.began
		cn.n.latency.note(trip)
		cn.watch.roundTrip = min(cn.watch.roundTrip, trip)
	}
}

// retime has a node that reads pass over pinged now and then, so that its recovery is noticed.
func (n *node) retime(now time.Duration) {
	if now-time.Duration(n.retimed.Load()) < retimeEvery {
		return
	}
	n.retimed.Store(int64(now))
	cn := n.connection()
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.open && cn.closed == nil && cn.stopwatch.start(pingTag, now, 0) {
		cn.watch.ping = true
		cn.watch.expect()
		cn.wakeWriter()
	}
}
