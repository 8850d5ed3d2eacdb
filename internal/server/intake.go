package server

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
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

	// An etcd call is refused if it has spent one part in staleShare of its time in the socket.
	etcdKV     = "/etcdserverpb.KV/"
	staleShare = 3
	leastStale = 50 * time.Millisecond
)

var errStale = status.Error(codes.ResourceExhausted, "seam: overloaded: the call would not be answered in time")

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

// stale reports whether a call has waited too long to be worth serving. gRPC counts
// its timeout from when it is read, so a node that is behind would otherwise work
// only for callers that have given up. A refusal is cheap, and lets it catch up.
func stale(ctx context.Context) bool {
	deadline, limited := ctx.Deadline()
	caller, known := peer.FromContext(ctx)
	if !limited || !known {
		return false
	}
	socket, ok := caller.LocalAddr.(interface{ Waited() time.Duration })
	return ok && socket.Waited() > max(time.Until(deadline)/staleShare, leastStale)
}

// pace runs on a connection's reader. It must not wait for a call to end, since
// what that call needs may be the connection's next frame.
func (in *intake) pace(ctx context.Context, info *tap.Info) (context.Context, error) {
	if strings.HasPrefix(info.FullMethodName, etcdKV) && stale(ctx) {
		return ctx, errStale
	}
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
