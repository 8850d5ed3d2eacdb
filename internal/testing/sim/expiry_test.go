//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestStormsWithExpiry(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstExpirySeed, 8)), false)
	if t.Log(total); total.Stores[dueSinceAStart] == 0 && !t.Failed() {
		t.Error("no node went by the marks from before its start")
	}
}
