package sim

import (
	"slices"
	"testing"
)

func TestFarewellsInStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstFarewellSeed, 10)), false)
	if total.Stores[farewellsTaken] == 0 || total.Stores[farewellsRefused] == 0 {
		t.Errorf("there were %d %s, and %d %s", total.Stores[farewellsTaken], farewellsTaken, total.Stores[farewellsRefused], farewellsRefused)
	}
}
