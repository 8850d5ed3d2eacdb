// Package cork spaces out the writes of a busy connection. A write, and the wake-up at its other end,
// cost as much as several requests do (journal/decisions/fewer-writes.md).
//
// A message that comes soon after a write waits for a later message to take it along. Go's timers may be a
// millisecond late, so the timer is only a backstop, and nothing is held unless later messages can be counted on.
package cork

import (
	"math/bits"
	"time"
)

// A connection is busy if steady of the last window gaps each had a message, and those had enough weight in all.
const window, steady = 64, 44

// A Cork is guarded by its owner's lock. Times are from any one monotonic clock. The zero Cork holds nothing.
type Cork struct {
	// Gap is the least time between a busy connection's writes.
	Gap time.Duration
	// Busy is the least weight that such a connection carries in a Gap. With less, its callers may be few, and each waiting for its answer.
	Busy int
	// One that carries Busier, unless that is 0, has two Gaps between its writes.
	Busier int
	// Release is called, without the lock, if what is held has not been written after half a Gap more.
	Release func()

	// These are about the window that began at since, and hold, which is 0 unless the connection is busy, is from the one before.
	since  time.Duration
	gaps   uint64
	weight int
	hold   time.Duration

	wroteAt time.Duration
	timer   *time.Timer
	holding bool
}

// Holds counts a message that has been queued, and reports whether its write can wait.
func (c *Cork) Holds(now time.Duration, weight int) bool {
	if c.Gap == 0 {
		return false
	}
	now = max(now, c.since, c.wroteAt) // it may have been read before the lock was taken
	if age := now - c.since; age >= window*c.Gap {
		switch {
		case age >= (window+4)*c.Gap || bits.OnesCount64(c.gaps) < steady || c.weight < window*c.Busy:
			c.hold = 0
		case c.Busier == 0 || c.weight < window*c.Busier:
			c.hold = c.Gap
		default:
			c.hold = 2 * c.Gap
		}
		c.since, c.gaps, c.weight = now, 0, 0
	}
	c.gaps, c.weight = c.gaps|1<<((now-c.since)/c.Gap), c.weight+min(weight, 2*c.Busy)
	left := c.wroteAt + c.hold - now
	if left <= 0 {
		return false
	}
	if c.timer == nil {
		c.timer = time.AfterFunc(left+c.Gap/2, c.Release)
	} else if !c.holding {
		c.timer.Reset(left + c.Gap/2)
	}
	c.holding = true
	return true
}

// Wrote says that all that was queued has been taken.
func (c *Cork) Wrote(now time.Duration) {
	if c.holding {
		c.timer.Stop()
	}
	c.wroteAt, c.holding = now, false
}
