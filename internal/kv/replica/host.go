package replica

import (
	"sync/atomic"

	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/consistency"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Env is what all the replicas of a store share. It is safe for concurrent use.
type Env struct {
	storeenv.Env
	admission.Shared
	Pacing *controller.Pacing
	Keep   consistency.Keeper

	// outrun counts the replicas whose ranges may have voters that the directory does not show.
	outrun atomic.Int64
	// fellows counts the incarnations that the replicas have recorded for other voters.
	fellows fellows
	// These are as Unrecorded, Restoring and Halted return them.
	unrecorded, restoring, halted atomic.Int64
	// alone counts the replicas that are, or are about to be, their ranges' only voters.
	alone atomic.Int64
}

// Host is a replica's worker, through which it and its parts act on the world. Every
// callback runs on that worker.
type Host interface {
	storeenv.Clock
	raftgroup.Host
	controller.Host

	// Schedule asks for Advance, Apply and Publish.
	Schedule(*Replica)
	Scratch() *apply.Scratch
	// AfterSync waits until all that is committed to the engine is durable, but for the plain writes that it defers (R17).
	AfterSync(func())
	// Checkpoint calls Checkpointed, in no hurry, once the engine may have kept more of a track.
	Checkpoint(*Replica, *mvcc.Track)

	// Local returns the store's replica of a range, or nil. It may belong to
	// another worker.
	Local(rangeID uint64) *Replica
	// Resubmit routes a call again: its key has moved, or its read may now pass.
	Resubmit(admission.Call)
	// Confirm gives a response once a majority has confirmed that the replica of a range still leads.
	Confirm(rangeID uint64, _ admission.Reading)
	// Reshape asks for the replica's next entry to be applied exclusively.
	Reshape(*Replica)
	// Collect asks for the replica to be removed if it is still Obsolete.
	Collect(*Replica)

	// Background queues a scan of the replica's data. When its turn comes, start
	// pins the data and returns the job, or nil.
	Background(urgency storeenv.Urgency, start func() storeenv.Job)
	// Digest queues a job that has pinned its data already. If too many wait, it closes the job and reports false.
	Digest(storeenv.Urgency, storeenv.Job) bool
	// OfferSnapshot queues a snapshot for a follower. When its turn comes the
	// store calls PinSnapshot, and in the end SnapshotEnded.
	OfferSnapshot(r *Replica, store uint64)
	// GrantIDs delivers a block of range IDs to the store that asked.
	GrantIDs(store uint64, grant *wire.IDGrant)
}
