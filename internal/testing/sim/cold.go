package sim

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
)

// FirstColdSeed and the billion seeds after it run with Config.Cold.
const FirstColdSeed = 7_000_000_000

func runsCold(seed uint64) bool { return seed/1e9 == FirstColdSeed/1e9 }

// withColdReads has some reads need the disk, and some of those outlast a merge or a snapshot.
func withColdReads(config Config) Config {
	odds := []float64{0.05, 0.3, 0.9}
	config.Cold, config.Pace.Uncached = true, odds[config.Seed%3]
	config.Pace.Fetch = Delay{Usual: time.Millisecond, Odds: odds[config.Seed/3%2], Worst: 600 * time.Millisecond}
	return config
}

// Evict has reads of a span need the node's disk, until it is undone. The span that begins
// with the first key takes in the logs too. It needs Config.Cold.
func (n *Node) Evict(span keys.Span) (undo func()) {
	n.evicted = append(n.evicted, &span)
	return func() { n.evicted = slices.DeleteFunc(n.evicted, func(s *keys.Span) bool { return s == &span }) }
}

// uncached is store.Config.Uncached.
func (n *Node) uncached() func(key []byte) bool {
	if !n.c.config.Cold {
		return nil
	}
	return func(key []byte) bool {
		return slices.ContainsFunc(n.evicted, func(s *keys.Span) bool { return s.Contains(key) }) || n.c.chance(n.c.Pace.Uncached)
	}
}
