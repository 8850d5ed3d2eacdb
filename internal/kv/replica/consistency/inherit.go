package consistency

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A replica whose data is from before release 0.3 answers nothing until another voter has taken the same digest
// at one of the range's checks (store/inherit.go). It asks them for theirs, so any leader's check will do.
// If they differ the leader sees that too, and the range gives its verdict as ever (R22).

const (
	// askForCheckEvery spaces a replica's requests for a check.
	askForCheckEvery = 500 * time.Millisecond
	// matchPatience is how long the other voters have to give their digests of one check.
	matchPatience = time.Minute
)

// matching is how far a replica has got with its last digest.
type matching struct {
	// span is what the digest covers.
	span keys.Span
	// unmatched are the stores that have another digest, or none.
	unmatched []uint64
	until     time.Duration
}

// CompareInherited takes the comparison one step on. mayAsk says whether the store has room for another check.
func (c *Checker) CompareInherited(mayAsk func() bool) {
	if !c.gate.State().HasData() || !c.raft.Running() || c.digesting != storeenv.Idle {
		return
	}
	desc, now := c.machine.Desc(), c.host.Now()
	if voters := desc.Voters(); !slices.Contains(voters, c.env.Store) {
		return
	} else if len(voters) == 1 { // nobody could contradict it
		c.env.Inherited.Set(desc.Span(), false)
		return
	}
	awaited := slices.DeleteFunc(desc.Voters(), func(store uint64) bool {
		return store == c.env.Store || c.env.Peers.Health(store) == peers.Silent || slices.Contains(c.matching.unmatched, store)
	})
	switch { // after a merge, all that the digest covers may have matched already
	case c.digest != nil && len(awaited) > 0 && now < c.matching.until && c.env.Inherited.Overlaps(c.matching.span):
		for _, store := range awaited {
			c.tell(store, c.rangeID, &wire.Control{DigestQuestion: &wire.Digest{Index: c.digest.Index}})
		}
	case c.raft.HasLeader() && now >= c.mayAskAt && mayAsk():
		c.mayAskAt = now + askForCheckEvery
		c.tell(c.raft.LeaderStore(), c.rangeID, &wire.Control{DigestAnswer: &wire.Digest{Urgent: true}})
	}
}

// matchDigest sees every digest that the replica is sent, whether or not it leads.
func (c *Checker) matchDigest(store uint64, theirs *wire.Digest) {
	own, m := c.digest, &c.matching
	switch {
	case own == nil || c.digesting != storeenv.Idle || theirs.Index != own.Index || store == c.env.Store || !c.env.Inherited.Overlaps(m.span):
	case !theirs.Missed && theirs.Sum == own.Sum:
		c.env.Inherited.Set(m.span, false)
	case !slices.Contains(m.unmatched, store):
		m.unmatched = append(m.unmatched, store)
	}
}
