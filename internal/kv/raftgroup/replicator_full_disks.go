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

func (r *Replicator) shedTail() {
	now := r.clock.Now()
	switch {
	case !r.full || r.log.meta.Commit == r.log.lastIndex():
		r.stuckSince = 0
	case r.stuckSince == 0 || r.stuckAt != r.log.meta.Commit:
		r.stuckAt, r.stuckSince = r.log.meta.Commit, now
	case now-r.stuckSince >= shedAfter+syncsToShed*r.tally.SlowestSync():
		if f := r.heirWithoutTail(); f != nil {
			f.askedAt = now
			r.askToLead(f)
		}
		r.stuckSince = now
	}
}

// heirWithoutTail returns the voter to ask, if any. They take turns, the longest log first, since one may be unable to write its vote.
// A snapshot that is under way comes first.
func (r *Replicator) heirWithoutTail() (heir *follower) {
	for _, f := range r.followers {
		if f.offered {
			return nil
		} else if r.electableWithoutTail(f) && (heir == nil || cmp.Or(cmp.Compare(f.askedAt, heir.askedAt), cmp.Compare(heir.reach(), f.reach())) < 0) {
			heir = f
		}
	}
	return heir
}

// electableWithoutTail reports whether a follower is an exhausted voter that lacks some of the tail, and that a majority could elect.
func (r *Replicator) electableWithoutTail(heir *follower) bool {
	if !r.config.isVoter(heir.replica) || r.env.Peers.Health(heir.store) != peers.Exhausted || heir.reach() < r.log.meta.Commit || heir.reach() == r.log.lastIndex() {
		return false
	}
	backers := r.config.members.Where(func(m quorum.Member) bool {
		f := r.follower(m.Replica)
		return f != nil && f.reach() <= heir.reach()
	})
	return r.config.members.Majority(backers & r.tally.membersAtLeast(peers.Sick) & r.tally.countingInFull())
}

// reach is about where its log ends. One that takes no entry of a new leader never matches any.
func (f *follower) reach() uint64 {
	if f.match == 0 {
		return max(f.next, 1) - 1
	}
	return f.match
}
