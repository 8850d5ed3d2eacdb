package sim

import (
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func runSeeds(t *testing.T, seeds []uint64, twice bool) (total Counts) {
	RunAll(slices.Values(seeds), runtime.GOMAXPROCS(0), twice, func(r Result) bool {
		if total.Add(r.Counts); r.Err != nil {
			t.Errorf("seed %d failed %v\nsee it with: go run ./cmd/seam-sim -seed %[1]d", r.Seed, r.Err)
		}
		return !t.Failed()
	})
	return total
}

func TestSeedsReplayExactly(t *testing.T) {
	t.Parallel()
	runSeeds(t, slices.Collect(Seeds(101, 4)), true)
}

func TestLoggingDoesNotChangeARun(t *testing.T) {
	t.Parallel()
	var story strings.Builder
	if Run(7, Log{To: &story, Messages: regexp.MustCompile("")}).Hash != Run(7, Log{}).Hash {
		t.Error("the traces differ")
	}
	if !strings.Contains(story.String(), "MsgApp") {
		t.Error("no messages were printed")
	}
}

func TestStormsAtTheOldestVersion(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for _, band := range []uint64{0, FirstMistakeSeed, FirstTxnSeed, FirstPolicySeed, FirstQueueSeed} {
		seeds = slices.AppendSeq(seeds, Seeds(FirstOldestSeed+band, 2))
	}
	runSeeds(t, seeds, false)
}
