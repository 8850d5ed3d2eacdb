package raftgroup

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// stepFromLeader takes an append, a heartbeat or a notice, of this term or a later one.
func (g *Group) stepFromLeader(from Sender, m *wire.Message) {
	if m.Term == g.log.meta.Term && g.Leads() || g.tally.tooSickToLead(from.Store) || g.applyBacklogged(m) || !g.makeRoom(m) {
		return
	}
	if m.Term > g.log.meta.Term || g.elector.lead != m.From {
		g.elector.follow(m.Term, m.From)
	}
	if m.Kind != wire.Message_APPEND {
		g.takeHeartbeat(from, m)
	} else {
		if m.Commit > m.Index+caughtUpWithin {
			g.noteLag()
		}
		g.admit(m)
		g.takeAppend(from, m)
	}
	g.elector.heard()
	if g.log.raiseKept(m.Kept) {
		g.Truncate()
	}
}

// takeNotice listens only to the leader that the replica follows.
func (g *Group) takeNotice(from Sender, m *wire.Message) {
	if m.Term == g.log.meta.Term && m.From == g.elector.lead {
		g.stepFromLeader(from, m)
	}
}

// takeAppend makes the log match the leader's as far as the message goes, if it matches
// where the message begins. The answer waits until the log is durable.
func (g *Group) takeAppend(from Sender, m *wire.Message) {
	matched, appended := m.Index+uint64(len(m.Entries)), false
	switch {
	case m.Index < g.log.meta.Commit:
		matched = g.log.meta.Commit
	case !g.log.hasEntry(m.Index, m.LogTerm):
		refusal := &wire.Message{Kind: wire.Message_APPEND_RESPONSE, To: m.From, Term: m.Term, Index: m.Index, Reject: true, Stuck: g.stuckAt()}
		refusal.RejectHint, refusal.LogTerm = g.log.lastUpToTerm(min(m.Index, g.log.lastIndex()), m.LogTerm)
		g.answer(from, refusal)
		return
	default:
		first, entries := m.Index+1, m.Entries
		for len(entries) > 0 && g.log.hasEntry(first, m.EntriesTerm) { // a late message must not cut the log short
			first, entries = first+1, entries[1:]
		}
		g.log.commit(min(m.Commit, matched))
		if appended = len(entries) > 0; appended {
			g.appendToLog(first, m.EntriesTerm, entries...)
		}
	}
	stuck := g.stuckAt()
	if m.Number != 0 && stuck == 0 && matched == m.Index+uint64(len(m.Entries)) && g.host.Link(from.Store, g.rangeID).acknowledge(g, from, m) {
		return
	}
	if appended {
		g.clock.WakeIn(commitOverdue)
	}
	g.answer(from, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, To: m.From, Term: m.Term, Index: matched, Stuck: stuck})
}

// cutShort leaves an append with its first few entries. Its number stood for all of them, so it loses that (R40).
func cutShort(m *wire.Message, entries int) { m.Entries, m.Number = m.Entries[:entries], 0 }

// takeHeartbeat takes a commit index, which is no higher than the leader was told that this log matches.
func (g *Group) takeHeartbeat(from Sender, m *wire.Message) {
	if m.ToIncarnation != g.env.Incarnation {
		m.Commit = 0 // it speaks of a log that this disk may not have
	}
	if m.Commit > g.log.lastIndex() {
		g.host.Fail(fmt.Errorf("%w: range %d has lost log entries that it acknowledged", storeenv.ErrCorrupt, g.rangeID))
		return
	}
	if g.log.commit(m.Commit); m.Kind == wire.Message_HEARTBEAT {
		g.answer(from, &wire.Message{Kind: wire.Message_HEARTBEAT_RESPONSE, To: m.From, Term: m.Term, Stuck: g.stuckAt()})
	}
}

// noteLag records that the replica is far behind, unless it is a learner, of which that is expected.
func (g *Group) noteLag() {
	if m := g.config.desc().Replica(g.id); m != nil && !m.Learner {
		g.env.Peers.NoteLag()
	}
}

// applyBacklogged reports whether to drop an append because applying has fallen behind. A
// follower acknowledges what it has logged and holds it in memory until it is applied,
// so nothing else would slow its leader. Only a replica with committed entries left to
// apply drops any, so the wait ends whatever other ranges hold.
func (g *Group) applyBacklogged(m *wire.Message) bool {
	return len(m.Entries) > 0 && g.config.paused == nil && g.log.meta.Commit > g.log.applied.Index &&
		g.env.Log.Unreleased() > min(memory.PlanFor(g.env.Settings().NodeMemory).Unapplied, g.env.Settings().LogMaxBytes/2)
}

// makeRoom cuts an append short before any entry that an exhausted store has no
// room for. It reports false if that leaves none: an answer would only have the
// leader send them again at once. Logs that have reached their limit take none until they are relieved.
func (g *Group) makeRoom(m *wire.Message) bool {
	if len(m.Entries) > 0 && g.env.Log.Overfull() {
		return false
	}
	if g.env.TakesData(m.Pressing) {
		return true
	}
	first := slices.IndexFunc(m.Entries, func(e []byte) bool {
		writes, err := new(wire.WritesDecoder).Decode(PlainWrites(e))
		return err == nil && slices.ContainsFunc(writes.Writes, storeenv.AddsData) &&
			!(m.Pressing && g.env.TakeLeeway(sizeOf(e)))
	})
	if first >= 0 {
		cutShort(m, first)
	}
	return first != 0
}
