package gcpace

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

var sink []byte

func TestCollectsBeforeTheRuntimeWouldAndThenRestoresItsGoal(t *testing.T) {
	if os.Getenv("GOGC") != "" {
		t.Skip("GOGC takes precedence")
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	const most = 32 << 20
	done := make(chan struct{})
	go func() {
		defer close(done)
		Run(ctx, most)
	}()
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	for before, early := readHeap(), false; !early; {
		if ctx.Err() != nil {
			t.Fatal("it never collected")
		}
		sink = make([]byte, 100<<10)
		time.Sleep(10 * time.Millisecond)
		after := readHeap()
		metrics.Read(goal)
		early = after.cycles > before.cycles && before.garbage > 4<<20 && before.garbage < most && goal[0].Value.Uint64() > most
		before = after
	}
	stop()
	<-done
	if percent := debug.SetGCPercent(100); percent != 100 {
		t.Errorf("it left the goal at %d%%", percent)
	}
}
