package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
)

// A replica that cannot read the data which its next entry needs is paused. Its log is sound, and it
// understands every entry, so it goes on logging and voting. To its range it is a follower that is
// slow to apply, which no rule depends on. It may be elected, since its log may be the longest, and
// then leads only until another voter has that log.

// pause follows the committed changes, which need no data, in place of applying them.
type pause struct {
	state rangestate.State
	index uint64
}

// Pause has the replica apply nothing more, for as long as the store runs.
func (g *Group) Pause() { g.paused = new(pause) }

// Paused reports whether Pause was called.
func (g *Group) Paused() bool { return g.paused != nil }

// PassOver is a paused replica's turn to apply. It reports whether Latest may have changed.
func (g *Group) PassOver() (changed bool) {
	if g.run == nil {
		return false
	}
	p, through := g.paused, min(g.meta.Commit, g.stable)
	if p.index <= g.applied.Index {
		*p = pause{g.state, g.applied.Index}
	}
	for _, c := range g.changes {
		if p.index < c.index && c.index <= through {
			term, _ := g.log.Term(c.index)
			p.state, changed = p.state.Apply(c.Change, rangestate.Position{Index: c.index, Term: term}), true
		}
	}
	p.index = max(p.index, through)
	g.log.Release(through)
	return changed
}

// Latest returns the range's descriptor, with the changes that a paused replica has passed over.
func (g *Group) Latest() *seampb.Descriptor {
	if p := g.paused; p != nil && p.index > g.applied.Index {
		return p.state.GetRange()
	}
	return g.desc()
}

// giveWay has a paused leader ask one voter after another to take over, since that may be paused too.
func (g *Group) giveWay() {
	g.clock.WakeIn(CampaignRetry)
	ready := slices.DeleteFunc(slices.Clone(g.leader.followers), func(f *follower) bool {
		return !g.isVoter(f.replica) || f.match < g.log.LastIndex()
	})
	if len(ready) > 0 {
		g.CancelTransfer()
		g.TransferLeadership(ready[g.clock.Rand().IntN(len(ready))].replica)
	}
}
