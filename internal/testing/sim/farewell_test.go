package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/membership/farewell"
)

func TestFarewellsInStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstFarewellSeed, 10)), false)
	if total.Stores[farewellsTaken] == 0 || total.Stores[farewellsRefused] == 0 {
		t.Errorf("there were %d %s, and %d %s", total.Stores[farewellsTaken], farewellsTaken, total.Stores[farewellsRefused], farewellsRefused)
	}
}

// The counter names a stop by its incarnation and its count. If two stops shared both, an image of the first
// would be at home beside the second's counter, and two tokens that the run between had not taken would do for it.
func TestRunThatSyncsNothingLeavesAFarewellOfItsOwn(t *testing.T) {
	t.Parallel()
	c := New(Config{Seed: 1, Nodes: 5, Workers: 1, Zones: 5, Settings: settings.Default(), Farewells: true})
	defer c.Close()
	c.RunFor(5 * time.Second)
	n := c.Nodes[4]
	n.Stop()
	image := farewell.Load(n.disk, "")
	n.Start()
	c.RunFor(time.Second)
	if st := n.Store(); st == nil || st.Incarnation() != image.GetIncarnation() || st.Syncs() != st.SyncsAtOpen() {
		t.Fatalf("the node has not gone on from its stop, or has synced: %v", c.Err())
	}
	n.Stop()
	if next := farewell.Load(n.disk, ""); c.Err() != nil || next.GetSyncs() <= image.Syncs {
		t.Errorf("the farewells are %v and %v: %v", image, next, c.Err())
	}
}
