//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestStormsWithReadsThatWaitForTheDisk(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstColdSeed, 6)), false)
	if t.Log(total); total.Stores["fetches"] == 0 && !t.Failed() {
		t.Error("nothing was fetched")
	}
	runSeeds(t, []uint64{FirstColdSeed + 100}, true)
}
