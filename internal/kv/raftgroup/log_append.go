package raftgroup

import (
	"iter"
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// append replaces the log from an index on. A commit index alone is not worth a
// write, but each entry carries the latest, so a restart never finds a change of
// members without knowing that the one before it is committed.
func (l *Log) append(first, term uint64, entries ...[]byte) findings {
	if first <= l.lastIndex() {
		l.assert(first > l.applied.Index, "an applied entry is replaced")
		l.stable, l.cuts = min(l.stable, first-1), l.cuts+1
	}
	batch := l.host.LogBatch()
	batch.Append(l.entries, first, term, entries...)
	batch.SetCommit(l.entries, l.meta.Commit)
	return l.noteAppended(first, term, entries)
}

// loggedChange is a change that is in the log and not yet applied.
type loggedChange struct {
	index uint64
	*wire.Change
}

// findings are what an append has done to the changes in the log.
type findings struct {
	// records is set if a record of incarnations has come or gone, and members if a change of members has come.
	records, members bool
	// err is why the first entry that cannot be decoded cannot be.
	err   error
	errAt uint64
}

// noteAppended keeps the changes in step with the log, whose tail entries replace.
func (l *Log) noteAppended(first, term uint64, entries [][]byte) (found findings) {
	l.setEnd(term, first+uint64(len(entries))-1)
	found.records = slices.ContainsFunc(l.changes, func(c loggedChange) bool { return c.index >= first && c.Record != nil })
	l.changes = slices.DeleteFunc(l.changes, func(c loggedChange) bool { return c.index >= first })
	for i, entry := range entries {
		switch change, err := ChangeIn(entry); {
		case err != nil && found.err == nil:
			found.err, found.errAt = err, first+uint64(i)
		case change != nil:
			l.changes = append(l.changes, loggedChange{first + uint64(i), change})
			found.records, found.members = found.records || change.Record != nil, found.members || change.Members != nil
		}
	}
	return found
}

// Changes yields the changes that are in the log and not yet applied.
func (l *Log) Changes() iter.Seq[*wire.Change] {
	return func(yield func(*wire.Change) bool) {
		for i := 0; i < len(l.changes) && yield(l.changes[i].Change); i++ {
		}
	}
}

// synced takes the news that an append is durable, given where the log ended and its count of cuts then. It reports false if the
// log has been cut since, as the disk may yet lose those entries again. The append that cut it speaks for the rest.
func (l *Log) synced(last uint64, cuts uint32) bool {
	if !l.open || l.cuts != cuts {
		return false
	}
	l.stable = last
	return true
}

// afterSync calls then once all that is logged so far is durable, unless the run has ended.
func (l *Log) afterSync(then func()) {
	runs := l.runs
	l.host.AfterLog(func() {
		if l.open && l.runs == runs {
			then()
		}
	})
}

// commit raises the commit index.
func (l *Log) commit(index uint64) {
	if index > l.meta.Commit {
		l.meta.Commit = index
		l.committed.Store(index)
		l.owner.Schedule()
		if index > l.stable {
			l.host.AwaitLog()
		}
		if !l.commitOwed {
			l.commitOwed = true
			l.host.LogCommitLater(l)
		}
	}
}

// SaveCommit logs the commit index, unless an entry has carried it. A replica that restarts
// with no majority has nobody else to tell it that its last entries may be read.
func (l *Log) SaveCommit() {
	if l.commitOwed = false; l.open {
		l.host.LogBatch().SetCommit(l.entries, l.meta.Commit)
	}
}

// tellCommitted puts the commit position in a message between replicas that have no leader.
func (l *Log) tellCommitted(m *wire.Message) {
	m.Commit = l.meta.Commit
	m.CommitTerm, _ = l.term(m.Commit) // a log always knows this one
}
