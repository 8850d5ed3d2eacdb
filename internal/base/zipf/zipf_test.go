package zipf

import (
	"math"
	"testing"
)

func TestZipf(t *testing.T) {
	const n, draws = 1000, 200_000
	for skew, top := range map[float64]float64{0: 1.0 / n, 0.99: 0.14, 1: 0.145} {
		z, counts := New(n, skew, 7), map[int64]float64{}
		for i := range draws {
			counts[z.Ranked(z.Rank((float64(i)+0.5)/draws))]++
		}
		if share := counts[z.Ranked(0)] / draws; len(counts) != n || math.Abs(share/top-1) > 0.05 {
			t.Errorf("skew %v: %d accounts drawn, the first %v of the time", skew, len(counts), share)
		}
	}
}
