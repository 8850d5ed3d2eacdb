package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/storeenv"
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

func TestRangeThatNeedsAFullDiskIsTheLastChoiceOfHome(t *testing.T) {
	t.Parallel()
	c := startStillWith(Config{Seed: 1, Nodes: 6, Zones: 6}, strings.Split("abcdefghijklmnopqrstuvwxyz", "")...)
	defer c.Close()
	c.RunFor(time.Minute)
	for _, n := range c.running() {
		led := slices.DeleteFunc(n.Store().Replicas(), func(r *seampb.ReplicaInfo) bool { return r.Route.Leader != n.ID() })
		other := slices.IndexFunc(led, func(r *seampb.ReplicaInfo) bool {
			return slices.ContainsFunc(r.Route.Range.Voters(), func(store uint64) bool { return led[0].Route.Range.OnStore(store) == nil })
		})
		if other < 0 {
			continue
		}
		bad := led[0].Route.Range
		for _, follower := range c.running() {
			if follower != n && bad.OnStore(follower.ID()) != nil {
				follower.Store().SetSpace(storeenv.Exhausted)
			}
		}
		c.RunFor(300 * time.Millisecond)
		if key, ok := n.Store().LedKey(bad.Start, false); !ok || bad.Span().Contains(key) {
			t.Errorf("a session would open at %q (%v), whose followers have no room", key, ok)
		}
		return
	}
	t.Fatal("no node leads ranges with different followers")
}
