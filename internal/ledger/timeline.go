package ledger

import (
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// sampleEvery is how much older than intended a follower read may be.
const sampleEvery = 5 * time.Millisecond

// timeline remembers the highest timestamp acknowledged by each recent moment.
// Follower reads take their timestamps from it, which needs no agreement between
// clocks and works as well for etcd's revisions.
type timeline struct {
	// samples is never empty once traffic has begun. It is replaced under mu, and read without.
	mu      sync.Mutex
	samples atomic.Pointer[samples]

	_      prefetch.Gap
	latest atomic.Int64
	_      prefetch.Gap
}

type samples []sample

type sample struct {
	when time.Duration
	ts   int64
}

func (t *timeline) note(ts int64) { raise(&t.latest, ts) }

func (t *timeline) sample(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var all samples
	if old := t.samples.Load(); old != nil {
		all = *old
	}
	t.samples.Store(new(append(all, sample{now, t.latest.Load()})))
}

// from drops those that precede a moment.
func (s samples) from(when time.Duration) samples {
	return s[max(0, sort.Search(len(s), func(i int) bool { return s[i].when > when })-1):]
}

// at returns the timestamp of a moment, or the oldest that is remembered.
func (t *timeline) at(when time.Duration) int64 { return t.samples.Load().from(when)[0].ts }

// forget drops what precedes a moment, and returns the least that at can now return for a later one.
func (t *timeline) forget(when time.Duration) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	rest := t.samples.Load().from(when)
	t.samples.Store(&rest)
	return rest[0].ts
}
