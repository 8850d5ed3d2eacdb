package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// In plain Raft a replica hears what is committed only from a leader. That is not always enough here, since
// replicas act on a change as soon as any of them has applied it: a removed voter leaves, and
// a merged range stops. Without them the entry may never reach a majority again. So a replica
// that holds an entry commits it on any proof that it is committed.

// LearnCommitted commits an entry, if the log holds it. The proof may be a snapshot's header, a
// neighbor's log, a descriptor or a voter's message. It ends a campaign, which may have been
// counting by the wrong members.
func (g *Group) LearnCommitted(at *wire.Position) {
	if g.run != nil && !g.Leads() && at.Index > g.log.meta.Commit && g.log.holds(at) {
		g.ballots = ballots{}
		g.log.commit(at.Index)
	}
}

// learnFromDirectory commits the entry that made a newer descriptor of the range.
func (g *Group) learnFromDirectory() {
	switch at := g.config.newerChange(); {
	case at == nil:
	case !g.Leads():
		g.LearnCommitted(at)
	case at.Index > g.log.meta.Commit && g.log.holds(at) && g.clock.Now() >= g.replicator.since+commitOverdue:
		g.stepDown() // a leader commits only by counting
		g.LearnCommitted(at)
	}
}

// StepDownIfStuck is for a leader that has committed nothing in its term. It may lack just
// the news of a change, or of the record that would give it a quorum, and cannot be told.
func (g *Group) StepDownIfStuck() {
	g.learnFromDirectory()
	if g.Leads() && !g.replicator.quorum && g.clock.Now() >= g.replicator.since+commitOverdue {
		g.stepDown()
	}
}

// hearCommitted is the other end of tellCommitted. Without it, the replica with the
// longest log could count by members or records that the others have left behind, and
// never be elected.
func (g *Group) hearCommitted(m *wire.Message) {
	news := func(c loggedChange) bool { return g.log.meta.Commit < c.index && c.index <= m.Commit }
	if slices.ContainsFunc(g.log.changes, news) {
		g.LearnCommitted(&wire.Position{Index: m.Commit, Term: m.CommitTerm})
	}
}
