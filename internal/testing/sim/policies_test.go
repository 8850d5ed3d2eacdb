//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestStormsThatChangeTheNumberOfReplicas(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstPolicySeed, 2*len(policyMixes))), false)
	t.Log(total)
	for _, what := range []string{policiesChanged, policiesAimed, mergesOfFive} {
		if total.Stores[what] == 0 && !t.Failed() {
			t.Errorf("there were no %s", what)
		}
	}
}
