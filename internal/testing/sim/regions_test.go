package sim

import (
	"slices"
	"testing"
)

func TestRegionsInStorms(t *testing.T) {
	t.Parallel()
	if total := runSeeds(t, slices.Collect(Seeds(FirstRegionSeed, 4)), false); total.Faults["lost region"] == 0 {
		t.Error("no region was lost")
	}
}
