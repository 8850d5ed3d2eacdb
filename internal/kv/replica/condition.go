package replica

import (
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
)

// condition is what only a leader knows of its range's health, kept where any
// goroutine can read it. It is apart from the view, which every write replaces.
type condition struct {
	mu       sync.Mutex
	behind   []uint64
	proposed uint64
	full     bool
}

func (c *condition) describe(info *seampb.ReplicaInfo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	info.Behind, info.Proposed, info.Full = slices.Clone(c.behind), c.proposed, c.full
}

// noteCondition runs whenever a leader has looked at its followers.
func (r *Replica) noteCondition() {
	if !r.leads() {
		return
	}
	c, l := &r.condition, r.raft.leader
	c.mu.Lock()
	defer c.mu.Unlock()
	c.behind, c.proposed, c.full = c.behind[:0], l.lastIndex, l.full
	if !r.recorded() {
		c.behind = append(c.behind, r.env.Store)
	}
	for _, f := range l.followers {
		recorded := r.members().Full(f.replica, r.env.Peers.Incarnation(f.store))
		if r.env.Peers.Health(f.store) != peers.Healthy || !r.caughtUp(f) || !recorded || f.replica == r.layout.Diverged {
			c.behind = append(c.behind, f.store)
		}
	}
}
