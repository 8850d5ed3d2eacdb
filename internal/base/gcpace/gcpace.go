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
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

// A collection slows requests for about a tenth of a second, so a busy process collects only when its heap is full
// (journal/decisions/rarer-collections.md). One that would not fill it within the runtime's own period collects about every so often.
const every, runtimePeriod = 30 * time.Second, 2 * time.Minute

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
	last := readHeap()
	collected := last.allocated
	for due := nextDue(); ; {
		debug.SetGCPercent(int(max(100, 125*most/last.live)))
		if !sleep.About(ctx, time.Second) {
			return
		}
		heap := readHeap()
		if heap.cycles != last.cycles {
			collected, due = last.allocated, nextDue()
		}
		nextSecond := heap.allocated - last.allocated
		garbage := min(heap.garbage, heap.allocated-collected) // what is yet to be swept does not count
		fillsSoon := nextSecond*uint64(runtimePeriod/time.Second) > most
		if last = heap; garbage >= heap.live && (garbage+nextSecond > most || !fillsSoon && time.Now().After(due)) {
			begin()
		} else if used := heap.live + heap.garbage; nextSecond >= busyBytes {
			huge.prefault(used, used+min(2*nextSecond, most/8))
		}
	}
}

// large is an allocation at which the runtime is sure to compare the heap with its goal.
var large atomic.Pointer[[64 << 10]byte]

// begin has the runtime begin a collection, and leaves a goal that must be raised at once. [runtime.GC] would then sweep
// beside the runtime's own sweeper, and so keep a second processor from the requests for some hundred milliseconds.
func begin() {
	debug.SetGCPercent(50)
	large.Store(new([64 << 10]byte))
}

// nextDue varies, so that the replicas of a range do not collect together.
func nextDue() time.Time { return time.Now().Add(every*3/4 + rand.N(every/2)) }

// heap is in bytes, but for cycles. All that was allocated since the last collection counts as garbage.
type heap struct{ live, garbage, allocated, limit, cycles uint64 }

func readHeap() heap {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	live := max(samples[0].Value.Uint64(), 4<<20) // the runtime counts no less
	return heap{live, max(samples[1].Value.Uint64(), live) - live, samples[2].Value.Uint64(), samples[3].Value.Uint64(), samples[4].Value.Uint64()}
}
