package sim

import (
	"testing"
	"time"
)

// An idle leader does not step down when its followers die. A coordinator that tried each such range in turn would wait a minute.
func TestRangeWithoutItsMajorityIsNoHome(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m", "x")
	defer c.Close()
	var leader *Node
	for _, n := range c.running() {
		if _, ok := n.Store().LedKey(nil, false); ok {
			leader = n
		}
	}
	if leader == nil {
		t.Fatal("no node of a healthy cluster has a home")
	}
	for _, n := range c.running() {
		if n != leader {
			n.Crash(Kill)
		}
	}
	c.RunFor(2 * time.Second)
	if key, ok := leader.Store().LedKey(nil, false); ok {
		t.Errorf("the last node of three would open a session at %q", key)
	}
}
