package raftgroup

import (
	"slices"
	"sort"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
)

// A replica that cannot read the data which its next entry needs is paused. Its log is sound, and it
// understands every entry, so it goes on logging and voting. To its range it is a follower that is
// slow to apply, which no rule depends on. It may be elected, since its log may be the longest, and
// then leads only until another voter has that log.
//
// Changes need no data, so it follows the committed ones, and counts votes and acknowledgements as a replica
// would that had applied them. Whatever concerns its data goes by the applied state: reads, snapshots and its removal.

// pause is the range's state as of the entry up to which the log has been passed over.
type pause struct {
	state rangestate.State
	index uint64
	// splitOff are the right halves of the splits among those entries.
	splitOff []*seampb.Descriptor
}

// Pause has the replica apply nothing more, for as long as the store runs.
func (g *Group) Pause() { g.paused = new(pause) }

// Paused reports whether Pause was called.
func (g *Group) Paused() bool { return g.paused != nil }

// passedOver reports whether the replica has followed its log further than it has applied it.
func (g *Group) passedOver() bool { return g.paused != nil && g.paused.index > g.log.applied.Index }

// followed returns the state by which Raft runs, and the changes that are logged after it.
// Unless the replica is paused, that is the applied state.
func (g *Group) followed() (rangestate.State, []loggedChange) {
	if !g.passedOver() {
		return g.state, g.log.changes
	}
	passed := sort.Search(len(g.log.changes), func(i int) bool { return g.log.changes[i].index > g.paused.index })
	return g.paused.state, g.log.changes[passed:]
}

// PassOver is a paused replica's turn to apply. It reports whether it has got any further.
func (g *Group) PassOver() bool {
	if g.run == nil {
		return false
	}
	p, through := g.paused, g.log.applicable()
	if !g.passedOver() {
		*p = pause{state: g.state, index: g.log.applied.Index}
	}
	from, changed := p.index, false
	for _, c := range g.log.changes {
		if p.index < c.index && c.index <= through {
			g.passOver(c)
			changed = true
		}
	}
	p.index = max(p.index, through)
	g.log.entries.Release(through)
	if changed {
		g.Settle(true)
	}
	return p.index > from
}

// passOver does for a change all that Raft would do if it were applied.
func (g *Group) passOver(c loggedChange) {
	term, _ := g.log.term(c.index)
	old := g.paused.state
	g.paused.state, g.paused.index = old.Apply(c.Change, rangestate.Position{Index: c.index, Term: term}), c.index
	switch g.recountMembers(); {
	case g.paused.state == old:
	case len(g.paused.state.Splits) > len(old.Splits):
		g.paused.splitOff = append(g.paused.splitOff, g.paused.state.RightHalf().Range)
	case c.Record != nil:
		g.RecordApplied(c.Record)
	case c.Members != nil:
		g.MembersChanged(c.Members)
	}
}

// Latest returns the range's descriptor, with the changes that a paused replica has passed over.
func (g *Group) Latest() *seampb.Descriptor { return g.desc() }

// Followed returns the index as of which Latest is, and the ranges that were split off by entries that were only passed over.
func (g *Group) Followed() (index uint64, splitOff []*seampb.Descriptor) {
	if !g.passedOver() {
		return g.log.applied.Index, nil
	}
	return g.paused.index, g.paused.splitOff
}

// giveWay has a paused leader ask one voter after another to take over, since that may be paused too.
func (g *Group) giveWay() {
	g.clock.WakeIn(CampaignRetry)
	ready := slices.DeleteFunc(slices.Clone(g.leader.followers), func(f *follower) bool {
		return !g.isVoter(f.replica) || f.match < g.log.lastIndex()
	})
	if len(ready) > 0 {
		g.CancelTransfer()
		g.TransferLeadership(ready[g.clock.Rand().IntN(len(ready))].replica)
	}
}
