package raftgroup

import (
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/kv/wire"
)

// takeAppend makes the log match the leader's as far as the message goes, if it matches
// where the message begins. The answer waits until the log is durable.
func (g *Group) takeAppend(from Sender, m *wire.Message) {
	matched, appended := m.Index+uint64(len(m.Entries)), false
	switch {
	case m.Index < g.meta.Commit:
		matched = g.meta.Commit
	case !g.hasEntry(m.Index, m.LogTerm):
		refusal := &wire.Message{Kind: wire.Message_APPEND_RESPONSE, To: m.From, Term: m.Term, Index: m.Index, Reject: true, Stuck: g.stuckAt()}
		refusal.RejectHint, refusal.LogTerm = g.lastUpToTerm(min(m.Index, g.log.LastIndex()), m.LogTerm)
		g.answer(from, refusal)
		return
	default:
		first, entries := m.Index+1, m.Entries
		for len(entries) > 0 && g.hasEntry(first, m.EntriesTerm) { // a late message must not cut the log short
			first, entries = first+1, entries[1:]
		}
		g.commit(min(m.Commit, matched))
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

func (g *Group) hasEntry(index, term uint64) bool {
	held, ok := g.log.Term(index)
	return ok && held == term
}

// lastUpToTerm returns the last entry up to an index whose term is no later than the given
// one. No entry after it can match a log that has that term at the index. Where the
// log is truncated it returns an index before its start, and term 0.
func (g *Group) lastUpToTerm(index, term uint64) (lastIndex, lastTerm uint64) {
	lastIndex = index - uint64(sort.Search(int(index), func(back int) bool {
		held, _ := g.log.Term(index - uint64(back))
		return held <= term
	}))
	lastTerm, _ = g.log.Term(lastIndex)
	return lastIndex, lastTerm
}

// appendToLog replaces the log from an index on. A commit index alone is not worth a
// write, but each entry carries the latest, so a restart never finds a change of
// members without knowing that the one before it is committed.
func (g *Group) appendToLog(first, term uint64, entries ...[]byte) {
	if first <= g.log.LastIndex() {
		g.assert(first > g.applied.Index, "an applied entry is replaced")
		g.stable, g.cuts = min(g.stable, first-1), g.cuts+1
	}
	batch := g.host.LogBatch()
	batch.Append(g.log, first, term, entries...)
	batch.SetCommit(g.log, g.meta.Commit)
	g.host.Logged(Appended{g, g.log.LastIndex(), g.cuts})
	if g.Leads() {
		g.awaitLogIfAlone()
	}

	if g.noteAppended(first, term, entries) {
		g.owner.Publish()
	}
	if g.run != nil && slices.ContainsFunc(g.changes, func(c loggedChange) bool { return c.index >= first && c.GetMembers() != nil }) {
		g.afterLog(g.owner.Publish) // a forced removal must see the change, even if it is never applied
	}
}

// Appended is where a group's log ended after an append.
type Appended struct {
	g    *Group
	last uint64
	cuts uint32
}

// Durable is called once for each append, in order, when it has become so. If the log has been
// cut since, the disk may yet lose those entries again. The append that cut it speaks for the rest.
func (a Appended) Durable() {
	g := a.g
	if g.run == nil || g.cuts != a.cuts {
		return
	}
	g.stable = a.last
	if g.leader != nil {
		g.countAcks()
	}
	if g.CanApply() || g.paused != nil {
		g.owner.Schedule()
	}
}
