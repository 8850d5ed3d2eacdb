package raftgroup

import (
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/kv/wire"
)

// takeAppend makes the log match the leader's as far as the message goes, if it matches
// where the message begins. The answer waits until the log is durable.
func (g *Group) takeAppend(from Sender, m *wire.Message) {
	answer := wire.NewMessage()
	answer.Kind, answer.To, answer.Term = wire.Message_APPEND_RESPONSE, m.From, m.Term
	switch {
	case m.Index < g.meta.Commit:
		answer.Index = g.meta.Commit
	case !g.hasEntry(m.Index, m.LogTerm):
		answer.Index, answer.Reject = m.Index, true
		answer.RejectHint, answer.LogTerm = g.lastUpToTerm(min(m.Index, g.log.LastIndex()), m.LogTerm)
	default:
		answer.Index = m.Index + uint64(len(m.Entries))
		first, entries := m.Index+1, m.Entries
		for len(entries) > 0 && g.hasEntry(first, m.EntriesTerm) { // a late message must not cut the log short
			first, entries = first+1, entries[1:]
		}
		g.commit(min(m.Commit, answer.Index))
		if len(entries) > 0 {
			g.appendToLog(first, m.EntriesTerm, entries...)
			g.clock.WakeIn(commitOverdue)
		}
	}
	answer.Stuck = g.stuckAt()
	g.answer(from, answer)
}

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
	batch := g.host.LogBatch()
	batch.Append(g.log, first, term, entries...)
	batch.SetCommit(g.log, g.meta.Commit)

	g.stable = min(g.stable, first-1)
	for i, end := range g.unstable {
		g.unstable[i] = min(end, first-1)
	}
	g.unstable = append(g.unstable, g.log.LastIndex())
	g.host.AfterLog(g.onStable)

	if g.noteAppended(first, term, entries) {
		g.owner.Publish()
	}
	if run := g.run; run != nil && slices.ContainsFunc(g.changes, func(c loggedChange) bool { return c.index >= first && c.GetMembers() != nil }) {
		g.host.AfterLog(func() { // a forced removal must see the change, even if it is never applied
			if g.run == run {
				g.owner.Publish()
			}
		})
	}
}

// advanceStable is called once for each append, in order, when it has become durable.
func (g *Group) advanceStable() {
	g.stable, g.unstable = max(g.stable, g.unstable[0]), slices.Delete(g.unstable, 0, 1)
	if g.leader != nil {
		g.countAcks()
	}
	if g.CanApply() || g.paused != nil {
		g.owner.Schedule()
	}
}
