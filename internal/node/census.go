package node

import (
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
	nextAt time.Time
	latest store.Stats
}

// get is called by one goroutine at a time.
func (c *census) get(s *store.Running) *store.Stats {
	if now := time.Now(); !now.Before(c.nextAt) {
		c.latest = s.Stats()
		c.nextAt = now.Add(min(time.Duration(c.latest.Replicas-freeReplicas)*replicaPause, longestUnwatched))
	}
	return &c.latest
}
