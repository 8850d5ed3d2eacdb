package client

import (
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// A node may owe as many answers as it gives in queueTime, plus minWindow.
	queueTime = 250 * time.Millisecond
	minWindow = 512
	// yieldingWindow takes the place of minWindow for reads, while writes are held.
	yieldingWindow = 256
	// Reads are answered sooner, so even that can leave them most of the node. It shrinks to
	// leastYielding while the node has lately answered more than readsPerWrite.
	leastYielding, readsPerWrite = 32, 3
	// fixWindow takes its place for the steps of a scan, which are tiny, and keep writers
	// waiting until the last of them has been sent.
	fixWindow = 8 << 10
	// Its rate is taken over rateMemory. A busy node answers in bursts, and a window
	// that opened by a whole burst would make each larger than the last.
	rateMemory = time.Second
	// Transactions may also be owed for their service time, up to longestService. Its estimate rises over serviceMemory.
	longestService, serviceMemory = 3 * time.Second, 10 * time.Second
	// maxHold is how long a call is held back before it is refused for overload, if it has anything to gain by that.
	maxHold = time.Second
	// Transactions that are held go oldest first, if the node will have served them all within servedInTurn.
	servedInTurn = 4 * time.Second
	// Waiting calls are looked over after reviewEach for each of them, up to maxHold. Those that are held wait longer
	// for that, since the oldest are seen at once, and a process may have a hundred connections that each hold thousands.
	reviewEach, reviewEachHeld = 20 * time.Microsecond, 200 * time.Microsecond
)

// Each kind of request has a window of its own, so that writes which wait for a
// disk, or current reads for a majority, hold up nothing else. A tag names it,
// which outlasts a call that has given up.
const (
	writeKind = iota
	// finishKind is the steps of sessions, for which others wait.
	finishKind
	// txnKind is whole transactions. Their coordinator queues them, and knows which wait for something other than capacity.
	// So their window is wide, unless it has lately refused one.
	txnKind
	currentKind
	fixKind
	otherKind
	kinds
)

func kindOf(req *seampb.Request) uint64 {
	switch {
	case req.Write.GetStep() != nil, req.AboutSession():
		return finishKind
	case req.Txn != nil:
		return txnKind
	case req.Write != nil:
		return writeKind
	case req.Read.GetFix() != nil:
		return fixKind
	case req.Read != nil && req.Read.Mode == seampb.Read_CURRENT:
		return currentKind
	}
	return otherKind
}

// errHeld is no failure: a window has taken over the call.
var errHeld = &seampb.Error{Code: seampb.Error_OVERLOADED, Message: "the node has too much to do"}

// window keeps the queue at an overloaded node short. The node cannot: much of
// that queue is in buffers which it has yet to read, and by the time it has, the
// callers have given up and all its work is wasted.
//
// What does not fit is held back, and the newest goes first, so that those who are
// served are served in time. It is guarded by conn.mu.
type window struct {
	owed int
	// earned is the window beyond minWindow. Answers add to it, and it decays.
	earned float64
	// served counts the answers, and decays likewise.
	served float64
	// refused counts the refusals for overload, and decays likewise.
	refused float64
	service serviceTime
	held    []*call
	reviews reviews
}

// serviceTime is how long transactions take when they do not queue. That is many round trips, and so may be far more than queueTime.
type serviceTime struct{ lately, least time.Duration }

func (s *serviceTime) note(took time.Duration) {
	const smoothing = 64
	if took = min(took, longestService); s.least == 0 {
		s.lately, s.least = took, took
	}
	s.lately += (took - s.lately) / smoothing
	s.least = min(s.least, s.lately)
}

// age follows links that have become longer.
func (s *serviceTime) age(passed time.Duration) {
	s.least += time.Duration(float64(s.lately-s.least) * min(float64(passed)/float64(serviceMemory), 1))
}

// letGo has the calls that are held try again. They were never sent, so none is in doubt.
func (w *window) letGo() {
	if len(w.held) > 0 {
		go attemptAll(w.held)
		w.held = nil
	}
}

type windows [kinds]window

func (ws *windows) room(kind uint64) int {
	least := minWindow
	if kind == fixKind || kind == finishKind || kind == txnKind && ws[kind].refused < 1 {
		least = fixWindow
	} else if ws.yields(kind) {
		least = ws.yielding()
	}
	return least + int(ws[kind].earned) - ws[kind].owed
}

// yields reports whether a kind gives way to writes that are held. Reads are cheap, and
// would take ever more of the node. If it is only the disk that is slow, they need little room.
func (ws *windows) yields(kind uint64) bool { return kind > txnKind && len(ws[writeKind].held) > 0 }

func (ws *windows) yielding() int {
	reads, due := ws[currentKind].served+ws[otherKind].served, readsPerWrite*ws[writeKind].served
	if reads <= due || due < minWindow { // writes that hardly move wait for something other than reads
		return yieldingWindow
	}
	return leastYielding
}

