//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/sim/disk"
)

func TestStormsWithAnOperatorWhoMakesMistakes(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstMistakeSeed, 16)), false)
	if t.Log(total); total.Stores[storesFenced] == 0 && !t.Failed() {
		t.Error("no store was fenced")
	}
}

// While the operator waits for the nodes that are slow to return, their folders are swapped for empty ones.
func TestImpatientOperatorPassesOverANodeWithNoStore(t *testing.T) {
	t.Parallel()
	config := mix{mistakes: true}.configure(randomConfig(FirstMistakeSeed))
	config.Nodes, config.Pace = 5, Calm
	c := New(config)
	defer c.Close()
	s := newStorm(c, nil)
	s.impatience(c.Nodes[0])
	late := slices.DeleteFunc(s.members(), func(n *Node) bool { return n.process != nil })
	for _, n := range late {
		n.swapFolderWith(c.addNode(disk.New()))
	}
	c.RunFor(2 * time.Second)
	if len(late) == 0 || !c.Nodes[0].responsive() {
		t.Fatal("the operator had nobody to name, or nobody to tell")
	}
	if c.err != nil || s.lost != nil {
		t.Errorf("a node was declared gone: %v. The run's error: %v", s.lost != nil, c.err)
	}
}

// The original is paused, and will wake up sure of a mark that misses all that its copy has helped to commit.
func TestStoreDisownsAVoterWhoseCopyHasTakenItsPlace(t *testing.T) {
	t.Parallel()
	config := mix{mistakes: true}.configure(randomConfig(FirstMistakeSeed))
	config.Nodes, config.Pace = 3, Calm
	c := New(config)
	defer c.Close()
	c.Settle()
	original, other := c.Nodes[0], c.Nodes[1]
	recorded := func() (incarnations []uint64) {
		for _, p := range other.Store().Fellows() {
			if p.Store == original.ID() {
				incarnations = append(incarnations, p.Incarnation)
			}
		}
		return incarnations
	}
	if got := recorded(); !slices.Equal(got, []uint64{original.Store().Incarnation()}) {
		t.Fatalf("to begin with, %s names %x", other.Name, got)
	}
	twin := c.addNode(original.Backup())
	original.identity.copied, twin.identity, c.unproven = true, original.identity, true
	original.Pause()
	twin.Start()
	if !c.RunUntil(time.Minute, func() bool {
		return twin.Store() != nil && slices.Equal(recorded(), []uint64{twin.Store().Incarnation()})
	}) {
		t.Errorf("%s names %x, and not the copy alone: %v", other.Name, recorded(), c.Err())
	}
}

func TestMistakesReplayExactly(t *testing.T) {
	t.Parallel()
	runSeeds(t, slices.Collect(Seeds(FirstMistakeSeed+100, 2)), true)
}
