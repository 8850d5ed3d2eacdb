//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestFeedsInStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstFeedSeed, 12)), false)
	for what, least := range map[string]int{judgedCheckpoints: 100, fedChanges: 200, halvedTimestamps: 1} {
		t.Logf("%s: %d", what, total.Stores[what])
		if int(total.Stores[what]) < least {
			t.Errorf("there were too few %s", what)
		}
	}
}
