package replica

import (
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// voterGrace is how long a voter that lacks the log gets to apply a split or a
	// freeze by itself, before it is sent a snapshot.
	voterGrace = 150 * time.Millisecond
	// splitGrace is how long it waits for a range that is over the budget to split.
	splitGrace = 10 * time.Second
	// The log is held for a snapshot in flight, and a little after (R17). Beyond
	// holdInFlight, that is only while the logs are within log.max-bytes.
	holdInFlight = 5 * time.Minute
	holdAfter    = 2 * time.Second
	// hopelessAfter is how many snapshots may fail before offering more is no progress.
	hopelessAfter = 2
)

// catchUp is a follower's need of a snapshot.
type catchUp struct {
	// neededAt is when it turned out to lack entries that are truncated, or 0.
	neededAt time.Duration
	// stuck is the index of a Commit that it cannot admit, or 0 (R8).
	stuck      uint64
	stuckSince time.Duration
	// offered is set from OfferSnapshot until SnapshotEnded.
	offered bool
	// failures counts the snapshots in a row that were not installed.
	failures  int
	hold      uint64
	holdUntil time.Duration
}

// needsSnapshotSince returns 0 for a follower that the log can serve.
func (r *Replica) needsSnapshotSince(f *follower) time.Duration {
	switch {
	case !r.splitSettled(), !r.mayOverwrite(f):
		return 0
	case f.neededAt != 0:
		return f.neededAt
	case f.stuck != 0 && f.stuck <= r.applied.index:
		return f.stuckSince
	}
	return 0
}

func (r *Replica) considerSnapshot(f *follower) {
	if f.offered || f.neededAt == 0 && f.stuck == 0 {
		return
	}
	since := r.needsSnapshotSince(f)
	if since != 0 && r.splitsBeforeSnapshot() && r.host.Now() < since+splitGrace {
		return
	}
	if since != 0 && (r.desc().Replica(f.replica).Learner || r.host.Now() >= since+voterGrace) {
		f.offered = true
		r.host.OfferSnapshot(r, f.store)
	}
}

func (r *Replica) followerOn(store uint64) *follower {
	if !r.leads() {
		return nil
	}
	return r.raft.leader.follower(r.desc().OnStore(store).GetReplica())
}

// PinSnapshot returns a snapshot for a store's replica, or nils if it no longer
// needs one. The data is exactly that of the header's index. Call it on the worker.
func (r *Replica) PinSnapshot(store uint64) (*wire.SnapshotHeader, *mvcc.View) {
	f := r.followerOn(store)
	if f == nil || !f.offered || r.needsSnapshotSince(f) == 0 {
		return nil, nil
	}
	data, ok := r.pin()
	if !ok {
		return nil, nil
	}
	f.hold, f.holdUntil = r.applied.index, r.host.Now()+holdInFlight
	return &wire.SnapshotHeader{
		From: r.id, To: f.replica, Term: r.meta.Term, Pressing: f.pressed, Sources: r.lineage.from(r.env.Store),
		RangeState: r.layout, Progress: r.progress(), Tombstones: r.data.Tombstones.Encode(),
	}, data
}

// SnapshotEnded follows every OfferSnapshot. Whatever the outcome, a heartbeat
// finds out what the follower needs now. Call it on the worker.
func (r *Replica) SnapshotEnded(store uint64, installed bool) {
	f := r.followerOn(store)
	if f == nil {
		return
	}
	now := r.host.Now()
	f.offered, f.neededAt, f.stuckSince, f.holdUntil = false, 0, now, 0
	if installed {
		f.holdUntil, f.advancedAt, f.failures = now+holdAfter, now, 0
		r.upkeep.compareAt = now // until then the copy is no second opinion
		r.heartbeat(f.replica)
		r.tendIn(5 * time.Millisecond)
	} else if f.failures++; f.failures >= hopelessAfter {
		r.tendIn(0)
	}
	r.watchFollowers()
}
