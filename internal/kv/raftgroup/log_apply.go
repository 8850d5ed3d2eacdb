package raftgroup

import (
	"bytes"
	"math"

	"github.com/seamkv/seam/internal/kv/rangestate"
)

// maxTakenBytes is how much of its log one replica may apply before the others get a turn.
const maxTakenBytes = 1 << 20

// applicable is the index up to which the log is both committed and synced (R34).
func (l *Log) applicable() uint64 { return min(l.meta.Commit, l.stable) }

// next returns the entry after the applied one, unless the replica has had its turn or the disk fails.
func (l *Log) next() (Entry, bool) {
	if l.takenBytes >= maxTakenBytes {
		return Entry{}, false
	}
	at := rangestate.Position{Index: l.applied.Index + 1}
	at.Term, _ = l.term(at.Index)
	entries := l.read(make([][]byte, 0, 1), at.Index, at.Index+1, 0)
	switch {
	case len(entries) == 0:
		return Entry{}, false
	case len(l.changes) > 0 && l.changes[0].index == at.Index:
		return newEntry(at, entries[0], l.changes[0].Change), true
	}
	return newEntry(at, entries[0], nil), true
}

// take makes the entry that next returned the applied one.
func (l *Log) take(e Entry) {
	l.assert(e.Index == l.applied.Index+1, "entries are applied out of order")
	l.assert(e.Index <= l.meta.Commit && e.Index <= l.stable, "an entry is applied before it is committed and durable (R34)")
	l.applied, l.takenBytes = e.Position, l.takenBytes+1+e.size
	l.markApplied()
	if e.Change != nil {
		if l.changes = l.changes[1:]; len(l.changes) == 0 {
			l.changes = nil // or its memory would keep the changes
		}
	}
}

// endTurn reports whether any entries were taken since it was last called.
func (l *Log) endTurn() (took bool) {
	took, l.takenBytes = l.takenBytes > 0, 0
	return took
}

// ReleaseApplied lets the log drop the applied entries from memory. Unless something may point into them, that is used again.
func (l *Log) ReleaseApplied(pointedInto bool) {
	if pointedInto {
		l.entries.Release(l.applied.Index)
	} else {
		l.host.LogBatch().Reuse(l.entries, l.applied.Index)
	}
}

// Backlog counts the entries in the log after that one.
func (l *Log) Backlog() uint64 { return l.lastIndex() - min(l.applied.Index, l.lastIndex()) }

// After returns the entry that follows one that is not yet applied, if it is in memory. It
// may not be committed. A change is not decoded.
func (l *Log) After(at rangestate.Position) (Entry, bool) {
	if at.Index++; at.Index > l.lastIndex() || !l.entries.Cached(at.Index) {
		return Entry{}, false
	}
	at.Term, _ = l.term(at.Index)
	return newEntry(at, l.read(make([][]byte, 0, 1), at.Index, at.Index+1, 0)[0], nil), true
}

// Unapplied returns a copy of the rest of the log, committed or not, up to any entry that cannot be decoded.
func (l *Log) Unapplied() (entries []Entry, err error) {
	err = l.visitUnapplied(func(at rangestate.Position, entry []byte) bool {
		change, undecodable := ChangeIn(entry)
		if undecodable == nil {
			entries = append(entries, newEntry(at, bytes.Clone(entry), change))
		}
		return undecodable == nil
	})
	return entries, err
}

func (l *Log) visitUnapplied(visit func(at rangestate.Position, entry []byte) bool) error {
	first, last := l.applied.Index+1, l.lastIndex()
	if first > last {
		return nil
	}
	entries, err := l.entries.Entries(nil, first, last+1, math.MaxUint64)
	for i, entry := range entries {
		at := rangestate.Position{Index: first + uint64(i)}
		if at.Term, _ = l.term(at.Index); !visit(at, entry) {
			break
		}
	}
	return err
}
