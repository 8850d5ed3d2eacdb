package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	checkEvery = 25 * time.Millisecond
	pingAfter  = 2 * checkEvery
	lateAfter  = 4 * checkEvery
	// Slack loses one part in slackFade at each check.
	maxSlack  = 500 * time.Millisecond
	slackFade = 64
	// A node answers every request within a few seconds, if only with an error, unless its disks are very slow.
	// So each attempt that goes unanswered gives the call's next one twice as long.
	attemptTimeout = 10 * time.Second
	// A request has byteTime more for each of its bytes, since on a thin link a second copy would only queue behind the first.
	byteTime    = 20 * time.Microsecond
	idleTimeout = 2 * time.Minute
	// Calls are looked over for canceled contexts after reapEach for each of them, up
	// to maxReapGap. At every check, that took a twentieth of an overloaded node.
	reapEach   = time.Millisecond
	maxReapGap = 500 * time.Millisecond
	// A node that serves so many calls as a leader between two checks has not finished its drain.
	stillLeading = 8
)

var (
	errSilent     = errors.New("the node does not answer")
	errIdle       = errors.New("the connection was idle")
	errUnanswered = errors.New("the request was not answered")
)

// watch notices a connection that has fallen silent, as when its node is paused
// or cut off. A node that is merely slow still answers pings.
//
// Silence is counted in checks, not read from the clock, so a pause of this
// process is not held against the node. It is guarded by conn.mu.
type watch struct {
	timer   *time.Timer
	awake   bool // checks run every checkEvery, not after idleTimeout
	owed    bool // something was sent since the node was last heard
	quiet   time.Duration
	checked time.Duration // when the last check ran
	// reaped is when the calls were last looked over. None runs out of time before due.
	reaped, due time.Duration
	// trickled is when a check last found that only part of a frame had come. received is the bytes until the last check.
	trickled time.Duration
	received int64
	// excused is how long that has gone on since the calls were last looked over.
	excused time.Duration
	// slack is for a node that has lately been slow to answer pings, and yet did.
	// To ask others as well would only add to an overload.
	slack     time.Duration
	roundTrip time.Duration // the quickest so far, since any other may have met a busy or stalled node
	earned    time.Duration // timeout beyond minSilence, which wears off
	ping      bool          // the writer is to send one
	// led counts the calls that it has served as a shunned leader since the last check.
	led int
	// delivering is set while the reader runs callbacks, and so cannot hear.
	delivering atomic.Bool
}

func (w *watch) start(check func()) {
	w.awake, w.owed = true, true
	w.timer = time.AfterFunc(checkEvery, check)
}

// expect notes that the node owes an answer.
func (w *watch) expect() {
	w.owed = true
	if !w.awake {
		w.awake, w.quiet = true, 0
		w.timer.Reset(checkEvery)
	}
}

// heard runs under mu, and takes in what a batch says besides its responses.
func (cn *conn) heard(batch *arrival) {
	w, asked := &cn.watch, longAgo
	if n := len(batch.answers); n > 0 {
		if k := batch.answers[n-1].k; k != nil {
			asked, w.roundTrip = k.sent, min(w.roundTrip, cn.n.c.clock.mono()-k.sent)
		}
	}
	cn.n.c.clock.observe(batch.Now, asked)
	w.slack = max(w.slack, min(2*(w.quiet-pingAfter-w.roundTrip), maxSlack))
	w.owed, w.quiet = false, 0
	if batch.Cluster != "" {
		cn.timeAnswer(pingTag)
		cn.linger.ponged(cn.n.c.clock.mono(), w.roundTrip)
	}
	if cn.n.slow.Load() != batch.Slow {
		cn.n.slow.Store(batch.Slow)
	}
	if cn.n.shunned.Load() != batch.Avoid {
		cn.n.shunned.Store(batch.Avoid)
	}
	for i := 0; batch.Avoid && w.led < stillLeading && i < len(batch.answers); i++ {
		if a := &batch.answers[i]; a.k != nil && a.k.target.leader && a.failure() == nil {
			w.led++
		}
	}
}

// noteBytes takes a large frame on a thin link for a sign of life. The answers behind it are not overdue either.
func (w *watch) noteBytes(received int64, amidFrame bool, now time.Duration) {
	if received != w.received && w.quiet > 0 && amidFrame {
		w.quiet, w.trickled, w.excused = 0, now, w.excused+w.quiet
	}
	w.received = received
}

