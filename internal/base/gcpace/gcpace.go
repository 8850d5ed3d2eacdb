// Package gcpace paces Go's garbage collector by time.
//
// A busy node's live heap is tiny beside what it allocates, so no fixed percentage
// suits both it and an idle one. The same goes for the driver of a benchmark, whose
// collections would count as the cluster's latency.
package gcpace

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/seamkv/seam/internal/base/probe"
	"github.com/seamkv/seam/internal/base/sleep"
)

// every is the usual time between collections. One slows requests for tens of
// milliseconds, on each of a range's replicas, so this keeps them out of the p99.
const every = 30 * time.Second

// busyBytes is what a process must allocate in a second for memory to be made ready.
const busyBytes = 1 << 20

// Run collects by time, or before the garbage passes most bytes, until ctx ends. It
// affects the whole process, and does nothing if GOGC is set.
//
// It starts the collections itself, and keeps the runtime's own goal beyond them as a
// backstop. The nearer the heap is to that goal, the more of the marking falls on
// whoever allocates, which would be the requests.
//
// A large heap gets huge pages, and gets them ahead of need, so that no request waits for the kernel (journal/decisions/steady-tail.md).
func Run(ctx context.Context, most uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	huge := hugeRegion(most + most/4)
	lastAllocated := readHeap().allocated
	for due, percent := nextDue(), 100; ; {
		if fitting := int(max(100, 125*most/readHeap().live)); fitting != percent { // setting it stops the world
			percent = fitting
			debug.SetGCPercent(percent)
		}
		if !sleep.About(ctx, time.Second) {
			return
		}
		heap := readHeap()
		nextSecond := heap.allocated - lastAllocated
		lastAllocated = heap.allocated
		if heap.garbage >= heap.live && (heap.garbage+nextSecond > most || time.Now().After(due)) {
			t := probe.Now()
			runtime.GC()
			probe.Span(probe.Collect, t, 0, int32(readHeap().live>>20))
			due = nextDue()
		} else if used := heap.live + heap.garbage; nextSecond >= busyBytes {
			huge.prefault(used, used+min(2*nextSecond, most/8))
		}
	}
}

// nextDue varies, so that the replicas of a range do not collect together.
func nextDue() time.Time { return time.Now().Add(every*3/4 + rand.N(every/2)) }

// heap is in bytes. All that was allocated since the last collection counts as garbage.
type heap struct{ live, garbage, allocated, limit uint64 }

func readHeap() heap {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	live := max(samples[0].Value.Uint64(), 4<<20) // the runtime counts no less
	return heap{live, max(samples[1].Value.Uint64(), live) - live, samples[2].Value.Uint64(), samples[3].Value.Uint64()}
}
