package storeenv

import (
	"sync"
	"sync/atomic"
	"time"
)

// A slow transaction is remembered for ageKept after it was last seen, unless agesKept others are seen first.
const agesKept, ageKept = 4096, time.Minute

// Ages has when the store first saw each named transaction be slow, by its fingerprint (R33). The times are the store's
// own, and no answer depends on them. It is safe for concurrent use.
type Ages struct {
	any          atomic.Bool
	mu           sync.Mutex
	newer, older map[uint64]int64
	turnedAt     int64
}

// Recall returns when a transaction was first seen to be slow, which may be now, or 0 if it never was.
func (a *Ages) Recall(fingerprint uint64, now int64, slow bool) (since int64) {
	if !slow && !a.any.Load() {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if since = max(a.newer[fingerprint], a.older[fingerprint]); since == 0 && slow {
		since = now
	}
	if len(a.newer) >= agesKept || now-a.turnedAt > int64(ageKept) {
		a.newer, a.older, a.turnedAt = nil, a.newer, now
	}
	if since != 0 {
		if a.newer == nil {
			a.newer = map[uint64]int64{}
		}
		a.newer[fingerprint] = since
	}
	a.any.Store(len(a.newer)+len(a.older) > 0)
	return since
}
