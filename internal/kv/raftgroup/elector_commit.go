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
func (e *Elector) LearnCommitted(at *wire.Position) {
	if e.log.open && !e.leads() && at.Index > e.log.meta.Commit && e.log.holds(at) {
		e.ballots = ballots{}
		e.log.commit(at.Index)
	}
}

// learnFromDirectory commits the entry that made a newer descriptor of the range.
func (e *Elector) learnFromDirectory() {
	switch at := e.config.newerChange(); {
	case at == nil:
	case !e.leads():
		e.LearnCommitted(at)
	case at.Index > e.log.meta.Commit && e.log.holds(at) && e.clock.Now() >= e.replicator.since+commitOverdue:
		e.stepDown() // a leader commits only by counting
		e.LearnCommitted(at)
	}
}

// hearCommitted is the other end of tellCommitted. Without it, the replica with the
// longest log could count by members or records that the others have left behind, and
// never be elected.
func (e *Elector) hearCommitted(m *wire.Message) {
	news := func(c loggedChange) bool { return e.log.meta.Commit < c.index && c.index <= m.Commit }
	if slices.ContainsFunc(e.log.changes, news) {
		e.LearnCommitted(&wire.Position{Index: m.Commit, Term: m.CommitTerm})
	}
}
