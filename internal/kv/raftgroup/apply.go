package raftgroup

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The replica applies entries in a loop of Next and Take, and ends it with FinishApplying.
// Once their effects are in the engine and published, it calls Settle.

// Applied is the last entry taken.
func (g *Group) Applied() rangestate.Position { return g.applied }

// Backlog counts the entries in the log after that one.
func (g *Group) Backlog() uint64 { return g.log.LastIndex() - min(g.applied.Index, g.log.LastIndex()) }

// maxTakenBytes is how much of its log one replica may apply before the others get a turn.
const maxTakenBytes = 1 << 20

// CanApply reports whether any entries wait that are committed, and durable in this log.
func (g *Group) CanApply() bool {
	return g.run != nil && g.paused == nil && g.applied.Index < min(g.meta.Commit, g.stable)
}

// Next returns the next entry to apply, unless there is none, the replica has had its turn,
// or it has halted.
func (g *Group) Next() (Entry, bool) {
	if !g.CanApply() || g.takenBytes >= maxTakenBytes || g.haltedBy != "" {
		return Entry{}, false
	}
	at := rangestate.Position{Index: g.applied.Index + 1}
	at.Term, _ = g.log.Term(at.Index)
	entries := g.read(make([][]byte, 0, 1), at.Index, at.Index+1, 0)
	switch {
	case len(entries) == 0:
		return Entry{}, false
	case len(g.changes) > 0 && g.changes[0].index == at.Index:
		return newEntry(at, entries[0], g.changes[0].Change), true
	}
	return newEntry(at, entries[0], nil), true
}

// After returns the entry that follows one that is not yet applied, if it is in memory. It
// may not be committed. A change is not decoded.
func (g *Group) After(at rangestate.Position) (Entry, bool) {
	if at.Index++; at.Index > g.log.LastIndex() || !g.log.Cached(at.Index) {
		return Entry{}, false
	}
	at.Term, _ = g.log.Term(at.Index)
	return newEntry(at, g.read(make([][]byte, 0, 1), at.Index, at.Index+1, 0)[0], nil), true
}

// Take moves the applied position to the entry that Next returned.
func (g *Group) Take(e Entry) {
	g.assert(e.Index == g.applied.Index+1, "entries are applied out of order")
	g.assert(e.Index <= g.meta.Commit && e.Index <= g.stable, "an entry is applied before it is committed and durable (R34)")
	g.applied, g.takenBytes = e.Position, g.takenBytes+1+e.size
	g.markApplied()
	if e.Change != nil {
		g.changes = g.changes[1:]
	}
	if l := g.leader; l != nil && e.Index > l.firstIndex {
		l.unapplied -= e.size
	}
}

// FinishApplying ends the replica's turn, and reports whether it took any entries.
func (g *Group) FinishApplying() bool {
	if g.run == nil || g.takenBytes == 0 {
		return false
	}
	if g.takenBytes = 0; g.CanApply() {
		g.owner.Schedule()
	}
	return true
}

// ReleaseApplied lets the log drop the applied entries from memory.
func (g *Group) ReleaseApplied() { g.log.Release(g.applied.Index) }

// Settle does what was waiting for entries to be applied. changed says whether any
// of them was a change.
func (g *Group) Settle(changed bool) {
	if changed && g.Leads() && !g.votes() {
		g.stepDown()
	}
	if g.takeOver(); changed {
		g.recount()
	}
}

// MembersChanged is called when a change of members has been applied, after SetState.
func (g *Group) MembersChanged(change *wire.MemberChange) {
	g.unlisted = nil
	g.saveMeta() // or a restart would count votes by the old members
	if !g.Leads() || !g.votes() {
		return
	}
	g.trackMembers()
	if change.Kind == wire.MemberChange_REMOVE_LEARNER {
		g.tell(change.Store, &wire.Control{News: &seampb.Route{Range: g.desc(), Leader: g.env.Store, Term: g.meta.Term}})
	}
}

// Removed reports whether the replica has applied its own removal.
func (g *Group) Removed() bool { return g.state.Initialized() && g.appliedMembers.Position(g.id) < 0 }
