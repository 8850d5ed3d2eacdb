package sim

import (
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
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

func TestRandomStorms(t *testing.T) {
	total := runSeeds(t, slices.Collect(Seeds(1, 24)), false)
	t.Log(total)
	if err := total.Thorough(); err != nil && !t.Failed() {
		t.Error(err)
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	runSeeds(t, slices.Collect(Seeds(101, 4)), true)
}

func TestLoggingDoesNotChangeARun(t *testing.T) {
	var story strings.Builder
	if Run(7, Log{To: &story, Messages: regexp.MustCompile("")}).Hash != Run(7, Log{}).Hash {
		t.Error("the traces differ")
	}
	if !strings.Contains(story.String(), "MsgApp") {
		t.Error("no messages were printed")
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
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
