package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
)

// These go by what the stores say of their disks. They decide who had better lead and how long to wait, and no answer depends on them.

// healthy reports whether this store is fit to lead, which it is while its disk answers.
func (t *Tally) healthy() bool { return t.env.Peers.Health(t.env.Store) > peers.Sick }

// ReachableVoters returns the stores of the voters that answer.
func (t *Tally) ReachableVoters() []uint64 {
	return slices.DeleteFunc(t.config.desc().Voters(), func(store uint64) bool { return t.env.Peers.Health(store) == peers.Silent })
}

// membersAtLeast returns the members whose stores are in that health, or better.
func (t *Tally) membersAtLeast(health peers.Health) quorum.Set {
	return t.config.members.Where(func(m quorum.Member) bool { return t.env.Peers.Health(m.Store) >= health })
}

// enoughAtLeast reports whether the members in that health, or better, can commit by themselves.
func (t *Tally) enoughAtLeast(health peers.Health) bool {
	return t.config.members.Majority(t.membersAtLeast(health) & t.countingInFull())
}

// countingInFull returns the members that answer, as the incarnations that the range has recorded.
func (t *Tally) countingInFull() quorum.Set {
	return t.config.members.Where(func(m quorum.Member) bool {
		return m.Incarnation != 0 && m.Incarnation == t.env.Peers.Incarnation(m.Store)
	})
}

// lacksRoom reports whether a majority of the voters is full, by gossip, or whether every
// majority that answers includes an exhausted one.
func (t *Tally) lacksRoom() bool {
	cluster := t.env.Cluster()
	notFull := func(m *seampb.Member) bool {
		store, _ := cluster.Store(m.Store)
		return !store.Full
	}
	stores := func(m *seampb.Member) bool {
		health := t.env.Peers.Health(m.Store)
		return health != peers.Silent && health != peers.Exhausted
	}
	return !t.config.desc().HasMajority(notFull) || !t.config.desc().HasMajority(stores)
}

func (t *Tally) sickPeer(store uint64) bool {
	return t.env.Peers.AnySick() && t.env.Peers.Health(store) == peers.Sick
}

// outdoesSick reports whether a store is sick, and this one has a better disk.
func (t *Tally) outdoesSick(store uint64) bool {
	return t.sickPeer(store) && t.env.Peers.Disk(t.env.Store).Outdoes(t.env.Peers.Disk(store))
}

// tooSickToLead reports whether a store is sick, and this one and enough others have better disks.
func (t *Tally) tooSickToLead(store uint64) bool { return t.outdoesSick(store) && t.outdone(store) }

// outdone reports whether the members whose disks are better than a store's can commit by themselves.
func (t *Tally) outdone(store uint64) bool {
	disk := t.env.Peers.Disk(store)
	better := t.config.members.Where(func(m quorum.Member) bool { return t.env.Peers.Disk(m.Store).Outdoes(disk) })
	return t.config.members.Majority(better & t.countingInFull())
}

// outdoneBy reports whether a store has a better disk than this one.
func (t *Tally) outdoneBy(store uint64) bool {
	return t.env.Peers.Disk(store).Outdoes(t.env.Peers.Disk(t.env.Store))
}

// MajoritySync is how long to allow for a sync, on this disk and on the quickest others that make a majority with it.
func (t *Tally) MajoritySync() time.Duration {
	answering, quickest := t.membersAtLeast(peers.Sick), t.SlowestSync()
	for _, m := range t.config.members.Members {
		limit := t.env.Peers.Disk(m.Store).Sync()
		within := t.config.members.Where(func(o quorum.Member) bool { return t.env.Peers.Disk(o.Store).Sync() <= limit })
		if t.config.members.Majority(within & answering) {
			quickest = min(quickest, limit)
		}
	}
	return max(quickest, t.env.Peers.Disk(t.env.Store).Sync())
}

// SlowestSync is how long to allow for a sync, on the slowest disk of the members that answer.
func (t *Tally) SlowestSync() (slowest time.Duration) {
	for _, m := range t.config.members.Members {
		slowest = max(slowest, t.env.Peers.Disk(m.Store).Sync())
	}
	return slowest
}
