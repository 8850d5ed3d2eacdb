package peers

import (
	"slices"
	"sync/atomic"
	"time"
)

// tolerance is how far the machine's own clock may be from its peers' and still
// be used. It hides the network's delay, which the peers' readings include.
const tolerance = int64(200 * time.Millisecond)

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
}

// Now is the cluster's clock, in Unix nanoseconds.
func (t *Table) Now() int64 { return int64(t.clock.source.Mono()) + t.clock.offset.Load() }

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

// agree moves the clock to the median of the offsets and its own.
func (c *clock) agree(offsets []int64) {
	own := c.own()
	offsets = append(offsets, own)
	if len(offsets)%2 == 0 {
		offsets = append(offsets, c.offset.Load()) // the time so far breaks a tie
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	if max(own-median, median-own) <= tolerance {
		median = own
	}
	c.offset.Store(median)
}
