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

func TestMistakesReplayExactly(t *testing.T) {
	t.Parallel()
	runSeeds(t, slices.Collect(Seeds(FirstMistakeSeed+100, 2)), true)
}
