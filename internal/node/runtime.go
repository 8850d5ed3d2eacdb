package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/settings"
)

// cores is how many the process may use, before TuneRuntime adds processors.
var cores = runtime.GOMAXPROCS(0)

const (
	spareProcessors = 2
	programBytes    = 64 << 20
)

// collectEvery is the aim, in seconds, for the time between garbage collections.
// One slows requests for some milliseconds, so this keeps them out of the p99.
const collectEvery = 5

// TuneRuntime fits Go's scheduler and garbage collector to a node; see
// journal/tail-latency.md. It affects the whole process, so only a process that is
// one node should call it. GOMAXPROCS, GOMEMLIMIT and GOGC take precedence.
func TuneRuntime(s settings.Settings) {
	tuneMalloc()
	if os.Getenv("GOMAXPROCS") == "" {
		// Go lets a flush or a compaction keep a processor for 10 ms at a time. With
		// spare ones it is the kernel that decides, and it favors whoever just woke.
		runtime.GOMAXPROCS(cores + spareProcessors)
	}
	// With cgo the engine's cache and memtables, nearly half, are outside Go's heap.
	// So are the program itself, and what malloc keeps.
	limit := s.NodeMemory
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		limit = max(limit/2-programBytes, limit/4)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
	if os.Getenv("GOGC") == "" {
		go paceCollector(uint64(limit / 2))
	}
}

// paceCollector lets the heap grow by some seconds' allocation, up to most bytes.
// A busy node's live heap is tiny beside what it allocates, so no fixed
// percentage suits both it and an idle one.
func paceCollector(most uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before, room uint64
	for range time.Tick(time.Second) {
		metrics.Read(samples)
		allocated, live := samples[0].Value.Uint64(), max(samples[1].Value.Uint64(), 4<<20)
		room = min(max((allocated-before)*collectEvery, room/16*15), most)
		before = allocated
		debug.SetGCPercent(int(max(100, 100*room/live)))
	}
}
