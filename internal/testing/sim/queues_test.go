//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestQueuesForSpansInStorms(t *testing.T) {
	t.Parallel()
	if total := runSeeds(t, slices.Collect(Seeds(FirstQueueSeed, 12)), false); total.Stores[queuedSpans] < 1000 {
		t.Errorf("there were only %d %s", total.Stores[queuedSpans], queuedSpans)
	}
}
