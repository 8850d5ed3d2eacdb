package sim

import (
	"slices"
	"testing"
)

func TestStormsWhileValuesAreGathered(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for _, band := range []uint64{0, FirstDamageSeed, FirstFeedSeed} {
		seeds = slices.AppendSeq(seeds, Seeds(GatheringSeeds+band, 2))
	}
	if total := runSeeds(t, seeds, false); total.Stores[valuesEmptied] == 0 {
		t.Error("no value was freed")
	}
}
