package raftgroup

import "github.com/seamkv/seam/internal/kv/rangestate"

// A commit index reaches the log up to a second late. A replica that restarts with no majority must still
// read all that it had applied, so it leaves a hash of that position in memory which outlives the process.
// A reboot loses it, but a replica then answers nothing until its range has a majority again (R19).
//
// The hash covers the incarnation, so no mark speaks for another copy of the disk.

func (l *Log) markOf(at rangestate.Position) (hash uint64) {
	for _, word := range [...]uint64{l.env.Incarnation, l.rangeID, l.meta.Replica, at.Term, at.Index} {
		hash ^= word // and the finalizer of SplitMix64
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}

// markApplied comes before any answer that relies on the applied entry.
func (l *Log) markApplied() {
	if l.mark == nil && l.env.Marks != nil {
		l.mark = l.env.Marks.NewMark()
	}
	if l.mark != nil {
		l.mark.Store(l.markOf(l.applied))
	}
}

// recallApplied raises a loaded group's commit index to what the last run had applied.
func (l *Log) recallApplied() {
	for index := l.lastIndex(); l.env.Marks != nil && index > max(l.meta.Commit, l.applied.Index); index-- {
		term, _ := l.term(index)
		if l.mark = l.env.Marks.FindMark(l.markOf(rangestate.Position{Index: index, Term: term})); l.mark != nil {
			l.meta.Commit = index
		}
	}
}

func (l *Log) freeMark() {
	if l.mark != nil {
		l.env.Marks.FreeMark(l.mark)
		l.mark = nil
	}
}
