package raftgroup

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/wire"
)

// Raft hears what is committed only from a leader. That is not always enough here, since
// replicas act on a change as soon as any of them has applied it: a removed voter leaves, and
// a merged range stops. Without them the entry may never reach a majority again. So a replica
// that holds an entry commits it on any proof that it is committed.

// LearnCommitted commits an entry, if the log holds it. The proof may be a snapshot's header, a
// neighbor's log, a descriptor or a voter's message.
func (g *Group) LearnCommitted(at *wire.Position) {
	if g.run == nil {
		return
	}
	g.Advance()
	if g.leader != nil || at.Index <= g.meta.Commit || !g.holds(at) {
		return
	}
	const nobody = raft.LocalApplyThread - 1
	from := cmp.Or(g.lead, nobody)
	g.stepWire(&wire.Message{
		Type: uint32(raftpb.MsgApp), From: from, To: g.id, Term: g.meta.Term,
		Index: at.Index, LogTerm: at.Term, Commit: at.Index,
	})
	if from == nobody {
		_ = g.node.ForgetLeader()
	}
}

// learnFromDirectory commits the entry that made a newer descriptor of the range.
func (g *Group) learnFromDirectory() {
	newer := g.env.Superseded(g.meta.Start, g.desc().GetGeneration())
	if newer.GetId() != g.rangeID {
		return
	}
	switch at := (&wire.Position{Index: newer.ChangeIndex, Term: newer.ChangeTerm}); {
	case !g.Leads():
		g.LearnCommitted(at)
	case at.Index > g.meta.Commit && g.holds(at) && g.clock.Now() >= g.leader.since+commitOverdue:
		g.stepDown(at.Index) // Raft lets nobody tell a leader what is committed
	}
}

// StepDownIfStuck is for a leader that has committed nothing in its term. It may lack just
// the news of a change, or of the record that would give it a quorum, and cannot be told.
func (g *Group) StepDownIfStuck() {
	g.learnFromDirectory()
	if g.Leads() && !g.leader.quorum && g.clock.Now() >= g.leader.since+commitOverdue {
		g.stepDown(0)
	}
}

// tellCommitted puts the commit position in a message between replicas that have no leader.
func (g *Group) tellCommitted(m *wire.Message) {
	m.Commit = g.meta.Commit
	m.CommitTerm, _ = g.log.Term(m.Commit) // a log always knows this one
}

// hearCommitted is the other end of tellCommitted. Without it, the replica with the
// longest log could count by members or records that the others have left behind, and
// never be elected.
func (g *Group) hearCommitted(m *wire.Message) {
	news := func(c loggedChange) bool { return g.meta.Commit < c.index && c.index <= m.Commit }
	if slices.ContainsFunc(g.changes, news) {
		g.LearnCommitted(&wire.Position{Index: m.Commit, Term: m.CommitTerm})
	}
}
