package controller

import (
	"testing"
	"time"
)

func TestStoreOfAnySizeChecksAllItsRangesWithinAnHour(t *testing.T) {
	const rangeBytes = 64 << 20
	for _, ranges := range []int64{1, 200, 1000, 64_000} {
		round := time.Duration(ranges) * checkCost(rangeBytes, ranges*rangeBytes)
		if round > time.Hour+time.Second {
			t.Errorf("%d ranges take %v", ranges, round)
		}
	}
}

func TestSmallStoreChecksNoFasterThanItsRate(t *testing.T) {
	if cost := checkCost(64<<20, 1<<30); cost < 16*time.Second {
		t.Errorf("64 MiB put off the next check by only %v", cost)
	}
}
