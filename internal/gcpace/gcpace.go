// Package gcpace paces Go's garbage collector by time.
//
// A busy node's live heap is tiny beside what it allocates, so no fixed percentage
// suits both it and an idle one. The same goes for the driver of a benchmark, whose
// collections would count as the cluster's latency.
package gcpace

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/seamkv/seam/internal/sleep"
)

// every is the aim, in seconds, for the time between collections. One slows requests
// for tens of milliseconds, so this keeps them out of the p99.
const every = 10

// Run lets the heap grow by some seconds' allocation, up to most bytes, until ctx
// ends. It affects the whole process, and does nothing if GOGC is set.
func Run(ctx context.Context, most uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before, room uint64
	for sleep.For(ctx, time.Second) {
		metrics.Read(samples)
		allocated, live := samples[0].Value.Uint64(), max(samples[1].Value.Uint64(), 4<<20)
		room = min(max((allocated-before)*every, room/16*15), most)
		before = allocated
		debug.SetGCPercent(int(max(100, 100*room/live)))
	}
}
