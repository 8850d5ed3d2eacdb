package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

var limps = []struct {
	name   string
	causes []seampb.Slowness_Cause
	begin  func(*sim.Cluster, *sim.Node) (mend func())
}{
	{"delay", []seampb.Slowness_Cause{seampb.Slowness_NETWORK}, func(c *sim.Cluster, n *sim.Node) func() { return c.Slow(n, 12*time.Millisecond) }},
	{"disk", []seampb.Slowness_Cause{seampb.Slowness_DISK}, func(c *sim.Cluster, n *sim.Node) func() { return c.SlowDisk(n, 40*time.Millisecond) }},
	{"starved", anyCause, func(c *sim.Cluster, n *sim.Node) func() { return c.Starve(n, 20*time.Millisecond) }},
	{"stutter", anyCause, func(c *sim.Cluster, n *sim.Node) func() { return c.Stutter(n, 100*time.Millisecond) }},
}

var anyCause = []seampb.Slowness_Cause{seampb.Slowness_NETWORK, seampb.Slowness_DISK, seampb.Slowness_CPU}

// busyCluster has three zones and 26 ranges, which have come to rest under steady writes.
func busyCluster(t *testing.T, nodes int) *Script {
	t.Parallel()
	config := Config()
	config.Nodes, config.Zones, config.Still = nodes, 3, false
	s := start(t, config)
	for letter := 'b'; letter <= 'z'; letter++ {
		do(t, s, fmt.Sprintf("split %c", letter))
	}
	s.RunFor(time.Minute)
	var write func()
	turn := 0
	write = func() {
		turn += 37
		key := config.Keys[turn%len(config.Keys)]
		s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: &seampb.Mutation{}}}, time.Second, nil)
		s.After(30*time.Millisecond/time.Duration(nodes), write)
	}
	write()
	s.RunFor(2 * time.Second)
	return s
}

func leaders(nodes []*sim.Node) (sum int) {
	for _, n := range nodes {
		sum += n.Store().Stats().Leaders
	}
	return sum
}

// expectAvoided runs for a while, in which just those nodes are avoided.
func expectAvoided(t *testing.T, s *Script, d time.Duration, slow ...*sim.Node) {
	t.Helper()
	for range d / (200 * time.Millisecond) {
		for _, n := range s.Nodes {
			if why := n.Store().Slowness(); why != nil != slices.Contains(slow, n) {
				t.Fatalf("%s has the slowness {%v}", n.Name, why)
			}
		}
		if led := leaders(slow); led > 0 {
			t.Fatalf("the slow nodes lead %d ranges", led)
		}
		s.RunFor(200 * time.Millisecond)
	}
}

func TestLeadersLeaveASlowNodeAndReturn(t *testing.T) {
	t.Parallel()
	for _, limp := range limps {
		t.Run(limp.name, func(t *testing.T) {
			s := busyCluster(t, 3)
			slow := s.Nodes[:1]
			led, mend := leaders(slow), limp.begin(s.Cluster, slow[0])
			s.RunFor(5 * time.Second)
			expectAvoided(t, s, 12*time.Second, slow...)
			if why := slow[0].Store().Slowness(); !slices.Contains(limp.causes, why.Cause) {
				t.Errorf("it is avoided because %s", why.Reason())
			}
			mend()
			if !s.RunUntil(time.Minute, func() bool { return leaders(slow) >= led-2 }) {
				t.Errorf("it led %d ranges, and has got %d back", led, leaders(slow))
			}
			expectAvoided(t, s, time.Second)
		})
	}
}

func TestLeadersLeaveASlowZone(t *testing.T) {
	s := busyCluster(t, 6)
	zone := []*sim.Node{s.Nodes[0], s.Nodes[3]}
	for _, n := range zone {
		limps[0].begin(s.Cluster, n)
	}
	s.RunFor(5 * time.Second)
	expectAvoided(t, s, 8*time.Second, zone...)
}

func TestNobodyIsAvoidedWhenAllAreSlow(t *testing.T) {
	t.Parallel()
	for _, limp := range limps[:3] {
		t.Run(limp.name, func(t *testing.T) {
			s := busyCluster(t, 3)
			var mends []func()
			for _, n := range s.Nodes {
				mends = append(mends, limp.begin(s.Cluster, n))
			}
			expectAvoided(t, s, 8*time.Second)
			for _, mend := range mends {
				mend()
			}
			expectAvoided(t, s, 3*time.Second)
		})
	}
}
