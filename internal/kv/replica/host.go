package replica

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/directory"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Env is what all the replicas of a store share. It is safe for concurrent use.
type Env struct {
	Store, Incarnation, Boot uint64
	// Accompanied means that the node was told of other nodes, so its cluster
	// may have grown, whatever an old copy of its disk says (R19).
	Accompanied bool
	// ReconcileShare is what each replica adds to the time between an idle range's checks.
	ReconcileShare time.Duration

	Settings  *settings.Settings
	Engine    *mvcc.Engine
	Log       *raftlog.Log
	Peers     *peers.Table
	Directory *directory.Table
	Cluster   func() *placement.Cluster
	Keep      Keeper
	Logger    *slog.Logger
	Counters  Counters
	// MergePace spreads a storm of merges out, for the sake of other traffic.
	MergePace *rate.Limiter

	space    atomic.Int32
	learners learnerPace
	// comparedUntil is when the comparisons begun so far will have been within their rate.
	comparedUntil atomic.Int64
}

// Counters count events since the store started.
type Counters struct {
	Splits, Merges, MergeAborts, StuckFollowers, Elections atomic.Uint64
	Failovers, ConsistencyChecks, Disagreements, Diverged  atomic.Uint64
	Reads, FollowerReads, Writes, Refused                  atomic.Uint64
}

// Host is a replica's worker, through which it acts on the world. Every
// callback runs on that worker.
type Host interface {
	// Now is the monotonic clock at the start of the round.
	Now() time.Duration
	Rand() *rand.Rand
	// Schedule asks for Advance, Apply and Publish; SetTimer for Ring.
	Schedule(*Replica)
	SetTimer(r *Replica, at time.Duration)
	// Post may be called from anywhere.
	Post(func())

	// Send takes the message over, as SendAfterLog does.
	Send(store uint64, m *wire.Message)
	// SendAfterLog and AfterLog wait until LogBatch, and all before it, is durable.
	SendAfterLog(store uint64, m *wire.Message)
	AfterLog(func())
	LogBatch() *raftlog.Batch
	Scratch() *Scratch
	// AfterSync waits until all that is committed to the engine is durable.
	// AfterCheckpoint is the same, but in no hurry.
	AfterSync(func())
	AfterCheckpoint(func())

	// ReplayAllowance is how many more entries the round may read for followers that
	// are behind. AwaitReplay asks for ResumeReplay, in a round that has some left.
	ReplayAllowance() *int
	AwaitReplay(*Replica)

	// Local returns the store's replica of a range, or nil. It may belong to
	// another worker.
	Local(rangeID uint64) *Replica
	// Resubmit routes a call again: its key has moved, or its read may now pass.
	Resubmit(Call)
	// Reshape asks for the replica's next entry to be applied exclusively.
	Reshape(*Replica)
	// Collect asks for the replica to be removed if it is still Obsolete.
	Collect(*Replica)

	// Background queues a scan of the replica's data. When its turn comes, start
	// pins the data and returns the job, or nil.
	Background(urgency Urgency, start func() Job)
	// OfferSnapshot queues a snapshot for a follower. When its turn comes the
	// store calls PinSnapshot, and in the end SnapshotEnded.
	OfferSnapshot(r *Replica, store uint64)
	// SnapshotBacklog is how many offered snapshots have not ended yet.
	SnapshotBacklog() int
	// Held is how many replicas the store has.
	Held() int
	// NextRangeID returns an unused ID, or false while more are being fetched.
	NextRangeID() (uint64, bool)
	// GrantIDs delivers a block of IDs to the store that asked.
	GrantIDs(store uint64, grant *wire.IDGrant)

	// Fail stops the store, whose disk cannot be trusted.
	Fail(error)
}

// Scratch is memory that a worker's replicas use in turn.
type Scratch struct {
	decoder wire.WritesDecoder
	message raftpb.Message
	ack     wire.Message
	record  []byte
}

// Urgency says who is waiting for a job.
type Urgency int

const (
	// Idle jobs keep nobody waiting.
	Idle Urgency = iota
	// Reclaiming jobs give back the room of deleted data.
	Reclaiming
	// Urgent jobs hold up a split or a merge.
	Urgent
)

// Job is blocking work, done off the worker one bounded step at a time.
type Job interface {
	Step() (done bool, err error)
	// Close is called once, also if the job is abandoned.
	Close()
}
