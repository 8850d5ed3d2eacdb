package gcpace

import (
	"context"
	"os"
	"runtime/debug"
	"testing"
	"time"
)

var sink []byte

func TestCollectsAtTheGivenGarbageAndThenRestoresTheGoal(t *testing.T) {
	if os.Getenv("GOGC") != "" {
		t.Skip("GOGC takes precedence")
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	const most = 64 << 20
	done := make(chan struct{})
	go func() {
		defer close(done)
		Run(ctx, most)
	}()
	// garbageOfACycle allocates until the next collection has ended.
	garbageOfACycle := func() (bytes uint64) {
		for began := readHeap(); readHeap().collections == began.collections; bytes += 100 << 10 {
			if ctx.Err() != nil {
				t.Fatalf("no collection came at about %d bytes", most)
			}
			sink = make([]byte, 100<<10)
			time.Sleep(time.Millisecond)
		}
		return bytes
	}
	for bytes := uint64(0); bytes < most/4 || bytes > most*3/2; {
		bytes = garbageOfACycle()
	}
	stop()
	<-done
	if percent := debug.SetGCPercent(100); percent != 100 {
		t.Errorf("it left the goal at %d%%", percent)
	}
}
