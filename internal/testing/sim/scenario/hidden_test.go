package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// vast has nine stores that feign a vast directory, and a range for each letter. They have spread, and are idle.
func vast(t *testing.T) *Script {
	t.Parallel()
	config := Config()
	config.Nodes, config.Zones, config.Still, config.FeignedReplicas = 9, 3, false, 11_000
	s := start(t, config)
	for letter := 'b'; letter <= 'z'; letter++ {
		do(t, s, fmt.Sprintf("split %c", letter))
	}
	s.RunFor(3 * time.Minute)
	return s
}

// routeOf returns what a key's leader says of its range.
func routeOf(s *Script, key byte) *seampb.Route {
	for _, n := range s.Nodes {
		for _, info := range n.Store().Replicas() {
			if info.Route.Leader == n.ID() && info.Route.Range.Span().Contains([]byte{key}) {
				return info.Route
			}
		}
	}
	return nil
}

// passOn has another voter lead a key's range.
func passOn(t *testing.T, s *Script, key byte) {
	route := routeOf(s, key)
	next := slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return n.ID() != route.Leader && route.Range.OnStore(n.ID()) != nil })
	do(t, s, fmt.Sprintf("transfer %c %s", key, s.Nodes[next].Name), "run 5s")
}

func TestOnlyItsOwnStoresLearnWhoLeadsAnIdleRange(t *testing.T) {
	s := vast(t)
	informed := func(key byte) (nodes int) {
		for _, n := range s.Nodes {
			if n.Route([]byte{key}).Term == routeOf(s, key).Term {
				nodes++
			}
		}
		return nodes
	}
	passOn(t, s, 'h')
	do(t, s, "put p 1")
	passOn(t, s, 'p')
	if idle, busy := informed('h'), informed('p'); idle != 3 || busy != len(s.Nodes) {
		t.Errorf("%d nodes know the leader of an idle range, and %d that of one in use", idle, busy)
	}
	do(t, s, "put h 1")
}

func TestRangeMergesWithANeighborWhoseLeaderIsHidden(t *testing.T) {
	s := vast(t)
	for key := byte('b'); key < 'z'; key++ {
		if routeOf(s, key+1).Range.OnStore(routeOf(s, key).Leader) == nil {
			passOn(t, s, key+1)
			do(t, s, fmt.Sprintf("merge %c", key+1))
			if routeOf(s, key).Range.Id != routeOf(s, key+1).Range.Id {
				t.Fatal("they have not merged")
			}
			return
		}
	}
	t.Fatal("all ranges share their stores")
}
