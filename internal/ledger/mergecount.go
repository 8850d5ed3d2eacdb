package ledger

import (
	"context"
	"sync"
	"time"
)

// listEvery is no shorter because a listing of 8,000 ranges takes a node, and the driver, 20 ms of a core.
const listEvery = 5 * time.Second

// mergeCounter counts the merges among the ledger's ranges. Each merge ends one range, nothing else
// does, and IDs are never reused; so the count is the IDs once seen and now
// gone. Unlike the nodes' counters this survives restarts. It misses only a
// range that comes and goes between two listings. A nil mergeCounter counts nothing.
type mergeCounter struct {
	ranges Ranges

	mu      sync.Mutex
	ever    map[uint64]bool
	present int
}

// take lists the ranges. If that fails, the last listing stands.
func (c *mergeCounter) take(ctx context.Context) {
	if c == nil {
		return
	}
	ids, err := c.ranges.IDs(ctx)
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ever == nil {
		c.ever = map[uint64]bool{}
	}
	for _, id := range ids {
		c.ever[id] = true
	}
	c.present = len(ids)
}

func (c *mergeCounter) result() (ranges, merges int) {
	if c == nil {
		return 0, 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.present, len(c.ever) - c.present
}
