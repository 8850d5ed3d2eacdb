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
func (g *Group) needsSnapshotSince(f *follower) time.Duration {
	switch {
	case g.config.appliedMembers.Position(f.replica) < 0: // a paused leader's data is from before it was a member
		return 0
	case !g.owner.MaySendSnapshot(f.replica):
		return 0
	case f.neededAt != 0:
		return f.neededAt
	case f.stuck != 0 && f.stuck <= g.log.applied.Index:
		return f.stuckSince
	}
	return 0
}

func (g *Group) considerSnapshot(f *follower) {
	if f.offered || f.neededAt == 0 && f.stuck == 0 {
		return
	}
	if !g.config.mayReplace(g.id, f.replica) && g.Needs(f.store) {
		g.giveWayToASender(f)
	}
	since := g.needsSnapshotSince(f)
	if since != 0 && g.owner.SplitsFirst() && g.clock.Now() < since+splitGrace {
		return
	}
	if since != 0 && (g.config.desc().Replica(f.replica).Learner || g.clock.Now() >= since+voterGrace) {
		f.offered = true
		g.owner.OfferSnapshot(f.store)
	}
}

// giveWayToASender is for a leader that can commit nothing until a follower has had a snapshot, and may send it none.
// Its controller makes no transfer without a commit, so it asks a voter that may send one to take over.
func (g *Group) giveWayToASender(needy *follower) {
	for _, f := range g.leader.followers {
		if f != needy && g.config.isVoter(f.replica) && f.match == g.log.lastIndex() && g.config.mayReplace(f.replica, needy.replica) {
			g.askToLead(f)
			return
		}
	}
}

// SnapshotIsDue reports whether a voter that has yet to follow this leader needs a snapshot, and its store is fit to take one.
// A refused one is still due, since a right half's is refused until the left half has caught up.
func (g *Group) SnapshotIsDue() bool {
	return slices.ContainsFunc(g.config.desc().Members, func(m *seampb.Member) bool {
		f := g.followerOn(m.Store)
		return f != nil && !m.Learner && !f.cramped && f.match == 0 && (f.neededAt != 0 || f.failures > 0) &&
			g.env.Peers.Health(m.Store) == peers.Healthy
	})
}

func (g *Group) followerOn(store uint64) *follower {
	if !g.Leads() {
		return nil
	}
	return g.leader.follower(g.config.desc().OnStore(store).GetReplica())
}

// BeginSending returns Raft's part of the header of a snapshot that was offered, or nil if
// the follower no longer needs one. It holds the log for the snapshot of the applied state.
func (g *Group) BeginSending(store uint64) *wire.SnapshotHeader {
	f := g.followerOn(store)
	if f == nil || !f.offered || g.needsSnapshotSince(f) == 0 {
		return nil
	}
	g.beginHold(f)
	return &wire.SnapshotHeader{From: g.id, FromBoot: g.env.Boot, To: f.replica, Term: g.log.meta.Term, Pressing: f.pressed, Needed: g.Needs(store)}
}

// Needs reports whether a leader can commit nothing until a store's replica has had a snapshot.
func (g *Group) Needs(store uint64) bool {
	f := g.followerOn(store)
	if f == nil || !g.config.isVoter(f.replica) {
		return false
	}
	able := slices.DeleteFunc(g.tally.reachable(), func(w quorum.Word) bool {
		other := g.leader.follower(w.Replica)
		return other == f || other != nil && (other.neededAt != 0 || other.stuck != 0)
	})
	return f.pressed || g.config.members.Count(g.tally.credible(able), 0, g.tally.goneMembers()) == quorum.Short
}

// StepDownWithout ends the term of a leader that can commit nothing until a store has had a snapshot, and reports whether it did.
func (g *Group) StepDownWithout(store uint64) bool {
	needs := g.Needs(store)
	if needs {
		g.stepDown()
	}
	return needs
}

// SnapshotFoundNoRoom is told that a store has refused a snapshot for want of room.
func (g *Group) SnapshotFoundNoRoom(store uint64) {
	if f := g.followerOn(store); f != nil {
		f.cramped = true
	}
}

// LacksLog reports whether a follower can go no further without a snapshot.
func (g *Group) LacksLog(replica uint64) bool {
	f := g.leader.follower(replica)
	return f != nil && (f.neededAt != 0 || f.offered)
}

// LacksRoom reports whether a follower cannot catch up, since its disk has no room for a snapshot beside its old data.
func (g *Group) LacksRoom(replica uint64) bool {
	f := g.leader.follower(replica)
	if f != nil && g.caughtUp(f) {
		f.cramped = false
	}
	return f != nil && f.cramped
}

// SnapshotEnded must be called after every OfferSnapshot. Whatever the outcome, a heartbeat
// finds out what the follower needs now.
func (g *Group) SnapshotEnded(store uint64, installed bool) {
	f := g.followerOn(store)
	if f == nil {
		return
	}
	now := g.clock.Now()
	f.offered, f.neededAt, f.stuckSince, f.holdUntil = false, 0, now, 0
	if f.failures++; installed {
		f.holdUntil, f.advancedAt, f.failures, f.cramped = now+holdAfter, now, 0, false
		f.took = max(now-f.heldAt, time.Millisecond)
		g.heartbeat(f.replica)
	}
	if installed || f.failures >= maxSnapshotFailures {
		g.owner.SnapshotSettled(installed)
	}
	g.watchFollowers()
}
