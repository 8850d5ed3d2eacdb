package raftgroup

import (
	"math"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The replica applies entries in a loop of Next and Take, and ends it with FinishApplying.
// Once their effects are in the engine and published, it calls Settle.

// Applied is the last entry taken.
func (g *Group) Applied() rangestate.Position { return g.log.applied }

// CanApply reports whether any entries wait that are committed, and durable in this log.
func (g *Group) CanApply() bool {
	return g.Running() && g.config.paused == nil && g.log.applied.Index < g.log.applicable()
}

// Next returns the next entry to apply, unless there is none, the replica has had its turn,
// or it has halted.
func (g *Group) Next() (Entry, bool) {
	if !g.CanApply() || g.haltedBy != "" {
		return Entry{}, false
	}
	return g.log.next()
}

// Take moves the applied position to the entry that Next returned.
func (g *Group) Take(e Entry) {
	if g.log.take(e); g.Leads() {
		g.replicator.noteApplied(e)
	}
}

// FinishApplying ends the replica's turn, and reports whether it took any entries.
func (g *Group) FinishApplying() bool {
	if !g.Running() || !g.log.endTurn() {
		return false
	}
	if g.CanApply() {
		g.owner.Schedule()
	}
	return true
}

// Settle does what was waiting for entries to be applied. changed says whether any
// of them was a change.
func (g *Group) Settle(changed bool) {
	if changed && g.Leads() && !g.config.votes() {
		g.elector.stepDown()
	}
	if g.elector.takeOver(); changed {
		g.recount()
	}
}

// ChangeApplied is called when a change has taken effect, after Config.SetState.
func (g *Group) ChangeApplied(c *wire.Change) {
	switch {
	case c.Record != nil:
		g.recordApplied(c.Record)
	case c.Members != nil:
		g.membersApplied(c.Members)
	}
}

func (g *Group) recordApplied(record *wire.Incarnations) {
	g.config.recordApplied(record)
	if g.tally.endWait(); g.Leads() {
		g.replicator.countQuorum()
	}
}

func (g *Group) membersApplied(change *wire.MemberChange) {
	g.config.membersApplied()
	if !g.Leads() || !g.config.votes() {
		return
	}
	g.replicator.trackMembers()
	if change.Kind == wire.MemberChange_REMOVE_LEARNER {
		g.tell(change.Store, &wire.Control{News: &seampb.Route{Range: g.config.desc(), Leader: g.env.Store, Term: g.log.meta.Term}})
	}
}

// Removed reports whether the replica has applied its own removal.
func (g *Group) Removed() bool {
	return g.config.state.Initialized() && g.config.appliedMembers.Position(g.id) < 0
}

// Truncate drops the entries that are durably applied here (R17), and that
// every replica has or that are more than a lagging one is owed.
func (g *Group) Truncate() {
	if g.Leads() {
		g.replicator.truncate()
	} else if g.Running() && g.log.truncatable() {
		g.log.truncate(math.MaxUint64, g.config.state)
	}
}

// Paused reports whether Pause was called.
func (g *Group) Paused() bool { return g.config.paused != nil }

// PassOver is a paused replica's turn to apply. It reports whether it has got any further.
func (g *Group) PassOver() bool {
	if !g.Running() {
		return false
	}
	from, through, changed := g.config.beginPass(), g.log.applicable(), false
	for _, c := range g.log.changes {
		if from < c.index && c.index <= through {
			if g.config.passOver(c) {
				g.ChangeApplied(c.Change)
			}
			changed = true
		}
	}
	g.config.endPass(through)
	g.log.entries.Release(through)
	if changed {
		g.Settle(true)
	}
	return through > from
}
