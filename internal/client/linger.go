package client

import "time"

// A packet costs a node about half of what a request does. So while packets queue at a node anyway, a connection
// that has a few requests at a time writes less often. journal/decisions/many-clients.md has the gain and the cost.
const (
	// It writes once in the time that a ping waits, beyond its round trip, unless that is under leastLinger.
	leastLinger, longestLinger = time.Millisecond, 20 * time.Millisecond
	// That must promise leastCompany, and is over when enoughCompany should have come, or enoughBytes have.
	leastCompany, enoughCompany, enoughBytes = 2, 16, 8 << 10
	// Each ping makes up one part in pingMemory of that time.
	pingMemory = 4
)

// linger spaces out a connection's writes. It is guarded by conn.mu.
type linger struct {
	// parts counts the requests and questions since the last check.
	parts int
	// wantsPing has the next write carry one. pingedAt is when the unanswered one left, or 0.
	wantsPing bool
	pingedAt  time.Duration
	queueing  time.Duration

	gap, wroteAt time.Duration
	timer        *time.Timer
}

// check sets the gap until the next check.
func (l *linger) check(now, passed, roundTrip time.Duration) {
	if l.pingedAt != 0 && now-l.pingedAt-roundTrip > l.queueing { // or the longer the queue, the less would be heard of it
		l.note(now - l.pingedAt - roundTrip)
	}
	apart := passed / time.Duration(max(l.parts, 1))
	l.parts, l.gap = 0, min(l.queueing, enoughCompany*apart, longestLinger)
	if l.wantsPing = enoughCompany*apart >= leastLinger && leastCompany*apart <= longestLinger/2; !l.wantsPing {
		l.queueing = 0
	}
	if !l.wantsPing || l.gap < max(leastLinger, leastCompany*apart) {
		l.gap = 0
	}
}

func (l *linger) ponged(now, roundTrip time.Duration) {
	if l.pingedAt != 0 {
		l.note(max(now-l.pingedAt-roundTrip, 0))
		l.pingedAt = 0
	}
}

// note lets no single stall count for much.
func (l *linger) note(waited time.Duration) {
	l.queueing += (min(waited, 2*l.queueing+leastLinger) - l.queueing) / pingMemory
}

// holds runs under mu, and reports whether a write should wait. A timer then has it made.
func (cn *conn) holds() bool {
	l := &cn.linger
	if l.gap == 0 && !l.wantsPing {
		return false
	}
	now := cn.n.c.clock.mono()
	left := l.wroteAt + l.gap - now
	if left <= 0 || cn.watch.ping || len(cn.queue.bytes) >= enoughBytes {
		if l.wroteAt = now; l.wantsPing && l.pingedAt == 0 {
			l.wantsPing, l.pingedAt, cn.watch.ping = false, now, true
		}
		return false
	}
	if cn.woken = true; l.timer == nil {
		l.timer = time.AfterFunc(left, cn.flushNow)
	} else {
		l.timer.Reset(left)
	}
	return true
}
