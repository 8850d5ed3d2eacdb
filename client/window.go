package client

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// A node may owe as many answers as it has lately given in queueTime, plus minWindow.
	queueTime = 150 * time.Millisecond
	minWindow = 512
	// maxHold is how long a call is held back before it is refused for overload.
	maxHold = time.Second
)

// Each kind of request has a window of its own, so that writes which wait for a
// disk, or current reads for a majority, hold up nothing else. A tag's remainder
// by kinds names it, which outlasts a call that has given up.
const (
	writeKind = iota
	currentKind
	otherKind
	kinds
)

func kindOf(req *seampb.Request) uint64 {
	switch {
	case req.Write != nil:
		return writeKind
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
	// recent counts answers, and decays.
	recent float64
	held   []*call
}

func (w *window) room() int { return minWindow + int(w.recent) - w.owed }

func (w *window) answered() { w.owed, w.recent = max(w.owed-1, 0), w.recent+1 }

// letGo has the calls that are held try again. They were never sent, so none is in doubt.
func (w *window) letGo() {
	if len(w.held) > 0 {
		go attemptAll(w.held)
		w.held = nil
	}
}

type windows [kinds]window

// release returns the calls that there is now room for, to be attempted again.
func (ws *windows) release() (calls []*call) {
	for i := range ws {
		w := &ws[i]
		rest := len(w.held) - min(max(w.room(), 0), len(w.held))
		calls = append(calls, w.held[rest:]...)
		clear(w.held[rest:])
		w.held = w.held[:rest]
	}
	return calls
}

// age lets checkEvery pass, and returns the calls that have been held too long.
func (ws *windows) age(now, roundTrip time.Duration) (refused []*call) {
	for i := range ws {
		w := &ws[i]
		w.recent *= 1 - float64(checkEvery)/float64(queueTime+2*roundTrip)
		for len(w.held) > 0 && (now-w.held[0].sent > maxHold || w.held[0].expired(now) != nil) {
			refused, w.held[0], w.held = append(refused, w.held[0]), nil, w.held[1:]
		}
	}
	return refused
}

func (ws *windows) reset() {
	for i := range ws {
		ws[i].letGo()
	}
	*ws = windows{}
}
