//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestFloorsInStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstIdleSeed, 8)), false)
	for what, least := range map[string]int{verifiedRuns: 30, judgedCheckpoints: 50} {
		t.Logf("%s: %d", what, total.Stores[what])
		if int(total.Stores[what]) < least {
			t.Errorf("there were too few %s", what)
		}
	}
}
