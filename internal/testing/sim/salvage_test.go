//go:build !race

package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/salvage"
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

// While ranges split, merge and move in a storm, copies of the cluster lose up to three disks just as a change
// is on its way. Each copy's salvage must tile the keys, and have every acknowledged write that a majority has.
func TestSalvageAtBadMoments(t *testing.T) {
	t.Parallel()
	counts := eachSalvageSeed(t, *salvageSeeds, func(seed uint64) *Cluster {
		config := randomConfig(seed)
		config.Nodes, config.Pace, config.Transactions = placement.Replication+int(seed%3), Calm, seed%2 == 0
		c := New(config)
		s := newStorm(c, map[*identity]*disk.Disk{})
		s.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
			return !slices.Contains([]string{"crash", "pause", "partition", "deaf to some ranges", "stalled tasks", "join", "leave"}, f.name)
		})
		newWorkload(c).start()
		s.after(s.gap, s.blow)
		var next time.Duration
		c.spy = func(p Packet) {
			if c.now >= next && eventful(p.Batch) && c.chance(0.1) {
				next = c.now + 2*time.Second
				c.After(c.between(100*time.Microsecond, 4*time.Millisecond), func() { salvageCopy(c) })
			}
		}
		c.RunFor(8 * time.Second)
		return c
	})
	if counts.Stores["salvaged spans: minority"] == 0 {
		t.Error("no majority was lost")
	}
}

func salvageCopy(c *Cluster) {
	var lost []*Node
	for _, i := range c.rnd.Perm(len(c.Nodes))[:min(pick(c, 1, 2, 2, 3), len(c.Nodes)-1)] {
		lost = append(lost, c.Nodes[i])
	}
	r := c.copyWithout(lost...)
	r.RunFor(r.between(10*time.Microsecond, time.Second))
	if len(lost) == 1 {
		r.SalvageLosslessly()
	} else if files := r.salvage(); files != nil {
		files.judge(salvage.Support_UNRECORDED)
	}
	if addTo(&c.counts.Stores, r.Close().Stores); r.err != nil {
		c.Failf("in a copy without %d nodes, %w", len(lost), r.err)
	}
}