// probe has the node pinged, unless it is heard from first.
func (cn *conn) probe() {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	if cn.open && cn.closed == nil {
		cn.watch.expect()
	}
}

func (w *watch) takePing() bool {
	ping := w.ping
	w.ping = false
	return ping
}

// check runs on the watch's timer.
func (cn *conn) check() {
	cn.mu.Lock()
	now := cn.n.c.clock.mono()
	refused := cn.windows.age(now, now-cn.watch.checked)
	if cn.n.c.config.Local == nil { // a node's own client has a coordinator's rounds
		cn.linger.check(now, now-cn.watch.checked, cn.watch.roundTrip)
	}
	cn.watch.checked = now
	calls, failure, reason := cn.inspect()
	largest := 0
	if reason == errSilent {
		for _, k := range cn.pending.all {
			largest = max(largest, k.size)
		}
	}
	cn.mu.Unlock()
	if reason == errSilent {
		cn.n.markSilent(time.Duration(largest) * byteTime)
	}
	if reason != nil {
		cn.close(reason)
	}
	failAll(calls, failure)
	failAll(refused, errHeld)
}

// inspect runs under mu. It returns calls to fail, or a reason to close.
func (cn *conn) inspect() (calls []*call, failure *seampb.Error, reason error) {
	w := &cn.watch
	if cn.closed != nil {
		return nil, nil, nil
	}
	leading := w.led >= stillLeading
	if w.led = 0; cn.n.leading.Load() != leading {
		cn.n.leading.Store(leading)
	}
	switch {
	case !w.awake:
		return nil, nil, errIdle
	case !w.owed && cn.pending.count == 0 && !leading:
		w.awake, w.slack = false, 0
		cn.windows.reset()
		w.timer.Reset(idleTimeout)
		return nil, nil, nil
	}
	if w.timer.Reset(checkEvery); len(cn.queue.bytes) > 0 {
		cn.wakeWriter() // a Batch may be slow to flush, and the node is not to be blamed
	}
	now := cn.n.c.clock.mono()
	if cn.open {
		w.noteBytes(cn.link.socket.Received(), cn.link.amidFrame(), now)
	}
	if !w.delivering.Load() {
		w.quiet += checkEvery
	}
	if w.earned > 0 && w.quiet < pingAfter && now-time.Duration(cn.n.dialed.Load()) > earnedLasts {
		w.earned = 0
	}
	w.slack -= w.slack / slackFade
	overdue := w.quiet - 2*w.roundTrip - w.slack
	late := cn.open && overdue >= lateAfter
	if late {
		cn.n.shunned.Store(true)
		cn.windows.letGo(otherKind) // most of these can be answered elsewhere
	}
	switch silent := overdue > minSilence+w.earned; {
	case silent && cn.open:
		return nil, nil, errSilent
	case silent:
		// The dial goes on, but these calls may be served elsewhere.
		w.quiet = 0
		cn.n.down.Store(true)
		return cn.takeAll(), cn.failure(errSilent), nil
	case w.quiet == pingAfter && cn.open:
		w.ping, w.owed = true, true
		cn.wakeWriter()
	}
	if calls = cn.reap(now, late); len(calls) > 0 {
		failure = cn.failure(errUnanswered)
		failure.Code = seampb.Error_UNKNOWN_OUTCOME
	}
	return calls, failure, nil
}

// reap runs under mu, and removes the calls that should wait here no longer.
func (cn *conn) reap(now time.Duration, late bool) (calls []*call) {
	w := &cn.watch
	if !late && now < w.due && now-w.reaped < min(time.Duration(cn.pending.count)*reapEach, maxReapGap) {
		return nil
	}
	excused := w.excused
	w.reaped, w.due, w.excused = now, now+attemptTimeout, 0
	for tag, k := range cn.pending.all {
		if excused > 0 && k.retryTime != nil { // a scan's timeout is for retries, and not for pages that queue on a thin link
			k.excused.Add(int64(min(excused, now-k.sent)))
		}
		overdue := now-max(k.sent, w.trickled) > attemptTimeout<<k.overdue+time.Duration(k.size)*byteTime
		if overdue {
			k.overdue++
		}
		if overdue || k.expired(now) != nil || late && k.isMovable() {
			cn.pending.take(tag)
			calls = append(calls, k)
		} else {
			w.due = min(w.due, k.deadline())
		}
	}
	return calls
}
