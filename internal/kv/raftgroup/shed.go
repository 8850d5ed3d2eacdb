package raftgroup

import (
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A leader may have logged writes for which its followers then have no room. Deletes and reads would wait behind those for good.
// So it asks one of the followers to stand without them, and votes for it if it knows that they are not committed.

// shedAfter is how long nothing must commit first, besides syncsToShed syncs.
const shedAfter, syncsToShed = 2 * time.Second, 8

// The leader offers its own vote only after plainTries, in which a voter that restarts can return.
const plainTries = 4

func (g *Group) shedTail() {
	l, now := g.leader, g.clock.Now()
	switch {
	case !l.full || g.meta.Commit == g.log.LastIndex():
		l.stuckSince = 0
	case l.stuckSince == 0 || l.stuckAt != g.meta.Commit:
		l.stuckAt, l.stuckSince, l.shedTries = g.meta.Commit, now, 0
	case now-l.stuckSince >= shedAfter+syncsToShed*g.SlowestSync():
		if f := g.heirWithoutTail(); f != nil {
			l.heir = f.replica
			g.askToLead(f)
		}
		l.stuckSince, l.shedTries = now, l.shedTries+1
	}
}

// heirWithoutTail returns the exhausted voter with the longest log, if a majority could elect it. A snapshot that is under way comes first.
func (g *Group) heirWithoutTail() (heir *follower) {
	for _, f := range g.leader.followers {
		if f.offered {
			return nil
		} else if g.isVoter(f.replica) && g.env.Peers.Health(f.store) == peers.Exhausted && (heir == nil || f.reach() > heir.reach()) {
			heir = f
		}
	}
	if heir == nil || heir.reach() < g.meta.Commit || heir.reach() == g.log.LastIndex() {
		return nil
	}
	ownVote := g.leader.shedTries >= plainTries && g.lastCounted() <= heir.reach()
	backers := g.members.Where(func(m quorum.Member) bool {
		f := g.leader.follower(m.Replica)
		return f != nil && f.reach() <= heir.reach() || m.Replica == g.id && ownVote
	})
	if !g.members.Majority(backers & g.membersAtLeast(peers.Sick) & g.countingInFull()) {
		return nil
	}
	return heir
}

// lastCounted is the last entry of a leader's log that may have counted towards a commit. Those of earlier
// terms all may have. Those of its own term count only here, and it knows which it has committed.
func (g *Group) lastCounted() uint64 { return max(g.meta.Commit, g.leader.firstIndex-1) }

// backsHeir reports whether a leader may vote for a candidate that lacks its tail. It must end its term at once, and so commit no more.
func (g *Group) backsHeir(request *wire.Message) bool {
	if g.leader == nil || request.From != g.leader.heir || request.Term != g.meta.Term+1 {
		return false
	}
	counted := &wire.Position{Index: g.lastCounted()}
	counted.Term, _ = g.log.Term(counted.Index) // a log knows the terms from its commit index on
	return g.reaches(request, counted)
}

// reach is about where its log ends. One that takes no entry of a new leader never matches any.
func (f *follower) reach() uint64 {
	if f.match == 0 {
		return max(f.next, 1) - 1
	}
	return f.match
}
