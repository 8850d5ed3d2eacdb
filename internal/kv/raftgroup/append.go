package raftgroup

import "github.com/seamkv/seam/internal/kv/wire"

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

// appendToLog replaces the log from an index on, and has the other parts follow.
func (g *Group) appendToLog(first, term uint64, entries ...[]byte) {
	found := g.log.append(first, term, entries...)
	g.host.Logged(Appended{g, g.log.lastIndex(), g.log.cuts})
	if g.Leads() {
		g.replicator.awaitLogIfAlone()
	}
	if g.heed(found); found.records {
		g.owner.Publish()
	}
	if found.members {
		g.log.afterSync(g.owner.Publish) // a forced removal must see the change, even if it is never applied
	}
}

// heed acts on what the log has found in new entries.
func (g *Group) heed(found findings) {
	if found.err != nil {
		g.Halt(found.errAt, found.err)
	}
	if found.records {
		g.config.recount()
	}
}

// Appended is where a group's log ended after an append.
type Appended struct {
	g    *Group
	last uint64
	cuts uint32
}

// Durable is called once for each append, in order, when it has become so.
func (a Appended) Durable() {
	g := a.g
	if !g.log.synced(a.last, a.cuts) {
		return
	}
	if g.Leads() {
		g.replicator.countAcks()
	}
	if g.CanApply() || g.config.paused != nil {
		g.owner.Schedule()
	}
}
