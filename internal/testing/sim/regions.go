package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// FirstRegionSeed and the billion seeds after it put the nodes in three regions, and cut whole regions off.
const FirstRegionSeed = 73_000_000_000

var regionMixes = []mix{
	{regions: true, policies: true},
	{regions: true, transactions: true},
	{regions: true, policies: true, transactions: true},
	{regions: true, farewells: true},
}

func withRegions(config Config) Config {
	c := &Cluster{rnd: rand.New(rand.NewPCG(config.Seed, 6))}
	config.Nodes, config.Zones = 6, 3
	config.RoundTrips = pick(c, [3]time.Duration{2, 30, 60}, [3]time.Duration{30, 60, 60}, [3]time.Duration{70, 80, 140})
	for i := range config.RoundTrips {
		config.RoundTrips[i] *= time.Millisecond
	}
	return config
}

// distance is what a batch takes between two nodes' zones.
func (c *Cluster) distance(from, to *Node) time.Duration {
	if from.region == to.region {
		return 0
	}
	return c.config.RoundTrips[from.region+to.region-1] / 2
}

// loseRegion cuts off all the nodes of one.
func (s *storm) loseRegion(n *Node) func() {
	inside := slices.DeleteFunc(s.members(), func(o *Node) bool { return o.zone != n.zone })
	outside := slices.DeleteFunc(s.members(), func(o *Node) bool { return o.zone == n.zone })
	out, in := s.c.Partition(inside, outside), s.c.Partition(outside, inside)
	return func() { out(); in() }
}
