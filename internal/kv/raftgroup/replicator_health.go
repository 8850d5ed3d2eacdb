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
func (r *Replicator) Review() {
	r.countQuorum()
	r.reviewIncarnations()
	r.countAcks()
	r.noteCondition()
}

func (r *Replicator) countQuorum() {
	r.quorum = r.tally.quorumReachable(nil)
	r.full = r.quorum && r.tally.lacksRoom()
}

// HasQuorum reports whether a leader hears from enough of the voters' stores to commit.
func (r *Replicator) HasQuorum() bool { return r.quorum }

// Full reports whether a leader has too few voters with room for more data.
func (r *Replicator) Full() bool { return r.full }

// CaughtUp reports whether a follower has about all of a leader's log, and counts in full.
func (r *Replicator) CaughtUp(replica uint64) bool {
	f := r.follower(replica)
	return f != nil && r.caughtUp(f)
}

func (r *Replicator) caughtUp(f *follower) bool {
	fresh := f.match+caughtUpWithin >= r.log.meta.Commit || f.match >= f.checkedLast && f.checkedLast > 0
	return f.flowing && f.stuck == 0 && f.match+1 >= r.log.firstIndex() && fresh && r.config.members.Full(f.replica, f.incarnation)
}

// StalledFor is how long a learner has got nowhere. Waiting for a snapshot does
// not count, unless they keep failing; and one under way is never cut short.
func (r *Replicator) StalledFor(replica uint64) time.Duration {
	f := r.follower(replica)
	if !f.offered {
		return r.clock.Now() - f.advancedAt
	}
	if f.failures < maxSnapshotFailures {
		f.advancedAt = r.clock.Now()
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
func (r *Replicator) Describe(info *seampb.ReplicaInfo) {
	c := &r.condition
	c.mu.Lock()
	defer c.mu.Unlock()
	info.Behind, info.Proposed, info.Full = slices.Clone(c.behind), c.proposed, c.full
}

// Sound reports whether Describe has nothing to tell of a leader that has applied so much. It may be called from anywhere.
func (r *Replicator) Sound(applied uint64) bool {
	c := &r.condition
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.behind) == 0 && c.proposed <= applied && !c.full
}

// noteCondition runs whenever a leader has looked at its followers.
func (r *Replicator) noteCondition() {
	if !r.leads() {
		return
	}
	c := &r.condition
	c.mu.Lock()
	defer c.mu.Unlock()
	c.behind, c.proposed, c.full = c.behind[:0], r.log.lastIndex(), r.full
	if !r.config.recorded() {
		c.behind = append(c.behind, r.env.Store)
	}
	for _, f := range r.followers {
		recorded := r.config.members.Full(f.replica, r.env.Peers.Incarnation(f.store))
		if r.env.Peers.Health(f.store) != peers.Healthy || !r.caughtUp(f) || !recorded || r.config.state.HasDiverged(f.replica) {
			c.behind = append(c.behind, f.store)
		}
	}
}
