// Package storeenv is what the parts of all the replicas on one store have in common:
// who the store is, what it knows of the others, and how much room its disk has.
package storeenv

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// ErrCorrupt means that a store's records or logs contradict each other.
var ErrCorrupt = errors.New("replica state is corrupt")

// Env is a store as its replicas see it. It is safe for concurrent use.
type Env struct {
	// FeignedReplicas is that of store.Config.
	FeignedReplicas int

	Store, Incarnation, Boot uint64
	// Doubtful, if set, reports whether the cluster may have stores that Cluster
	// does not list, because this disk is an old copy (R19).
	Doubtful func(sole bool) bool
	// Disks, if set, is what the node has heard of the stores' disks.
	Disks quorum.Disks
	// OnRecord, unless nil, is called before a replica that holds a record of the store's incarnation says anything more.
	OnRecord func()
	// OnSlowWrite and OnEarlyDrop are those of the store's Config.
	OnSlowWrite OnSlowWrite
	OnEarlyDrop func(from *seampb.Descriptor, store uint64)
	Versions    Versions
	// Marks is nil in a store with no sync counter.
	Marks Marks
	// Rebuilt is that of its wire.Identity.
	Rebuilt int64

	Engine    *mvcc.Engine
	Log       *raftlog.Log
	Peers     *peers.Table
	Directory *directory.Table
	Cluster   func() *placement.Cluster
	Logger    *slog.Logger
	_         prefetch.Gap
	Counters  Counters
	_         prefetch.Gap
	System    System
	// Used is set once a replica that was never restored has held data. Until then the cluster may be waiting for a restore.
	Used      atomic.Bool
	Inherited Inherited
	Floor     Floor
	// LeisureEnds is a time on the monotonic clock, after which no range waits out its Leisure.
	LeisureEnds atomic.Int64

	settings atomic.Pointer[settings.Settings]
	ranges   atomic.Int64
	replicas atomic.Int64
	space    atomic.Int32
	leeway   leeway
	drawnTo  uint64
}

// Counters count events since the store started.
type Counters struct {
	Splits, Merges, MergeAborts, StuckFollowers, Elections atomic.Uint64
	DroppedEarly                                           atomic.Uint64
	Failovers, ConsistencyChecks, Disagreements, Diverged  atomic.Uint64
	Reads, FollowerReads, Writes, Refused, Fetches         atomic.Uint64
	Transactions, Conflicts, Recoveries                    atomic.Uint64
}

// Settings returns those in force, which may be others at the next call.
func (e *Env) Settings() *settings.Settings { return e.settings.Load() }

// SetSettings puts settings in force. They must not be changed afterwards.
func (e *Env) SetSettings(s *settings.Settings) { e.settings.Store(s.Among(int(e.ranges.Load()))) }

// NoteRanges adapts the settings to the number of the cluster's ranges.
func (e *Env) NoteRanges(n int) {
	e.ranges.Store(int64(n))
	old := e.Settings()
	e.settings.CompareAndSwap(old, old.Among(n)) // or the next call does
}

// Control wraps a control message from this store.
func (e *Env) Control(rangeID uint64, c *wire.Control) *wire.Message {
	if c.Origin == 0 { // otherwise it has been sent before, and may be being read
		c.Origin = e.Store
	}
	return &wire.Message{Kind: wire.Message_CONTROL, Range: rangeID, Control: c}
}

// Superseded returns a committed descriptor that covers key and is newer than generation, or nil.
func (e *Env) Superseded(key []byte, generation uint64) *seampb.Descriptor {
	if desc := e.Directory.Lookup(key).GetRange(); desc.GetGeneration() > generation {
		return desc
	}
	return nil
}

// DrawRangeIDs returns the first of so many range IDs that rest on no disk's memory (R6). Each boot shifts the first
// range's counter to a random place, above any that it counts to and below what JSON's readers would round, and
// never follows it back. Call it on the first range's worker.
func (e *Env) DrawRangeIDs(counter, count uint64) uint64 {
	const lowest, places = 1 << 49, 14 << 49
	first := max(counter, e.drawnTo)
	e.drawnTo = first + count
	return lowest + e.Boot%places + first
}

// Gone reports whether a store is proved never to return.
func (e *Env) Gone(store uint64) bool {
	facts, known := e.Cluster().Store(store)
	return known && facts.Status == placement.Gone
}

// OnSlowWrite is given the time that a write took to reach its range, to be proposed, and to apply. locked says that it waited for a lock.
type OnSlowWrite func(w *seampb.Write, locked bool, client, queue, commit time.Duration)
