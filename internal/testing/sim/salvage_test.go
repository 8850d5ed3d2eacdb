//go:build !race

package sim

import (
	"flag"
	"fmt"
	"testing"

	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

var (
	salvageSeeds     = flag.Int("salvage-seeds", 6, "how many runs each test of salvage has")
	firstSalvageSeed = flag.Uint64("first-salvage-seed", 1, "the first of those")
)

// eachSalvageSeed plays some runs at once, and returns their counts.
func eachSalvageSeed(t *testing.T, runs int, play func(seed uint64) *Cluster) (sum Counts) {
	counts := make([]Counts, runs)
	t.Run("seed", func(t *testing.T) {
		for seed := range Seeds(*firstSalvageSeed, runs) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				c := play(seed)
				if counts[seed-*firstSalvageSeed] = c.Close(); c.Err() != nil {
					t.Error(c.Err())
				}
			})
		}
	})
	for _, c := range counts {
		addTo(&sum.Stores, c.Stores)
	}
	t.Log(sum.Stores)
	return sum
}

func TestStormsThatEndInSalvage(t *testing.T) {
	t.Parallel()
	counts := eachSalvageSeed(t, 4**salvageSeeds, func(seed uint64) *Cluster {
		config := randomConfig(seed)
		rough := config.Pace
		config.Nodes, config.Pace, config.Transactions = placement.Replication+int(seed%3), Calm, seed%4 != 0
		c := New(config)
		c.Pace = rough
		c.endInSalvage(newStorm(c, map[*identity]*disk.Disk{}))
		return c
	})
	for _, support := range []string{"sound", "unrecorded", "minority"} {
		if counts.Stores["salvaged spans: "+support] == 0 {
			t.Errorf("no span was %s", support)
		}
	}
}
