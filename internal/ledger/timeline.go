package ledger

import (
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// sampleEvery is how much older than intended a follower read may be.
const sampleEvery = 5 * time.Millisecond

// timeline remembers the highest timestamp acknowledged by each recent moment.
// Follower reads take their timestamps from it, which needs no agreement between
// clocks and works as well for etcd's revisions.
type timeline struct {
	latest atomic.Int64

	mu      sync.RWMutex
	samples []sample // never empty once traffic has begun
}

type sample struct {
	when time.Duration
	ts   int64
}

func (t *timeline) note(ts int64) { raise(&t.latest, ts) }

func (t *timeline) sample(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.samples = append(t.samples, sample{now, t.latest.Load()})
}

func (t *timeline) index(when time.Duration) int {
	return max(0, sort.Search(len(t.samples), func(i int) bool { return t.samples[i].when > when })-1)
}

// at returns the timestamp of a moment, or the oldest that is remembered.
func (t *timeline) at(when time.Duration) int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.samples[t.index(when)].ts
}

// forget drops what precedes a moment, and returns the least that at can now return.
func (t *timeline) forget(when time.Duration) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.samples = t.samples[t.index(when):]
	return t.samples[0].ts
}
