package store

import (
	"sync/atomic"
	"time"
)

const (
	// delayTicks is about how many ticks the delay is the mean of. It is many, and
	// no tick counts for more than longestDelay, so that one hiccup moves no leader.
	delayTicks   = 100
	longestDelay = 200 * time.Millisecond
)

// delay is how long the store keeps a write waiting, for a worker, the disk and slow links.
// Stores compare it with each other's, to keep leaders off the slow ones.
type delay struct {
	lastSync, mean atomic.Int64
}

func (d *delay) tick(wait time.Duration) {
	latest := min(int64(wait)+d.lastSync.Swap(0), int64(longestDelay))
	d.mean.Add((latest - d.mean.Load()) / delayTicks)
}

// Delay is the recent mean wait of a write that is this store's own fault.
func (s *Store) Delay() time.Duration { return time.Duration(s.delay.mean.Load()) }
