package rpc

import (
	"net"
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
