package raftgroup

import "github.com/seamkv/seam/internal/kv/wire"

// stuckCommit is a Commit that a follower was sent and could not take.
type stuckCommit struct {
	index   uint64
	attempt *wire.Attempt
}

// admit cuts an append short before any Commit whose right range is not durably
// frozen on this store (R8). A committed merge is thus on a majority of stores
// that each hold both halves.
//
// Replicas are removed only exclusively, and by then the entry is among the
// log's Changes, where Replica.PinnedBy looks. So the check and the pin are one step (R9).
func (g *Group) admit(m *wire.Message) {
	for i, e := range m.Entries {
		index := m.Index + 1 + uint64(i)
		if altered(e) { // the leader sends it again, as if it had been lost
			g.logger().Error("an entry has arrived that is not as it was proposed; suspect this machine's memory, or the leader's", "entry", index)
			cutShort(m, i)
			return
		}
		change, err := ChangeIn(e)
		if err != nil { // it may ask for more than logging, as a Commit does, so it is not acknowledged
			g.Halt(index, err)
			cutShort(m, i)
			return
		}
		freeze := change.GetCommit().GetFreeze()
		if freeze == nil || g.log.holds(&wire.Position{Index: index, Term: m.EntriesTerm}) || g.owner.RightFrozen(freeze.Attempt) {
			continue
		}
		// The Commit proves that the Freeze is committed, which the right range's
		// own peers may no longer be there to say.
		g.owner.FreezeCommitted(freeze)
		g.stuck = &stuckCommit{index, freeze.Attempt}
		cutShort(m, i)
		return
	}
}

// stuckAt returns the index that this follower cannot get past, or 0.
func (g *Group) stuckAt() uint64 {
	if g.stuck != nil && g.owner.RightFrozen(g.stuck.attempt) {
		g.stuck = nil
	}
	if g.stuck == nil {
		return 0
	}
	return g.stuck.index
}

// RightFroze is called when this store's right range has frozen. A follower that was stuck on
// the Commit lets its leader know.
func (g *Group) RightFroze() {
	if g.Running() && g.stuck != nil {
		g.elector.probeAtOnce() // the heartbeat's answer will say so
	}
}
