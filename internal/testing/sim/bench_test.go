package sim

import "testing"

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if r := Run(seed, Log{}); r.Err != nil {
			b.Fatal(r.Err)
		}
	}
}
