package raftgroup

import (
	"cmp"
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
)

// A leader may have logged writes for which its followers then have no room. Deletes and reads would wait behind those for good.
// So it asks one of the followers to stand without them. That is an election like any other, and so loses nothing that is committed.

// shedAfter is how long nothing must commit first, besides syncsToShed syncs.
const shedAfter, syncsToShed = 2 * time.Second, 8

func (g *Group) shedTail() {
	l, now := g.leader, g.clock.Now()
	switch {
	case !l.full || g.log.meta.Commit == g.log.lastIndex():
		l.stuckSince = 0
	case l.stuckSince == 0 || l.stuckAt != g.log.meta.Commit:
		l.stuckAt, l.stuckSince = g.log.meta.Commit, now
	case now-l.stuckSince >= shedAfter+syncsToShed*g.tally.SlowestSync():
		if f := g.heirWithoutTail(); f != nil {
			f.askedAt = now
			g.askToLead(f)
		}
		l.stuckSince = now
	}
}

// heirWithoutTail returns the voter to ask, if any. They take turns, the longest log first, since one may be unable to write its vote.
// A snapshot that is under way comes first.
func (g *Group) heirWithoutTail() (heir *follower) {
	for _, f := range g.leader.followers {
		if f.offered {
			return nil
		} else if g.electableWithoutTail(f) && (heir == nil || cmp.Or(cmp.Compare(f.askedAt, heir.askedAt), cmp.Compare(heir.reach(), f.reach())) < 0) {
			heir = f
		}
	}
	return heir
}

// electableWithoutTail reports whether a follower is an exhausted voter that lacks some of the tail, and that a majority could elect.
func (g *Group) electableWithoutTail(heir *follower) bool {
	if !g.config.isVoter(heir.replica) || g.env.Peers.Health(heir.store) != peers.Exhausted || heir.reach() < g.log.meta.Commit || heir.reach() == g.log.lastIndex() {
		return false
	}
	backers := g.config.members.Where(func(m quorum.Member) bool {
		f := g.leader.follower(m.Replica)
		return f != nil && f.reach() <= heir.reach()
	})
	return g.config.members.Majority(backers & g.tally.membersAtLeast(peers.Sick) & g.tally.countingInFull())
}

// reach is about where its log ends. One that takes no entry of a new leader never matches any.
func (f *follower) reach() uint64 {
	if f.match == 0 {
		return max(f.next, 1) - 1
	}
	return f.match
}
