package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/placement"
)

// Stores that share no range exchange no heartbeats, and must still read at each other's time.
func TestGossipKeepsTheClockUpWithDistantRanges(t *testing.T) {
	c := newStepped(t)
	ahead := c.stores[0].Now() + int64(time.Hour)
	c.gossip.cluster.Store(placement.NewCluster([]placement.Store{{ID: 99, ClockFloor: ahead}}))
	c.run(time.Second)
	for _, s := range c.stores {
		if s.Now() < ahead || s.ClockFloor() != s.Now() {
			t.Errorf("a clock shows %d and passes on %d, after hearing of %d", s.Now(), s.ClockFloor(), ahead)
		}
	}
}
