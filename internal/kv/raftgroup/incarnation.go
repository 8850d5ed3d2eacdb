package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A range records the incarnation of each member's store, so that package quorum can
// tell a word that may come from an old copy of a disk from one that cannot (R19). This file
// keeps those records; count.go counts words by them,
// and survey.go is for a quorum that may not know of later members.

// Members returns the configuration by which this replica's reads count.
func (g *Group) Members() *quorum.Config { return g.appliedMembers }

func (g *Group) recountMembers() {
	g.appliedMembers = membersOf(g.state, g.log.changes)
	if g.members = g.appliedMembers; g.passedOver() {
		g.members = membersOf(g.followed())
	}
	if g.env.OnRecord != nil && slices.Contains(g.recordsOf(g.id), g.env.Incarnation) {
		g.env.OnRecord()
	}
}

func membersOf(state rangestate.State, changes []loggedChange) *quorum.Config {
	return quorum.New(state.GetRange(), func(replica uint64) uint64 { return trusted(state, changes, replica) })
}

// trusted returns the incarnation whose words count in full, or 0. One stops counting
// as soon as its replacement is logged: the two may be copies that both still run, and
// the record may be committed without this replica ever hearing so.
func trusted(state rangestate.State, changes []loggedChange, replica uint64) uint64 {
	applied := state.IncarnationOf(replica)
	for _, c := range changes {
		if logged := c.Record.Of(replica); logged != 0 && logged != applied {
			return 0
		}
	}
	return applied
}

// Recorded reports whether this replica has applied the record of its own store's
// incarnation. It then has all that it may have forgotten.
func (g *Group) Recorded() bool { return g.appliedMembers.Full(g.id, g.env.Incarnation) }

// Unrecorded reports whether the replica is a voter that is not Recorded. A learner from
// before the restart may have become one unawares. It stays so until the next process would
// know of the record too.
func (g *Group) Unrecorded() bool {
	return (!g.Recorded() || g.run != nil && g.unsyncedRecords > 0) && (g.votes() || g.reloaded)
}

// votes reports whether the replica is a voter.
func (g *Group) votes() bool { return g.isVoter(g.id) }

func (g *Group) isVoter(replica uint64) bool {
	c := g.members
	position := c.Position(replica)
	return position >= 0 && c.Voters().Has(position)
}

// memberStore returns the store of a replica that the descriptor lists, or 0.
func (g *Group) memberStore(replica uint64) uint64 {
	c := g.members
	if i := c.Position(replica); i >= 0 {
		return c.Members[i].Store
	}
	return 0
}

// NeverWentBack reports whether a leader's log is sure to have all that the range has ever committed. Only an
// old disk loses entries, and it runs in a later incarnation than its store's first. The range forgets those of
// the members that it drops, and a rebuilt one has none of its old members.
func (g *Group) NeverWentBack() bool {
	desc := g.desc()
	return desc.NextReplica == uint64(len(desc.Members))+1 && !slices.ContainsFunc(desc.Members, func(m *seampb.Member) bool {
		incarnations := append(g.recordsOf(m.Replica), g.env.Peers.Incarnation(m.Store))
		return slices.ContainsFunc(incarnations, func(i uint64) bool { return i != 0 && i != m.Store })
	})
}

// reviewIncarnations has the leader compare its log with the stores that it hears.
func (g *Group) reviewIncarnations() {
	g.leader.reviewing = true
	g.advanceSoon()
}

// proposeRecord records the incarnations that the log lacks. It cannot wait for the
// leader to commit an entry first, which may be impossible without it.
func (g *Group) proposeRecord() {
	g.leader.reviewing = false
	record := &wire.Incarnations{}
	state, changes := g.followed()
	for _, heard := range g.recordable() {
		newest := state.IncarnationOf(heard.Replica)
		for _, c := range changes {
			if logged := c.Record.Of(heard.Replica); logged != 0 {
				newest = logged
			}
		}
		if heard.Incarnation != newest {
			record.Set(heard.Replica, heard.Incarnation)
		}
	}
	if len(record.Members) == 0 {
		return
	}
	if _, ok := g.ProposeChange(&wire.Change{Record: record}); ok {
		g.HurryNotices()
	}
}

// recordable returns the members that answer, less any suspects for which the rest cannot make up. A logged record
// may have committed unheard of, so every later disk of that store is judged by it, and the newest would seem old.
func (g *Group) recordable() []quorum.Word {
	answering := g.reachable()
	forgetful, rivals := g.suspects(answering)
	suspects := forgetful | rivals
	if suspects == 0 || g.members.Count(g.credible(answering), 0, g.goneMembers()) != quorum.Short {
		return answering
	}
	return slices.DeleteFunc(answering, func(w quorum.Word) bool { return suspects.Has(g.members.Position(w.Replica)) })
}

// RecordApplied is called when a record of incarnations has been applied, after SetState.
func (g *Group) RecordApplied(record *wire.Incarnations) {
	g.log.saveMeta() // or a restart would not know that it is committed
	if record.Of(g.id) == g.env.Incarnation {
		g.unsyncedRecords++
		g.log.afterSync(func() {
			g.unsyncedRecords--
			g.owner.Publish()
		})
	}
	if g.awaited.Store(nil); g.Leads() {
		g.countQuorum()
	}
}

// LoggedMemberChanges counts the changes of members that are in the log and not yet applied.
func (g *Group) LoggedMemberChanges() (n uint32) {
	for _, c := range g.log.changes {
		if c.GetMembers() != nil {
			n++
		}
	}
	return n
}

// LoggedRange returns the descriptor that the changes in the log would leave.
func (g *Group) LoggedRange() *seampb.Descriptor {
	state, changes := g.followed()
	for _, c := range changes {
		term, _ := g.log.term(c.index)
		state = state.Apply(c.Change, rangestate.Position{Index: c.index, Term: term})
	}
	return state.GetRange()
}
