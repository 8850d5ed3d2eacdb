package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/system"
)

func TestStormsWithPins(t *testing.T)    { stormsWithPins(t, FirstPinSeed) }
func TestStormsWithCursors(t *testing.T) { stormsWithPins(t, FirstCursorSeed) }

func stormsWithPins(t *testing.T, first uint64) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(first, 4)), false)
	// Collection runs into a pin in about one seed of five, and any change to the code changes which.
	for next := uint64(4); next < 48 && total.Stores[pinsReached] == 0 && !t.Failed(); next += 4 {
		total.Add(runSeeds(t, slices.Collect(Seeds(first+next, 4)), false))
	}
	if t.Log(total); (total.Stores[pinnedReads] == 0 || total.Stores[pinsReached] == 0) && !t.Failed() {
		t.Error("no pin was read at, or none held collection back")
	}
}

// A node takes the answer to its poll for fresh, and would refuse reads at a pin that it lacks.
func TestOnlyAConfirmedLeaderAnswersAPoll(t *testing.T) {
	c := emptyCluster(t)
	poll := &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SYSTEM, System: &seampb.SystemOp{Prefixes: []string{system.PinsKey}}}}
	i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Ask(poll.CloneVT()).Wait().Error == nil })
	if i < 0 {
		t.Fatal("no node answers a poll")
	}
	c.Partition(c.Nodes[i:i+1], slices.Delete(slices.Clone(c.Nodes), i, i+1))
	c.RunFor(time.Millisecond)
	if c.Nodes[i].Ask(poll).Wait().Error == nil {
		t.Error("a leader that may have been deposed answered a poll")
	}
}

func emptyCluster(t *testing.T, changes ...func(*Config)) *Cluster {
	t.Parallel()
	s := settings.Default()
	s.LogMaxEntries, s.RangeMergeAfter = 4, 0
	config := Config{Nodes: 3, Settings: s, Still: true, Keys: []string{"a", "z"}}
	for _, change := range changes {
		change(&config)
	}
	c := New(config)
	t.Cleanup(func() {
		if c.Close(); c.Err() != nil {
			t.Error(c.Err())
		}
	})
	return c
}
