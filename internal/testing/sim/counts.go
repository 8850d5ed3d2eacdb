package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/kv/store"
)

// Counts say how much happened in one run or many.
type Counts struct {
	Simulated  time.Duration
	Events     int
	Rehearsals int
	// Writes were acknowledged, Doubts were never settled, and Reads were answered.
	Writes, Doubts, Reads int
	// Scans of whole spans were completed, and BusyScans found no instant to read at.
	Scans, BusyScans int
	Faults           map[string]int
	// Stores sums the stores' own counters, by name.
	Stores map[string]int

	PeakStaged  int64
	SlowestHeal time.Duration
}

// The counters that show whether a batch of seeds reached the hard part.
const (
	subsumed   = "replicas subsumed"
	aborts     = "merge aborts"
	stuck      = "stuck followers"
	transacted = "transactions answered"
	salvages   = "salvages"
	batched    = "batches of several transactions"
	recovered  = "recoveries of transactions"
)

func addTo(sum *map[string]int, more map[string]int) {
	if *sum == nil {
		*sum = make(map[string]int)
	}
	for name, n := range more {
		(*sum)[name] += n
	}
}

func (c *Counts) fault(name string) { addTo(&c.Faults, map[string]int{name: 1}) }

func (c *Counts) note(name string) { addTo(&c.Stores, map[string]int{name: 1}) }

func (c *Counts) addStore(s store.Stats) {
	addTo(&c.Stores, map[string]int{
		"splits": int(s.Splits), "merges": int(s.Merges), aborts: int(s.MergeAborts), stuck: int(s.StuckFollowers),
		"snapshots applied": int(s.SnapshotsApplied), "snapshots refused": int(s.SnapshotsRefused),
		subsumed: int(s.ReplicasSubsumed), "replicas collected": int(s.ReplicasCollected),
		recovered: int(s.Recoveries), "conflicts with locks": int(s.Conflicts),
		"elections": int(s.Elections), "follower reads": int(s.FollowerReads), "fetches": int(s.Fetches), droppedEarly: int(s.DroppedEarly),
	})
}

// Add adds another run's counts.
func (c *Counts) Add(o Counts) {
	c.Simulated += o.Simulated
	c.Events += o.Events
	c.Rehearsals += o.Rehearsals
	c.Writes += o.Writes
	c.Doubts += o.Doubts
	c.Reads += o.Reads
	c.Scans += o.Scans
	c.BusyScans += o.BusyScans
	addTo(&c.Faults, o.Faults)
	addTo(&c.Stores, o.Stores)
	c.PeakStaged, c.SlowestHeal = max(c.PeakStaged, o.PeakStaged), max(c.SlowestHeal, o.SlowestHeal)
}

// Thorough returns an error if the runs passed by never doing anything difficult.
func (c Counts) Thorough() error {
	for _, name := range []string{subsumed, aborts, stuck} {
		if c.Stores[name] == 0 {
			return fmt.Errorf("there were no %s, so the hard part was not tested", name)
		}
	}
	return nil
}

func (c Counts) String() string {
	list := func(counts map[string]int) string {
		var b strings.Builder
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(&b, "%12d  %s\n", counts[name], name)
		}
		return b.String()
	}
	return fmt.Sprintf("%v simulated, in %d events, with %d rehearsals\n"+
		"%d writes acknowledged, %d left in doubt, %d reads answered\n"+
		"%d whole scans completed, %d too busy\n"+
		"slowest recovery %v, most staged on a store %d bytes\nsummed over the stores:\n%sfaults:\n%s",
		c.Simulated.Round(time.Second), c.Events, c.Rehearsals, c.Writes, c.Doubts, c.Reads, c.Scans, c.BusyScans,
		c.SlowestHeal, c.PeakStaged, list(c.Stores), list(c.Faults))
}
