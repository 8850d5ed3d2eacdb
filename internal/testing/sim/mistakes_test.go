//go:build !race

package sim

import (
	"slices"
	"testing"
)

func TestStormsWithAnOperatorWhoMakesMistakes(t *testing.T) {
	total := runSeeds(t, slices.Collect(Seeds(FirstMistakeSeed, 16)), false)
	if t.Log(total); total.Stores[storesFenced] == 0 && !t.Failed() {
		t.Error("no store was fenced")
	}
}

func TestMistakesReplayExactly(t *testing.T) {
	runSeeds(t, slices.Collect(Seeds(FirstMistakeSeed+100, 2)), true)
}
