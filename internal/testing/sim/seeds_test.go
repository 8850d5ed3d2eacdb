//go:build !race

// A seed runs on one goroutine, so the race detector would only slow these down.

package sim

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestRandomStorms(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(1, 32)), false)
	t.Log(total)
	if err := total.Thorough(); err != nil && !t.Failed() {
		t.Error(err)
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	list, err := os.ReadFile("testdata/regressions.txt")
	if err != nil {
		t.Fatal(err)
	}
	var seeds []uint64
	for line := range strings.Lines(string(list)) {
		line, _, _ = strings.Cut(line, "#")
		for _, word := range strings.Fields(line) {
			seed, err := strconv.ParseUint(word, 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			seeds = append(seeds, seed)
		}
	}
	runSeeds(t, seeds, false)
}

func TestStormsWithABadDisk(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstDamageSeed, 8)), false)
	if t.Log(total); total.Stores[storesSetAside] == 0 {
		t.Error("no store was set aside")
	}
}

func TestMixedBands(t *testing.T) {
	t.Parallel()
	t.Log(runSeeds(t, slices.Collect(Seeds(FirstMixedSeed, len(mixes))), false))
}

func TestStormsAmongVeryManyReplicas(t *testing.T) {
	t.Parallel()
	t.Log(runSeeds(t, slices.Collect(Seeds(FirstRushSeed, 4)), false))
}
