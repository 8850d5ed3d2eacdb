package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// countAcks has a leader commit what a quorum has stored. An entry of an earlier term is
// committed only with one of its own, since a later leader could still replace it.
//
// It waits for its own disk too. It could not apply the entry sooner, and current reads wait for
// whatever is committed (R2).
func (g *Group) countAcks() {
	l := g.leader
	words := append(make([]quorum.Word, 0, 8), quorum.Word{Replica: g.id, Incarnation: g.env.Incarnation, Index: g.log.stable})
	for _, f := range l.followers {
		words = append(words, quorum.Word{Replica: f.replica, Incarnation: f.incarnation, Index: f.match})
		if f.match > g.log.stable {
			g.host.AwaitLog()
		}
	}
	g.awaitLogIfAlone()
	for _, w := range words {
		if w.Index > g.log.meta.Commit && w.Index >= l.firstIndex && w.Index <= g.log.stable && g.mayCommit(words, w.Index) {
			g.log.commit(w.Index)
		}
	}
}

// trustRetry is how often a leader asks whether the notes of its trust are safe.
const trustRetry = 20 * time.Millisecond

// mayCommit reports whether acknowledgements are a quorum for an index. If they only wait for a note, it counts again later.
func (g *Group) mayCommit(words []quorum.Word, index uint64) bool {
	enough, noted := g.tally.enough(words, index)
	if enough && !noted {
		g.leader.recountAt = g.clock.Now() + trustRetry
		g.clock.WakeAt(g.leader.recountAt)
	}
	return enough && noted
}

// awaitLogIfAlone is for a leader that needs no acknowledgement, and so would have no other reason to count.
func (g *Group) awaitLogIfAlone() {
	if g.config.members.Voters().Len() == 1 && g.log.stable < g.log.lastIndex() {
		g.host.AwaitLog()
	}
}

// In plain Raft a replica hears what is committed only from a leader. That is not always enough here, since
// replicas act on a change as soon as any of them has applied it: a removed voter leaves, and
// a merged range stops. Without them the entry may never reach a majority again. So a replica
// that holds an entry commits it on any proof that it is committed.

// LearnCommitted commits an entry, if the log holds it. The proof may be a snapshot's header, a
// neighbor's log, a descriptor or a voter's message. It ends a campaign, which may have been
// counting by the wrong members.
func (g *Group) LearnCommitted(at *wire.Position) {
	if g.run != nil && g.leader == nil && at.Index > g.log.meta.Commit && g.log.holds(at) {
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
	case at.Index > g.log.meta.Commit && g.log.holds(at) && g.clock.Now() >= g.leader.since+commitOverdue:
		g.stepDown() // a leader commits only by counting
		g.LearnCommitted(at)
	}
}

// StepDownIfStuck is for a leader that has committed nothing in its term. It may lack just
// the news of a change, or of the record that would give it a quorum, and cannot be told.
func (g *Group) StepDownIfStuck() {
	g.learnFromDirectory()
	if g.Leads() && !g.leader.quorum && g.clock.Now() >= g.leader.since+commitOverdue {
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

// raiseKept has a leader work out how much of the log every replica has.
func (g *Group) raiseKept() {
	kept := g.log.meta.Commit
	for _, f := range g.leader.followers {
		kept = min(kept, f.match)
	}
	g.log.raiseKept(kept)
}
