package store

import (
	"slices"
	"time"
)

// What a write costs shows only when it is applied, and then all that is behind it in the log, or in the
// worker's round, must wait. So a limited certificate's calls reach a worker's replicas a turn at a time. The more they
// cost, the longer the rounds, and the fewer are let in: their queue is here, where it holds up nobody else.
const (
	// A turn is of so many calls. A round gives one at most, and no sooner than turnEvery after the last,
	// or quick rounds would fill the log while it waits for a commit. That is still more than a worker can apply.
	turnCalls = 512
	turnEvery = time.Millisecond
	// A turn also ends at turnBytes of writes. A certificate that has more than fewBytes waiting
	// gets none while its range has turnBytes under way, since all who come later would wait for those.
	turnBytes, fewBytes = 1 << 20, 64 << 10
	// A range that is behind in applying gets no more until it has caught up, or it never would. But it may
	// be others who keep it behind, so that holds up a certificate's calls for no longer than backlogWait.
	backlogWait = 100 * time.Millisecond
)

// turns has a worker's calls from limited certificates. The budget for requests bounds them.
type turns struct {
	lanes  []*turnLane
	byName map[any]*turnLane
	nextAt time.Duration
	// waiting is set if some lane has calls that its turn had no room for.
	waiting bool
}

type turnLane struct {
	name  any
	calls []assignedCall
	// bytes is the size of their writes.
	bytes int
	// taken is the calls of its present turn.
	taken, takenBytes int
	// servedAt is when a call last left it, or it was made.
	servedAt time.Duration
}

// hasRoom reports whether the range of the lane's first call can take that.
func (lane *turnLane) hasRoom() bool {
	r := lane.calls[0].replica
	return !r.Requests().AtItsRate() && !r.Backlogged() && (lane.bytes <= fewBytes || r.Requests().BytesUnderWay() < turnBytes)
}

func (t *turns) add(now time.Duration, calls []assignedCall) {
	for _, c := range calls {
		name := c.Certificate()
		lane := t.byName[name]
		if lane == nil {
			if lane = (&turnLane{name: name, servedAt: now}); t.byName == nil {
				t.byName = map[any]*turnLane{}
			}
			t.byName[name], t.lanes = lane, append(t.lanes, lane)
		}
		lane.calls, lane.bytes = append(lane.calls, c), lane.bytes+c.Request.Write.SizeVT()
	}
}

// take appends the calls whose turn it is. Those who ask for least go first, since an entry may have no time for its last writes.
func (t *turns) take(now time.Duration, calls []assignedCall) []assignedCall {
	if now >= t.nextAt {
		t.nextAt = now + turnEvery
		t.lanes = slices.DeleteFunc(t.lanes, func(lane *turnLane) bool {
			if lane.taken, lane.takenBytes = 0, 0; len(lane.calls) == 0 {
				delete(t.byName, lane.name)
			}
			return len(lane.calls) == 0
		})
	}
	slices.SortStableFunc(t.lanes, func(a, b *turnLane) int { return len(a.calls) - len(b.calls) })
	t.waiting = false
	for _, lane := range t.lanes {
		overdue := now >= lane.servedAt+backlogWait
		for len(lane.calls) > 0 && lane.taken < turnCalls && lane.takenBytes < turnBytes && (overdue || lane.hasRoom()) {
			bytes := lane.calls[0].Request.Write.SizeVT()
			lane.taken, lane.takenBytes, lane.bytes, lane.servedAt = lane.taken+1, lane.takenBytes+bytes, lane.bytes-bytes, now
			calls, lane.calls[0], lane.calls = append(calls, lane.calls[0]), assignedCall{}, lane.calls[1:]
		}
		t.waiting = t.waiting || len(lane.calls) > 0
	}
	return calls
}
