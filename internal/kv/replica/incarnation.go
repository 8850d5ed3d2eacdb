package replica

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A range records the incarnation of each member's store, so that package quorum can
// tell a word that may rest on a forgetful disk from one that cannot (R19). This file
// keeps those records; count.go holds back from Raft the words that do not count yet,
// and survey.go is for a range whose other voters are gone.

// Sender is the store that a message came from, and its incarnation.
type Sender struct{ Store, Incarnation uint64 }

// members returns the configuration by which this replica counts.
func (r *Replica) members() *quorum.Config {
	if r.config == nil || r.configOf != r.layout {
		r.config, r.configOf = quorum.New(r.desc(), r.trusted), r.layout
	}
	return r.config
}

// trusted returns the incarnation whose words count in full, or 0. One stops counting
// as soon as its replacement is logged: the two may be copies that both still run, and
// the record may be committed without this replica ever hearing so.
func (r *Replica) trusted(replica uint64) uint64 {
	applied := r.layout.IncarnationOf(replica)
	for _, c := range r.changes {
		if logged := c.Record.Of(replica); logged != 0 && logged != applied {
			return 0
		}
	}
	return applied
}

// recorded reports whether this replica has applied the record of its own store's
// incarnation. It then has all that it may have forgotten.
func (r *Replica) recorded() bool { return r.members().Full(r.id, r.env.Incarnation) }

// memberStore returns the store of a replica that the descriptor lists, or 0.
func (r *Replica) memberStore(replica uint64) uint64 {
	c := r.members()
	if i := c.Position(replica); i >= 0 {
		return c.Members[i].Store
	}
	return 0
}

// reviewIncarnations has the leader compare its log with the stores that it hears.
func (r *Replica) reviewIncarnations() {
	r.raft.leader.reviewing = true
	r.host.Schedule(r)
}

// proposeRecord records the incarnations that the log lacks. It cannot wait for the
// leader to commit an entry first, which may be impossible without it. Call it just
// before Raft's entries are taken, so that the next call finds this one's in the log.
func (r *Replica) proposeRecord() {
	r.raft.leader.reviewing = false
	record := &wire.Incarnations{}
	for _, m := range r.members().Members {
		newest := r.layout.IncarnationOf(m.Replica)
		for _, c := range r.changes {
			if logged := c.Record.Of(m.Replica); logged != 0 {
				newest = logged
			}
		}
		if heard := r.env.Peers.Incarnation(m.Store); heard != 0 && heard != newest {
			record.Set(m.Replica, heard)
		}
	}
	if len(record.Members) == 0 {
		return
	}
	if index, ok := r.propose(encodeEntry(changeTag, &wire.Change{Record: record})); ok {
		r.hurryNotices(index)
	}
}

// applyRecord leaves the generation alone, so it may come in the midst of any other change.
func (r *Replica) applyRecord(record *wire.Incarnations) {
	layout := r.editLayout()
	for _, m := range record.Members {
		if layout.Range.Replica(m.Replica) != nil {
			layout.Incarnations.Set(m.Replica, m.Incarnation)
		}
	}
	r.host.LogBatch().SetMeta(r.log, r.meta) // or a restart would not know that it is committed
	if r.awaited.Store(nil); r.leads() {
		r.countQuorum()
	}
}

// giveUpLeading ends a term that has committed nothing, and has no quorum to. A leader
// cannot be told what is committed, and may lack just the record that would give it one.
func (r *Replica) giveUpLeading() {
	if r.leads() && !r.raft.leader.quorum && r.host.Now() >= r.raft.leader.since+commitOverdue {
		r.abdicate(0)
	}
}

// tellCommitted puts the commit position in a message between replicas that have no leader.
func (r *Replica) tellCommitted(m *wire.Message) {
	m.Commit = r.meta.Commit
	m.CommitTerm, _ = r.log.Term(m.Commit) // a log always knows this one
}

// hearCommitted is the other end of tellCommitted. Without it, the replica with the
// longest log could count by members or records that the others have left behind, and
// never be elected.
func (r *Replica) hearCommitted(m *wire.Message) {
	news := func(c loggedChange) bool { return r.meta.Commit < c.index && c.index <= m.Commit }
	if slices.ContainsFunc(r.changes, news) {
		r.learnCommitted(&wire.Position{Index: m.Commit, Term: m.CommitTerm})
	}
}