// answered takes the tag and the error of a response, and how long that took if it is a transaction's. A refusal for overload is quick, but is no reason to
// send more.
func (ws *windows) answered(tag uint64, failure *seampb.Error, roundTrip, took time.Duration) {
	kind, worth := tag%(1<<shareShift)%kinds, 2*roundTrip
	w := &ws[kind]
	if w.owed = max(w.owed-1, 0); failure.GetCode() == seampb.Error_OVERLOADED {
		w.refused++
		return
	}
	if w.served++; !ws.yields(kind) {
		worth += queueTime
	}
	w.earned += min(float64(worth)/float64(rateMemory), 1)
	if took > 0 && failure == nil {
		w.service.note(took)
		w.earned += float64(w.service.least) / float64(rateMemory)
	}
}

// release returns the calls that there is now room for, to be attempted again.
func (ws *windows) release() (calls []*call) {
	for i := range ws {
		w := &ws[i]
		if len(w.held) == 0 {
			continue
		}
		n := min(max(ws.room(uint64(i)), 0), len(w.held))
		if i == txnKind && float64(len(w.held)) < w.served*float64(servedInTurn/rateMemory) {
			calls = append(calls, w.held[:n]...)
			clear(w.held[:n])
			w.held = w.held[n:]
			continue
		}
		rest := len(w.held) - n
		calls = append(calls, w.held[rest:]...)
		clear(w.held[rest:])
		w.held = w.held[:rest]
	}
	return calls
}

// age lets some time pass, and returns the calls that have been held too long.
func (ws *windows) age(now, passed time.Duration) (refused []*call) {
	decay := math.Exp(-float64(passed) / float64(rateMemory))
	for i := range ws {
		w := &ws[i]
		w.earned, w.served, w.refused = w.earned*decay, w.served*decay, w.refused*decay
		if w.refused < 1 {
			w.service.age(passed)
		}
		for len(w.held) > 0 && w.held[0].heldTooLong(now) {
			refused, w.held[0], w.held = append(refused, w.held[0]), nil, w.held[1:]
		}
		refused = append(refused, w.reviews.take(&w.held, now, reviewEachHeld, (*call).heldTooLong)...)
	}
	return refused
}

// reviews looks over a list of waiting calls, less often the longer it is.
type reviews struct{ last time.Duration }

// take removes and returns the calls whose wait is over, if a review is due.
func (r *reviews) take(calls *[]*call, now, each time.Duration, isOver func(*call, time.Duration) bool) (over []*call) {
	if now-r.last < min(time.Duration(len(*calls))*each, maxHold) {
		return nil
	}
	r.last, *calls = now, slices.DeleteFunc(*calls, func(k *call) bool {
		if !isOver(k, now) {
			return false
		}
		over = append(over, k)
		return true
	})
	return over
}

// heldTooLong leaves in its place a call that would only come back to the same window. A deep backlog
// that went round and round would take all of the client's time (journal/bugs/bug-retries-of-a-backlog.md).
func (k *call) heldTooLong(now time.Duration) bool {
	switch {
	case k.expired(now) != nil:
		return true
	case now-k.sent <= maxHold:
		return false
	case k.req.Txn != nil && k.c.config.OverloadTimeout == 0: // another node may have room, or have taken over
		return k.refusals == 0 || !k.coordinator.mayCoordinate(now)
	case k.c.config.OverloadTimeout > 0, k.target.addr != "", k.route == nil:
		return true
	case k.target.leader:
		return k.c.routes.Lookup(k.route.Range.Start) != k.route
	}
	return k.refusals == 0 // another replica may have room
}

const shareShift = seampb.ShareShift

// shares gives each caller of a client in a node the windows that a client of its own would have.
// So calls that wait, however many and however new, hold back only their own caller's.
type shares struct {
	// Any other client has only the first.
	first windows
	rest  map[uint16]*windows
}

// of returns the windows of a call with that tag.
func (s *shares) of(tag uint64) *windows {
	share := uint16(tag >> shareShift)
	if share == 0 {
		return &s.first
	} else if s.rest == nil {
		s.rest = map[uint16]*windows{}
	}
	ws := s.rest[share]
	if ws == nil {
		ws = new(windows)
		s.rest[share] = ws
	}
	return ws
}

func (s *shares) all(yield func(*windows) bool) {
	if !yield(&s.first) {
		return
	}
	for _, ws := range s.rest {
		if !yield(ws) {
			return
		}
	}
}

func (s *shares) release() (calls []*call) {
	for ws := range s.all {
		calls = append(calls, ws.release()...)
	}
	return calls
}

func (s *shares) age(now, passed time.Duration) (refused []*call) {
	for ws := range s.all {
		refused = append(refused, ws.age(now, passed)...)
	}
	return refused
}

func (s *shares) letGo(kind uint64) {
	for ws := range s.all {
		ws[kind].letGo()
	}
}

func (s *shares) reset() {
	for kind := range uint64(kinds) {
		s.letGo(kind)
	}
	*s = shares{}
}
