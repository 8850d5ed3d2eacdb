package sim

import (
	"slices"
	"testing"
)

func TestStormsWithPins(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstPinSeed, 4)), false)
	if t.Log(total); (total.Stores[pinnedReads] == 0 || total.Stores[pinsReached] == 0) && !t.Failed() {
		t.Error("no pin was read at, or none held collection back")
	}
}
