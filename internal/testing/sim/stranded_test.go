package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestEarlyDropExcusesOnlyTheKeysThatItLeftShort(t *testing.T) {
	t.Parallel()
	on := func(start, end string, generation uint64, stores ...uint64) *seampb.Descriptor {
		d := &seampb.Descriptor{Start: []byte(start), End: []byte(end), Generation: generation}
		for _, store := range stores {
			d.Members = append(d.Members, &seampb.Member{Store: store})
		}
		return d
	}
	drop := earlyDrop{from: on("c", "m", 5, 1, 2, 3), store: 3}
	shown := []*seampb.Descriptor{drop.from, on("m", "", 7, 1, 2, 3), on("c", "f", 12, 1, 2, 4)}
	for d, want := range map[*seampb.Descriptor]bool{
		on("c", "m", 7, 1, 2):  true,
		on("c", "", 10, 1, 2):  true,  // merged
		on("f", "m", 14, 1, 2): true,  // split
		on("c", "f", 14, 1, 2): false, // it has had three since
		on("m", "", 9, 1, 2):   false, // a neighbor
		on("c", "m", 3, 1, 2):  false, // before the drop
		on("c", "m", 6, 1, 3):  false, // another change won
	} {
		if drop.leftShort(d, shown) != want {
			t.Errorf("{%v} is excused: %t", d, !want)
		}
	}
}

func TestEarlyDropExcusesNothingOnceItsRangeCouldHaveThreeVoters(t *testing.T) {
	t.Parallel()
	config := randomConfig(1)
	config.Nodes, config.Pace, config.Settings.NodeDeadAfter = 4, Calm, time.Hour
	c := New(config)
	defer c.Close()
	from := c.Ranges()[0]
	dropped, survivor := c.byID[from.Voters()[0]], c.byID[from.Voters()[1]]
	excusesAfter := func(want bool, what string, faults func()) {
		c.earlyDrops = nil
		c.noteEarlyDrop(from, dropped.id)
		faults()
		if c.RunFor(2 * regainWithin); c.earlyDrops[0].calm < regainWithin != want {
			t.Errorf("%s, the drop excuses a stop: %t", what, !want)
		}
		c.endFaults()
	}
	spare := c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return !slices.Contains(from.Voters(), n.identity.id) })]
	excusesAfter(false, "with the dropped store back", func() { spare.Crash(Kill) })
	excusesAfter(false, "with a successor at hand", func() { dropped.node.Crash(Kill) })
	excusesAfter(true, "with neither", func() { spare.Crash(Kill); dropped.node.Crash(Kill) })
	excusesAfter(true, "with a survivor cut off", func() { c.Cut([]*Node{survivor.node}, c.Nodes) })
}
