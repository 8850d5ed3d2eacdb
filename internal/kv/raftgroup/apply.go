package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The replica applies entries in a loop of Next and Take, and ends it with FinishApplying.
// Once their effects are in the engine and published, it calls Settle.

// Applied is the last entry taken.
func (g *Group) Applied() rangestate.Position { return g.applied }

// CanApply reports whether any committed entries wait.
func (g *Group) CanApply() bool { return g.run != nil && len(g.queue) > g.taken }

// Next returns the next entry to apply, unless there is none or the replica has halted.
func (g *Group) Next() (Entry, bool) {
	if !g.CanApply() || g.haltedBy != "" {
		return Entry{}, false
	}
	e := g.queue[g.taken]
	if len(g.changes) > 0 && g.changes[0].index == e.GetIndex() {
		return newEntry(e, g.changes[0].Change), true
	}
	return newEntry(e, nil), true
}

// Take moves the applied position to the entry that Next returned.
func (g *Group) Take(e Entry) {
	g.assert(e.Index == g.applied.Index+1, "entries are applied out of order")
	g.applied = e.Position
	if g.taken++; e.Change != nil {
		g.changes = g.changes[1:]
	}
}

// FinishApplying tells Raft of the entries taken, and reports whether there were any.
func (g *Group) FinishApplying() bool {
	if g.run == nil || g.taken == 0 {
		return false
	}
	m := &g.host.RaftScratch().message
	*m = raftpb.Message{Type: applyResponse, From: applyThread, Entries: g.queue[:g.taken]}
	_ = g.node.Step(m)
	rest := copy(g.queue, g.queue[g.taken:])
	clear(g.queue[rest:])
	g.queue, g.taken = g.queue[:rest], 0
	return true
}

var (
	applyResponse = raftpb.MsgStorageApplyResp.Enum()
	applyThread   = new(raft.LocalApplyThread)
)

// ReleaseApplied lets the log drop the applied entries from memory.
func (g *Group) ReleaseApplied() { g.log.Release(g.applied.Index) }

// Settle does what was waiting for entries to be applied. changed says whether any
// of them was a change.
func (g *Group) Settle(changed bool) {
	g.takeOver()
	if changed {
		g.recount()
	}
}

// MembersChanged tells Raft of a change to the members of the old descriptor. Call SetState first.
func (g *Group) MembersChanged(old *seampb.Descriptor, change *wire.MemberChange) {
	g.node.ApplyConfChange(confChange(old, change))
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
func (g *Group) Removed() bool { return g.state.Initialized() && g.memberStore(g.id) == 0 }
