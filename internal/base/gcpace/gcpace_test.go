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
	done := make(chan struct{})
	go func() {
		defer close(done)
		Run(ctx, 32<<20)
	}()
	forced := []metrics.Sample{{Name: "/gc/cycles/forced:gc-cycles"}}
	for metrics.Read(forced); forced[0].Value.Uint64() == 0; metrics.Read(forced) {
		if ctx.Err() != nil {
			t.Fatal("it never collected")
		}
		sink = make([]byte, 100<<10)
		time.Sleep(10 * time.Millisecond)
	}
	stop()
	<-done
	if percent := debug.SetGCPercent(100); percent != 100 {
		t.Errorf("it left the goal at %d%%", percent)
	}
}
