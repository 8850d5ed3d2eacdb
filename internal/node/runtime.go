package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/gcpace"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
)

// cores is how many the process may use, before TuneRuntime adds processors.
var cores = runtime.GOMAXPROCS(0)

// A node with fewer than enoughCores gets spare processors. A larger one is quicker without (journal/decisions/fewer-writes.md).
const enoughCores, spareProcessors = 4, 2

// heapLimit is the one that TuneRuntime has set, or 0.
var heapLimit atomic.Int64

// These are the heap that a replica and a route take while all ranges hold elections, with half as much again for garbage.
// The first freeBookkeeping are within node.memory.
const replicaBytes, routeBytes, freeBookkeeping = 16 << 10, 1200, 64 << 20

// allowBookkeeping puts the ranges' memory on top of the limit. No collection can free it, and they would take all the processors to try.
func allowBookkeeping(replicas, routes int) {
	if limit := heapLimit.Load(); limit != 0 {
		debug.SetMemoryLimit(limit + max(int64(replicas)*replicaBytes+int64(routes)*routeBytes-freeBookkeeping, 0))
	}
}

// TuneRuntime fits Go's scheduler and garbage collector to a node; see
// journal/decisions/tail-latency.md. It affects the whole process, so only a process that is
// one node should call it. GOMAXPROCS, GOMEMLIMIT and GOGC take precedence.
//
// Those three are unset by default, as the node fits itself to its cores and to node.memory. Set one only to
// experiment. GOGC=400 gained nothing beyond the noise, and GOMAXPROCS gives up a small node's spare processors
// (journal/decisions/tail-latency.md). No gain from GOMEMLIMIT was measured.
func TuneRuntime(s settings.Settings) {
	tuneMalloc()
	if quota := cores < runtime.NumCPU(); !quota && cores < enoughCores && os.Getenv("GOMAXPROCS") == "" {
		// Go lets a flush or a compaction keep a processor for 10 ms at a time. With
		// spare ones it is the kernel that decides, and it favors whoever just woke.
		// Under a container's quota they would get the whole process throttled.
		runtime.GOMAXPROCS(cores + spareProcessors)
	}
	info, _ := debug.ReadBuildInfo()
	limit := memory.HeapLimit(s.NodeMemory, info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
		heapLimit.Store(limit)
	}
	go gcpace.Run(context.Background(), uint64(limit/3*2))
}
