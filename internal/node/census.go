package node

import (
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/store"
)

// A store's replicas are counted for gossip's sake several times a second, but those beyond
// freeReplicas each put the next count off a little, so that an idle node's cost does not grow with them.
const (
	freeReplicas = 1000
	replicaPause = 200 * time.Microsecond
)

type census struct {
	mu     sync.Mutex
	nextAt time.Time
	latest store.Stats
}

func (c *census) get(s *store.Running) store.Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); !now.Before(c.nextAt) {
		c.latest = s.Stats()
		c.nextAt = now.Add(min(time.Duration(c.latest.Replicas-freeReplicas)*replicaPause, longestUnwatched+s.Rush()/2))
	}
	return c.latest
}
