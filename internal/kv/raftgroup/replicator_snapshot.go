package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// voterGrace is how long a voter that lacks the log gets to apply a split or a
	// freeze by itself, before it is sent a snapshot.
	voterGrace = 150 * time.Millisecond
	// splitGrace is how long it waits for a range that is over the budget to split.
	splitGrace = 10 * time.Second
	// maxSnapshotFailures is how many snapshots may fail before offering more is no progress.
	maxSnapshotFailures = 2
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
	failures int
	// cramped is set once its disk has had no room for one, until it has caught up.
	cramped bool
	logHold
	rationing
}

// needsSnapshotSince returns 0 for a follower that the log can serve.
func (r *Replicator) needsSnapshotSince(f *follower) time.Duration {
	switch {
	case r.config.appliedMembers.Position(f.replica) < 0: // a paused leader's data is from before it was a member
		return 0
	case !r.owner.MaySendSnapshot(f.replica):
		return 0
	case f.neededAt != 0:
		return f.neededAt
	case f.stuck != 0 && f.stuck <= r.log.applied.Index:
		return f.stuckSince
	}
	return 0
}

func (r *Replicator) considerSnapshot(f *follower) {
	if f.offered || f.neededAt == 0 && f.stuck == 0 {
		return
	}
	if !r.config.mayReplace(r.id, f.replica) && r.Needs(f.store) {
		r.giveWayToASender(f)
	}
	since := r.needsSnapshotSince(f)
	if since != 0 && r.owner.SplitsFirst() && r.clock.Now() < since+splitGrace {
		return
	}
	if since != 0 && (r.config.desc().Replica(f.replica).Learner || r.clock.Now() >= since+voterGrace) {
		f.offered = true
		r.owner.OfferSnapshot(f.store)
	}
}

// giveWayToASender is for a leader that can commit nothing until a follower has had a snapshot, and may send it none.
// Its controller makes no transfer without a commit, so it asks a voter that may send one to take over.
func (r *Replicator) giveWayToASender(needy *follower) {
	for _, f := range r.followers {
		if f != needy && r.config.isVoter(f.replica) && f.match == r.log.lastIndex() && r.config.mayReplace(f.replica, needy.replica) {
			r.askToLead(f)
			return
		}
	}
}

// SnapshotIsDue reports whether a voter that has yet to follow this leader needs a snapshot, and its store is fit to take one.
// A refused one is still due, since a right half's is refused until the left half has caught up.
func (r *Replicator) SnapshotIsDue() bool {
	return slices.ContainsFunc(r.config.desc().Members, func(m *seampb.Member) bool {
		f := r.followerOn(m.Store)
		return f != nil && !m.Learner && !f.cramped && f.match == 0 && (f.neededAt != 0 || f.failures > 0) &&
			r.env.Peers.Health(m.Store) == peers.Healthy
	})
}

func (r *Replicator) followerOn(store uint64) *follower {
	if !r.leads() {
		return nil
	}
	return r.follower(r.config.desc().OnStore(store).GetReplica())
}

// BeginSending returns Raft's part of the header of a snapshot that was offered, or nil if
// the follower no longer needs one. It holds the log for the snapshot of the applied state.
func (r *Replicator) BeginSending(store uint64) *wire.SnapshotHeader {
	f := r.followerOn(store)
	if f == nil || !f.offered || r.needsSnapshotSince(f) == 0 {
		return nil
	}
	r.beginHold(f)
	return &wire.SnapshotHeader{From: r.id, FromBoot: r.env.Boot, To: f.replica, Term: r.log.meta.Term, Pressing: f.pressed, Needed: r.Needs(store)}
}

// Needs reports whether a leader can commit nothing until a store's replica has had a snapshot.
func (r *Replicator) Needs(store uint64) bool {
	f := r.followerOn(store)
	if f == nil || !r.config.isVoter(f.replica) {
		return false
	}
	able := slices.DeleteFunc(r.tally.reachable(), func(w quorum.Word) bool {
		other := r.follower(w.Replica)
		return other == f || other != nil && (other.neededAt != 0 || other.stuck != 0)
	})
	return f.pressed || r.config.members.Count(r.tally.credible(able), 0, r.tally.goneMembers()) == quorum.Short
}

// SnapshotFoundNoRoom is told that a store has refused a snapshot for want of room.
func (r *Replicator) SnapshotFoundNoRoom(store uint64) {
	if f := r.followerOn(store); f != nil {
		f.cramped = true
	}
}

// LacksLog reports whether a follower can go no further without a snapshot.
func (r *Replicator) LacksLog(replica uint64) bool {
	f := r.follower(replica)
	return f != nil && (f.neededAt != 0 || f.offered)
}

// LacksRoom reports whether a follower cannot catch up, since its disk has no room for a snapshot beside its old data.
func (r *Replicator) LacksRoom(replica uint64) bool {
	f := r.follower(replica)
	if f != nil && r.caughtUp(f) {
		f.cramped = false
	}
	return f != nil && f.cramped
}

// SnapshotEnded must be called after every OfferSnapshot. Whatever the outcome, a heartbeat
// finds out what the follower needs now.
func (r *Replicator) SnapshotEnded(store uint64, installed bool) {
	f := r.followerOn(store)
	if f == nil {
		return
	}
	now := r.clock.Now()
	f.offered, f.neededAt, f.stuckSince, f.holdUntil = false, 0, now, 0
	if f.failures++; installed {
		f.holdUntil, f.advancedAt, f.failures, f.cramped = now+holdAfter, now, 0, false
		f.took = max(now-f.heldAt, time.Millisecond)
		r.heartbeat(f.replica)
	}
	if installed || f.failures >= maxSnapshotFailures {
		r.owner.SnapshotSettled(installed)
	}
	r.watchFollowers()
}
