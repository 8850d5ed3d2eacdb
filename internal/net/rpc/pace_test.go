package rpc

import (
	"net"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallerRestsOnlyForLargeRequestsUnderPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large = 1<<20 + freeBytes
		for _, c := range []struct {
			pressure        time.Duration
			requests, bytes int
			rest            time.Duration
		}{
			{easyPressure, 100, large, 0},
			{time.Hour, 1000, freeBytes, 0},
			{easyPressure + time.Millisecond, 3, large, 3 * restFactor * time.Millisecond},
			{time.Hour, 1, large, slowestMiB},
			{time.Hour, 100, large, longestRest},
		} {
			var pace Pace
			closed, _ := net.Pipe()
			closed.Close()
			ctx, _ := pace.Govern(t.Context(), closed, func() time.Duration { return c.pressure })
			for range c.requests {
				NoteRequest(ctx, c.bytes)
			}
			began := time.Now()
			_, another := pace.Govern(t.Context(), closed, nil)
			another.Read(nil)
			if another.Read(nil); time.Since(began) != c.rest {
				t.Errorf("%+v: another connection of the caller rested for %v", c, time.Since(began))
			}
		}
	})
}

func TestOnlyLargeRequestsWaitWhileTheHeapIsOverItsLimit(t *testing.T) {
	const limit = 32 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	heap := make([]byte, 2*limit)
	defer runtime.KeepAlive(heap)
	collections := func(requests, bytes int) uint32 {
		var before, after runtime.MemStats
		runtime.GC() // or the runtime's own might be under way
		runtime.ReadMemStats(&before)
		for range requests {
			NoteRequest(t.Context(), bytes)
		}
		runtime.ReadMemStats(&after)
		if bytes <= freeBytes {
			return after.NumForcedGC - before.NumForcedGC
		}
		return after.NumGC - before.NumGC // the runtime may be the one to start it
	}
	if small, large := collections(1000, freeBytes), collections(1, 1<<20); small != 0 || large == 0 {
		t.Errorf("small requests waited for %d collections, and a large one for %d", small, large)
	}
}
