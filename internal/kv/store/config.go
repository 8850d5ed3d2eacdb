// Package store is one node's disk and all the replicas on it. It knows which
// replica owns which keys, runs the replicas on a fixed pool of workers, and does
// whatever involves more than one of them.
//
// A store decides, and is handed the means to act: clocks and goroutines
// (Runtime), the network and the file system. The simulator hands it fake ones,
// and so runs this same code from a seed.
package store

import (
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

var (
	// ErrCorrupt means that the store's files cannot be trusted, and its replicas
	// must be rebuilt from their peers.
	ErrCorrupt = errors.New("the store is corrupt")
	// ErrUndecodable means that something cannot be decoded or applied although its
	// checksums hold. The disk is not to blame, so every replica may meet the same.
	ErrUndecodable = errors.New("the store holds data that makes no sense")
	// ErrOtherFormat means that an earlier or a later version of Seam wrote the store.
	ErrOtherFormat = errors.New("another version of Seam wrote the store, which was left as it is; use that version, or an empty folder")
)

// Config is everything that a store depends on.
type Config struct {
	FS       vfs.FS
	Dir      string
	Settings settings.Settings
	Workers  int
	// Halted are the failures of earlier runs, whose replicas must apply nothing in this one.
	Halted []*ReplicaError
	// LostSector, if set, is a place in a table that has proved to be unreadable for good.
	LostSector *ReadError
	// Unproven has the store draw a new incarnation, whatever its sync counter says.
	Unproven bool
	// Farewell, if set, is where the store last stopped, and no other start can say so. It stands in for the sync counter (R46).
	Farewell *wire.Reach
	// BadPage, if set, is the bad page of a table that stopped an earlier run.
	BadPage error
	// Spared, if set, reports whether the ranges have just confirmed that they can do without the store.
	Spared func() bool
	// SystemPolled promises calls of AdoptSystem, and makes collection wait for them. Only tests that have no pins leave it unset.
	SystemPolled bool
	// Seed must be fresh randomness at each start.
	Seed      uint64
	Runtime   Runtime
	Network   Network
	Cluster   func() *placement.Cluster
	Directory *directory.Table
	// Recoverer finishes the transactions whose coordinators have not.
	Recoverer admission.Recoverer
	// SyncCounter may be nil, or return nil. Every restart then begins a new incarnation.
	SyncCounter func(store uint64) (SyncCounter, error)
	// Counted, if set, returns how many syncs that has for a store, or 0, before it is opened.
	Counted func(store uint64) (syncs uint64)
	Logger  *slog.Logger
	// Affiliation is what the store's surroundings say that it belongs to.
	Affiliation Affiliation
	// Doubtful, if set, reports whether the cluster may have stores that Cluster does not list.
	// On a disk that is not shown to be current, a sole voter then serves nothing.
	Doubtful func(sole bool) bool
	// Disks, if set, is what the node has heard of the stores' disks.
	Disks    quorum.Disks
	Versions storeenv.Versions
	// ApartFrom is mvcc.Options.ApartFrom.
	ApartFrom int
	// DiskBytes is the size of the disk, or 0 if that is not known.
	DiskBytes int64
	// ReconcileShare is what each replica adds to the time between an idle range's
	// checks; 0 is a millisecond.
	ReconcileShare time.Duration
	// Loading, if it is set, is told about how many replicas the store has, before they take their memory.
	Loading func(replicas int)
	// FeignedReplicas is for simulations. The store paces its idle ranges as if it had so many more.
	FeignedReplicas int
	// Epoch is a moment just past, from which Start counts monotonic time. Idle timers ring at round times since then.
	Epoch time.Time
	// AlwaysLate is for simulations, whose workers are never busy enough for followers to apply late.
	AlwaysLate bool
	// OnSlowWrite, unless it is nil, hears of single writes that took request.slow-after. It must not block, or keep the write.
	OnSlowWrite storeenv.OnSlowWrite
	// OnEarlyDrop is for simulations. It hears of each voter that a leader sets out to drop early (R45).
	OnEarlyDrop func(from *seampb.Descriptor, store uint64)
	// watchReads is for a real clock. Pebble's goroutines, which read too, keep no simulated time.
	watchReads bool
	// Uncached is for simulations. It says whether reading a key, or the log if that is nil, would wait for the disk.
	Uncached func(key []byte) bool
}

// Runtime gives a store time and threads.
type Runtime interface {
	// Wall is in Unix nanoseconds. Mono is positive and never goes back.
	Wall() int64
	Mono() time.Duration
	// Wake asks for Run(loop) soon. It is called from anywhere, and often.
	Wake(loop int)
	// Go runs blocking work soon, away from the loops.
	Go(task Task, fn func())
	// Fail reports that the disk has failed or is corrupt. The store has stopped
	// answering, and must be closed.
	Fail(err error)
}

// Task is a kind of blocking work.
type Task int

// The kinds of work.
const (
	TaskLog Task = iota
	TaskSync
	TaskRead
	TaskSnapshot
	TaskGC
	TaskDrain
	TaskFetch
)

func (t Task) String() string {
	return [...]string{"log", "sync", "read", "snapshot", "gc", "drain", "fetch"}[t]
}

// Network carries batches to other stores, whose Receive is then called.
type Network interface {
	// Send encodes b before it returns. It never blocks, and may drop.
	Send(b *wire.Batch)
}

// SyncCounter remembers, outside the data folder and until the machine reboots, how
// many times the log has been synced. A disk that has got that far has forgotten
// nothing, and its replicas need not wait for their peers to say so (R19).
type SyncCounter interface {
	Load() (incarnation, sequence uint64)
	Store(incarnation, sequence uint64)
}

// PeakCounter is a SyncCounter with room for the highest count that an old copy
// has displaced. Without that, starting one copy erases the proof against the next.
type PeakCounter interface {
	SyncCounter
	Peak() uint64
	SetPeak(sequence uint64)
}

// Responder receives the response to a request exactly once, on any goroutine,
// perhaps before Submit returns. It must not block.
type Responder = admission.Responder
