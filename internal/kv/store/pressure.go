package store

import (
	"slices"
	"sync/atomic"
	"time"
)

// Pressure is how long foreground work waits. Background work yields to it by
// resting after each step, for longer than the step took, but never for ever.

// pressureTicks is about how many ticks the pressure is the mean of.
const pressureTicks = 4

// A pace is how far one kind of background work gives way. They are measured in journal/decisions/overload.md.
type pace struct {
	// At a pressure of easy or less it goes at full speed. At n times that, it works
	// for one part in n of the time.
	easy time.Duration
	// parts is the most that n can be, and longest the longest rest.
	parts   time.Duration
	longest time.Duration
}

var (
	// A repair may be waiting for a snapshot, whose other end gives up if it goes quiet.
	snapshotPace = pace{5 * time.Millisecond, 16, 250 * time.Millisecond}
	// A follower that was away waits for old entries, but its ranges go on without it.
	replayPace = pace{2 * time.Millisecond, 40, 100 * time.Millisecond}
	// A busy worker rests at least this much. A catch-up at full speed would double what every write takes meanwhile,
	// though its own waits stay short (journal/decisions/the-tail-by-events.md).
	busyReplayPace = pace{250 * time.Microsecond, 16, 100 * time.Millisecond}
	// A split or a merge is waiting for an urgent job.
	urgentPace = pace{5 * time.Millisecond, 3, 250 * time.Millisecond}
	// The room of deleted data is promised within minutes.
	reclaimPace = pace{3 * time.Millisecond, 4, time.Second}
	idlePace    = pace{1500 * time.Microsecond, 16, 5 * time.Second}
)

func (p pace) rest(worked, pressure time.Duration) time.Duration {
	pressure = min(max(pressure, p.easy), p.parts*p.easy)
	return min(time.Duration(float64(worked)*float64(pressure-p.easy)/float64(p.easy)), p.longest)
}

// pressure gathers the delays of the workers and of the control loop.
type pressure struct {
	worst, mean atomic.Int64
}

func (p *pressure) note(delay time.Duration) {
	for {
		if worst := p.worst.Load(); int64(delay) <= worst || p.worst.CompareAndSwap(worst, int64(delay)) {
			return
		}
	}
}

// tick returns the worst delay since the last, and takes it into the mean.
func (p *pressure) tick() time.Duration {
	worst := p.worst.Swap(0)
	p.mean.Add((worst - p.mean.Load()) / pressureTicks)
	return time.Duration(worst)
}

// Pressure is the recent mean of each tick's longest wait for a worker.
func (s *Store) Pressure() time.Duration { return time.Duration(s.control.pressure.mean.Load()) }

type resting struct {
	until time.Duration
	then  func()
}

// paced runs a step of background work, and after its rest runs then on the loop.
// It may be called from anywhere.
func (c *control) paced(task Task, p pace, work, then func()) {
	s := c.store
	s.runtime.Go(task, func() {
		began := s.runtime.Mono()
		work()
		now := s.runtime.Mono()
		rest := p.rest(now-began, s.Pressure())
		if rest == 0 {
			c.Post(then)
			return
		}
		c.rested.Add(int64(rest))
		c.Post(func() { c.resting = append(c.resting, resting{now + rest, then}) })
	})
}

// endRests returns the earlier of next and the end of the next rest.
func (c *control) endRests(next time.Duration) time.Duration {
	c.resting = slices.DeleteFunc(c.resting, func(r resting) bool {
		if r.until > c.now {
			next = min(next, r.until)
			return false
		}
		r.then()
		return true
	})
	return next
}
