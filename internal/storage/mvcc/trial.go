package mvcc

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
)

func trial(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return otherwise
}

var (
	trialMu     sync.Mutex
	trialCounts = map[string]int64{}
	trialSplit  = trial("SPLIT", 0)
)

func trialAdd(name string, n int64) {
	trialMu.Lock()
	defer trialMu.Unlock()
	trialCounts[name] += n
}

// TrialReport returns the counts for each write, and begins again.
func TrialReport(writes float64) (text string) {
	trialMu.Lock()
	defer trialMu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(trialCounts)) {
		if n := float64(trialCounts[name]); name[0] == '#' {
			text += fmt.Sprintf(" %s=%.0f", name, n)
		} else {
			text += fmt.Sprintf(" %s=%.1f", name, n/writes)
		}
	}
	clear(trialCounts)
	return text
}
