package server

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/tap"
)

const (
	// A reader yields once in probeEvery calls, which shows how long the run queue is.
	probeEvery = 512
	// After a yield that took slowYield, it yields once in crowdedEvery, for crowdedLasts.
	// To do that always would cost throughput.
	slowYield    = 25 * time.Millisecond
	crowdedEvery = 32
	crowdedLasts = 2 * time.Second
)

// intake keeps a flood of calls in the sockets, and out of Go's run queue.
//
// gRPC starts a goroutine for each call as fast as it can parse headers, which is
// far faster than they are served. The queue has no priorities, so heartbeats would
// wait behind them all, and live leaders be given up on. See journal/overload.md.
type intake struct {
	now   func() time.Duration
	yield func()

	calls        atomic.Uint64
	crowdedUntil atomic.Int64
}

func newIntake(epoch time.Time) *intake {
	return &intake{now: func() time.Duration { return time.Since(epoch) }, yield: runtime.Gosched}
}

// pace runs on a connection's reader. It must not wait for a call to end, since
// what that call needs may be the connection's next frame.
func (in *intake) pace(ctx context.Context, _ *tap.Info) (context.Context, error) {
	n := in.calls.Add(1)
	if n%crowdedEvery != 0 {
		return ctx, nil
	}
	if began := in.now(); n%probeEvery == 0 || int64(began) < in.crowdedUntil.Load() {
		in.yield()
		if ended := in.now(); ended-began >= slowYield {
			in.crowdedUntil.Store(int64(ended + crowdedLasts))
		}
	}
	return ctx, nil
}
