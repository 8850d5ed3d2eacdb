package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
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

// A store that restarts as the only voter of its ranges leads before it has heard a peer.
func TestSoleVoterThatStartsWaitsForOtherMachinesClocks(t *testing.T) {
	c := bootstrapStepped(t)
	sole := c.stores[0]
	c.tap = func(b *wire.Batch) { b.To = 0 }
	c.gossip.cluster.Store(placement.NewCluster([]placement.Store{{ID: sole.ID(), Machine: "here"}, {ID: 99, Machine: "there", Status: placement.Silent}}))
	for _, want := range []bool{false, true} {
		c.run(meetWithin * 2 / 3)
		if _, sure := sole.Time(); sure != want {
			t.Errorf("at %v, it is sure of the time: %v", c.now, sure)
		}
	}
}
