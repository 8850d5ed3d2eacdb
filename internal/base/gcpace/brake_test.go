package gcpace

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestBrakeWaitsForACollectionOnlyOverTheLimit(t *testing.T) {
	const limit = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	runtime.GC()
	var b Brake
	var kept [][]byte
	for _, step := range []struct {
		when     string
		allocate int
		want     uint32
	}{
		{"under the limit", limit / 2, 0},
		{"over the limit", limit, 1},
		{"with little allocated since", limit / 8, 0},
		{"with much allocated since", limit / 4, 1},
	} {
		kept = append(kept, make([]byte, step.allocate))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		b.Wait()
		runtime.ReadMemStats(&after)
		if got := after.NumForcedGC - before.NumForcedGC; got != step.want {
			t.Errorf("%s: %d collections, want %d", step.when, got, step.want)
		}
	}
	runtime.KeepAlive(kept)
}
