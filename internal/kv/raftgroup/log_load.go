package raftgroup

import (
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

func (l *Log) init(w *wiring) {
	l.wiring, l.entries = w, w.env.Log.Range(w.rangeID)
	l.promised.Store(noPromise)
}

func (l *Log) create(meta raftlog.Meta) {
	l.meta = meta
	l.saveMeta()
}

func (l *Log) loadEmpty() error {
	if l.lastIndex() > 0 {
		return fmt.Errorf("%w: range %d has a log but no state", storeenv.ErrCorrupt, l.rangeID)
	}
	l.meta = l.entries.Meta()
	return nil
}

// load brings what is on the disk into line with the replica's durable state (R18).
func (l *Log) load(desc *seampb.Descriptor, applied rangestate.Position) error {
	l.meta = l.entries.Meta()
	if m := desc.OnStore(l.env.Store); m != nil && m.Replica != l.meta.Replica {
		l.meta = raftlog.Meta{Replica: m.Replica, Start: desc.Start, Generation: desc.Generation}
		l.host.LogBatch().Reset(l.entries, 0, 0)
	}
	l.applied, l.durable = applied, applied.Index
	if l.meta.Replica == 0 || applied.Index == 0 || applied.Index+1 < l.firstIndex() {
		return fmt.Errorf("%w: range %d has applied %d, but its log starts at %d",
			storeenv.ErrCorrupt, l.rangeID, applied.Index, l.firstIndex())
	}
	if l.hasEntry(applied.Index, applied.Term) {
		l.recallApplied()
	}
	l.align()
	return nil
}

// beginInstall takes the position of a whole new state. The entries stay until that is durable.
func (l *Log) beginInstall(at rangestate.Position, term uint64) {
	l.raiseTerm(term)
	l.applied = at
}

func (l *Log) finishInstall() {
	l.durable, l.changes = l.applied.Index, nil
	l.align()
}

// align makes the log go on from the applied state, which must be durable.
func (l *Log) align() {
	if !l.hasEntry(l.applied.Index, l.applied.Term) {
		l.host.LogBatch().Reset(l.entries, l.applied.Index, l.applied.Term)
	}
	l.meta.Commit = max(l.meta.Commit, l.applied.Index)
	l.committed.Store(l.meta.Commit)
	last := l.lastEntry()
	l.setEnd(last.Term, last.Index)
	l.raiseTerm(l.applied.Term)
	l.saveMeta()
}

func (l *Log) raiseTerm(term uint64) {
	if term > l.meta.Term {
		l.meta.Term, l.meta.Vote = term, 0
	}
}

// begin opens the log for a run of Raft. All of it must be synced.
func (l *Log) begin() {
	l.open, l.runs, l.cuts = true, l.runs+1, l.cuts+1
	l.stable, l.takenBytes, l.kept = l.lastIndex(), 0, 0
	l.promised.Store(l.meta.Term)
	l.committed.Store(l.meta.Commit)
}

// end cancels whatever waits for a sync.
func (l *Log) end() { l.open = false }

// retire is for a destroyed replica, which confirms no leader's reads from now on.
func (l *Log) retire() {
	l.freeMark()
	l.promised.Store(noPromise)
}

// Drop deletes a destroyed group's log. The replica's tombstone must be durable (R18).
func (l *Log) Drop() { l.host.LogBatch().Drop(l.entries) }
