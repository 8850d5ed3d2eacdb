package raftgroup

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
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
	l.quorum = g.tally.quorumReachable(nil)
	l.full = l.quorum && g.tally.lacksRoom()
}

// HasQuorum reports whether a leader hears from enough of the voters' stores to commit.
func (g *Group) HasQuorum() bool { return g.leader.quorum }

// Full reports whether a leader has too few voters with room for more data.
func (g *Group) Full() bool { return g.leader.full }

// CutOff reports whether the replica is out of touch with a majority, which may
// well have a leader of its own.
func (g *Group) CutOff() bool {
	if g.Leads() {
		return !g.leader.quorum
	}
	return g.run != nil && g.config.state.Initialized() && g.lead == 0 && !g.config.members.Majority(g.tally.membersAtLeast(peers.Sick))
}

// GivingWay reports whether another replica may soon lead, or does: this one does not, or has no quorum,
// or its disk has stalled and those with better ones can do without it.
func (g *Group) GivingWay() bool {
	return !g.Leads() || !g.leader.quorum || !g.tally.healthy() && g.tally.outdone(g.env.Store)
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
