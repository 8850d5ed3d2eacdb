package peers

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// tolerance is how far the machine's own clock may be from its peers' and still
	// be used. It hides the network's delay, which the peers' readings include.
	tolerance = int64(200 * time.Millisecond)
	// A clock that moves by more than jump at once is doubted for doubtLasts.
	jump       = int64(time.Second)
	doubtLasts = 10 * time.Minute
)

// Source is the machine's clocks.
type Source interface {
	// Wall is in Unix nanoseconds, and may jump.
	Wall() int64
	// Mono is positive and never goes back.
	Mono() time.Duration
}

// clock is the monotonic clock plus an offset that the peers vote on, so a wall
// clock that jumps is outvoted before anything reads it. No answer depends on
// this: a bad clock would cost freshness only.
type clock struct {
	source Source
	offset atomic.Int64
	// highest is the latest that the clock has been, and lowest its least offset.
	highest, lowest atomic.Int64
	// leaptAt is the monotonic time of its last jump forwards, or 0.
	leaptAt atomic.Int64
	steady  steadiness // of the machine's own wall clock
}

// steadiness watches one machine's wall clock against its monotonic one.
type steadiness struct {
	lead         int64
	doubtedUntil time.Duration
}

func (s *steadiness) note(lead int64, now time.Duration) {
	if s.lead != 0 && apart(lead, s.lead) > jump {
		s.doubtedUntil = now + doubtLasts
	}
	s.lead = lead
}

// A vote is a wall clock, less our monotonic one.
type vote struct {
	offset  int64
	doubted bool
}

func apart(a, b int64) int64 { return max(a-b, b-a) }

func (c *clock) start(source Source) {
	c.source = source
	own := c.own()
	c.offset.Store(own)
	c.lowest.Store(own)
	c.steady.lead = own
}

// Now is the cluster's clock, in Unix nanoseconds.
func (t *Table) Now() int64 { return int64(t.clock.source.Mono()) + t.clock.offset.Load() }

// Latest is Now, unless the clock has been set back. Timestamps up to it may have been given out.
func (t *Table) Latest() int64 { return max(t.Now(), t.clock.highest.Load()) }

// Ago is no later than what Now was so long ago, so nothing ages by a jump.
func (t *Table) Ago(d time.Duration) int64 {
	c := &t.clock
	then, offset := int64(c.source.Mono()-d), c.offset.Load()
	if leapt := c.leaptAt.Load(); leapt != 0 && then <= leapt {
		offset = c.lowest.Load()
	}
	return then + offset
}

// Ahead reports whether Now is later than most of the peers that answer think it
// is. Two clocks cannot outvote each other, so this can last.
func (t *Table) Ahead() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	offset, balance := t.clock.offset.Load(), 0
	for _, p := range t.peers {
		switch {
		case p.health == Silent:
		case offset-p.wallOffset > int64(timeout)+tolerance:
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

func (c *clock) own() int64 { return c.source.Wall() - int64(c.source.Mono()) }

// agree moves the clock to the median of the peers' and its own. Unless they all
// agree, one that has lately jumped counts for the time so far: several may be wrong
// alike, and the timestamps of a clock that was ahead cannot be taken back.
func (c *clock) agree(votes []vote, now time.Duration) {
	own, sofar := c.own(), c.offset.Load()
	c.steady.note(own, now)
	votes = append(votes, vote{own, now < c.steady.doubtedUntil})
	divided := slices.ContainsFunc(votes, func(v vote) bool { return apart(v.offset, own) > jump })
	offsets := make([]int64, 0, len(votes)+1)
	for _, v := range votes {
		if divided && v.doubted {
			v.offset = sofar
		}
		offsets = append(offsets, v.offset)
	}
	if len(offsets)%2 == 0 {
		offsets = append(offsets, sofar) // which also breaks a tie
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	if apart(own, median) <= tolerance {
		median = own
	}
	if median-sofar > jump {
		c.leaptAt.Store(int64(now))
	}
	c.lowest.Store(min(c.lowest.Load(), median))
	c.highest.Store(max(c.highest.Load(), int64(now)+sofar))
	c.offset.Store(median)
}
