package controller

import (
	"testing"
	"time"
)

func TestChecksReadLittleAtAnySizeAndKeepUpWithTheirTurns(t *testing.T) {
	const rangeBytes = 64 << 20
	for _, voters := range []int{3, 5} {
		cost := checkCost(rangeBytes, voters)
		if read := float64(voters*rangeBytes) / cost.Seconds(); read > 20e6 {
			t.Errorf("with %d voters, a store's checks read %.0f bytes a second", voters, read)
		}
		for _, held := range []int64{1, 200, 1000, 64_000} {
			every := checkEvery(time.Hour, held*rangeBytes)
			if round := time.Duration(held) * cost / time.Duration(voters); round > every || held <= 200 && every != time.Hour {
				t.Errorf("the leaders among %d replicas take %v, and are due every %v", held, round, every)
			}
		}
	}
}
