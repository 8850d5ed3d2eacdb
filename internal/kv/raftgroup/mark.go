package raftgroup

import "github.com/seamkv/seam/internal/kv/rangestate"

// A commit index reaches the log up to a second late. A replica that restarts with no majority must still
// read all that it had applied, so it leaves a hash of that position in memory which outlives the process.
// A reboot loses it, but a replica then answers nothing until its range has a majority again (R19).
//
// The hash covers the incarnation, so no mark speaks for another copy of the disk.

func (g *Group) markOf(at rangestate.Position) (hash uint64) {
	for _, word := range [...]uint64{g.env.Incarnation, g.rangeID, g.id, at.Term, at.Index} {
		hash ^= word // and the finalizer of SplitMix64
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}

// markApplied comes before any answer that relies on the applied entry.
func (g *Group) markApplied() {
	if g.mark == nil && g.env.Marks != nil {
		g.mark = g.env.Marks.NewMark()
	}
	if g.mark != nil {
		g.mark.Store(g.markOf(g.applied))
	}
}

// recallApplied raises a loaded group's commit index to what the last run had applied.
func (g *Group) recallApplied() {
	for index := g.log.LastIndex(); g.env.Marks != nil && index > max(g.meta.Commit, g.applied.Index); index-- {
		term, _ := g.log.Term(index)
		if g.mark = g.env.Marks.FindMark(g.markOf(rangestate.Position{Index: index, Term: term})); g.mark != nil {
			g.meta.Commit = index
		}
	}
}

func (g *Group) freeMark() {
	if g.mark != nil {
		g.env.Marks.FreeMark(g.mark)
		g.mark = nil
	}
}
