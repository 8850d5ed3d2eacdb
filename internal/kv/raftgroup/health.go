package raftgroup

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
)

// caughtUpWithin is how many entries a follower may lack and still count as caught up.
const caughtUpWithin = 64

// Review has a leader look again at which stores answer, and what follows from that.
func (g *Group) Review() {
	g.countQuorum()
	g.reviewIncarnations()
	g.recount()
	g.noteCondition()
}

func (g *Group) countQuorum() {
	l := g.leader
	l.quorum = g.quorumReachable()
	l.full = l.quorum && g.lacksRoom()
}

// HasQuorum reports whether a leader hears from enough of the voters' stores to commit.
func (g *Group) HasQuorum() bool { return g.leader.quorum }

// Full reports whether a leader has too few voters with room for more data.
func (g *Group) Full() bool { return g.leader.full }

// lacksRoom reports whether a majority of the voters is full, by gossip, or whether every
// majority that answers includes an exhausted one.
func (g *Group) lacksRoom() bool {
	cluster := g.env.Cluster()
	notFull := func(m *seampb.Member) bool {
		store, _ := cluster.Store(m.Store)
		return !store.Full
	}
	stores := func(m *seampb.Member) bool {
		health := g.env.Peers.Health(m.Store)
		return health != peers.Silent && health != peers.Exhausted
	}
	return !g.config.desc().HasMajority(notFull) || !g.config.desc().HasMajority(stores)
}

// CutOff reports whether the replica is out of touch with a majority, which may
// well have a leader of its own.
func (g *Group) CutOff() bool {
	if g.Leads() {
		return !g.leader.quorum
	}
	return g.run != nil && g.config.state.Initialized() && g.lead == 0 && !g.config.members.Majority(g.membersAtLeast(peers.Sick))
}

// ReachableVoters returns the stores of the voters that answer.
func (g *Group) ReachableVoters() []uint64 {
	return slices.DeleteFunc(g.config.desc().Voters(), func(store uint64) bool { return g.env.Peers.Health(store) == peers.Silent })
}

// membersAtLeast returns the members whose stores are in that health, or better.
func (g *Group) membersAtLeast(health peers.Health) quorum.Set {
	return g.config.members.Where(func(m quorum.Member) bool { return g.env.Peers.Health(m.Store) >= health })
}

// enoughAtLeast reports whether the members in that health, or better, can commit by themselves.
func (g *Group) enoughAtLeast(health peers.Health) bool {
	return g.config.members.Majority(g.membersAtLeast(health) & g.countingInFull())
}

// countingInFull returns the members that answer, as the incarnations that the range has recorded.
func (g *Group) countingInFull() quorum.Set {
	return g.config.members.Where(func(m quorum.Member) bool {
		return m.Incarnation != 0 && m.Incarnation == g.env.Peers.Incarnation(m.Store)
	})
}

// outdone reports whether the members whose disks are better than a store's can commit by themselves.
func (g *Group) outdone(store uint64) bool {
	disk := g.env.Peers.Disk(store)
	better := g.config.members.Where(func(m quorum.Member) bool { return g.env.Peers.Disk(m.Store).Outdoes(disk) })
	return g.config.members.Majority(better & g.countingInFull())
}

// outdoneBy reports whether a store has a better disk than this one.
func (g *Group) outdoneBy(store uint64) bool {
	return g.env.Peers.Disk(store).Outdoes(g.env.Peers.Disk(g.env.Store))
}

// MajoritySync is how long to allow for a sync, on this disk and on the quickest others that make a majority with it.
func (g *Group) MajoritySync() time.Duration {
	answering, quickest := g.membersAtLeast(peers.Sick), g.SlowestSync()
	for _, m := range g.config.members.Members {
		limit := g.env.Peers.Disk(m.Store).Sync()
		within := g.config.members.Where(func(o quorum.Member) bool { return g.env.Peers.Disk(o.Store).Sync() <= limit })
		if g.config.members.Majority(within & answering) {
			quickest = min(quickest, limit)
		}
	}
	return max(quickest, g.env.Peers.Disk(g.env.Store).Sync())
}

// SlowestSync is how long to allow for a sync, on the slowest disk of the members that answer.
func (g *Group) SlowestSync() (slowest time.Duration) {
	for _, m := range g.config.members.Members {
		slowest = max(slowest, g.env.Peers.Disk(m.Store).Sync())
	}
	return slowest
}

// GivingWay reports whether another replica may soon lead, or does: this one does not, or has no quorum,
// or its disk has stalled and those with better ones can do without it.
func (g *Group) GivingWay() bool {
	return !g.Leads() || !g.leader.quorum || !g.Healthy() && g.outdone(g.env.Store)
}

// CaughtUp reports whether a follower has about all of a leader's log, and counts in full.
func (g *Group) CaughtUp(replica uint64) bool {
	f := g.leader.follower(replica)
	return f != nil && g.caughtUp(f)
}

func (g *Group) caughtUp(f *follower) bool {
	fresh := f.match+caughtUpWithin >= g.log.meta.Commit || f.match >= f.checkedLast && f.checkedLast > 0
	return f.flowing && f.stuck == 0 && f.match+1 >= g.log.firstIndex() && fresh && g.config.members.Full(f.replica, f.incarnation)
}

// StalledFor is how long a learner has got nowhere. Waiting for a snapshot does
// not count, unless they keep failing; and one under way is never cut short.
func (g *Group) StalledFor(replica uint64) time.Duration {
	f := g.leader.follower(replica)
	if !f.offered {
		return g.clock.Now() - f.advancedAt
	}
	if f.failures < maxSnapshotFailures {
		f.advancedAt = g.clock.Now()
	}
	return 0
}

// condition is what only a leader knows of its range's health, kept where any
// goroutine can read it. It is apart from the replica's view, which every write replaces.
type condition struct {
	mu       sync.Mutex
	behind   []uint64
	proposed uint64
	full     bool
}

// Describe adds a leader's condition to its account of itself. It may be called from anywhere.
func (g *Group) Describe(info *seampb.ReplicaInfo) {
	c := &g.condition
	c.mu.Lock()
	defer c.mu.Unlock()
	info.Behind, info.Proposed, info.Full = slices.Clone(c.behind), c.proposed, c.full
}

// noteCondition runs whenever a leader has looked at its followers.
func (g *Group) noteCondition() {
	if !g.Leads() {
		return
	}
	c, l := &g.condition, g.leader
	c.mu.Lock()
	defer c.mu.Unlock()
	c.behind, c.proposed, c.full = c.behind[:0], g.log.lastIndex(), l.full
	if !g.config.Recorded() {
		c.behind = append(c.behind, g.env.Store)
	}
	for _, f := range l.followers {
		recorded := g.config.members.Full(f.replica, g.env.Peers.Incarnation(f.store))
		if g.env.Peers.Health(f.store) != peers.Healthy || !g.caughtUp(f) || !recorded || g.config.state.HasDiverged(f.replica) {
			c.behind = append(c.behind, f.store)
		}
	}
}
