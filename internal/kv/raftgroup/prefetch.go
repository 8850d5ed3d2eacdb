package raftgroup

import "github.com/seamkv/seam/internal/base/prefetch"

// PrefetchDepth is how many calls of Prefetch, with depths from 0 up, fetch all that an entry uses. An acknowledgement needs ackDepth of them.
const PrefetchDepth, ackDepth = 3, 2

// Prefetch fetches what is so many pointers away from the group, and is used for every entry.
func (g *Group) Prefetch(depth int) {
	switch {
	case g == nil: // or the compiler would find that out by a load, and wait for it
	case depth == 0:
		prefetch.Value(&g.steady)
		prefetch.Between(&g.elector.wiring, &g.elector.askedToLead)
	case !g.Running():
	case depth == 1:
		prefetch.Value(g.log.entries)
		prefetch.Value(g.config.members)
		prefetch.Value(g.clock) // and what lies beside it, for Schedule
		if g.Leads() {
			prefetch.Value(&g.replicator.wiring)
			prefetch.Value(&g.replicator.leader)
		}
	case depth == 2:
		if g.log.entries.PrefetchEnds(); g.Leads() && len(g.replicator.followers) > len(g.replicator.room) {
			for _, f := range g.replicator.followers {
				prefetch.Value(f)
			}
		}
	}
}

// PrefetchShared fetches what other goroutines read of the group. It may be called from anywhere.
func (g *Group) PrefetchShared() {
	if g != nil { // as in Prefetch
		prefetch.Value(&g.id)
		prefetch.Value(&g.log.shared)
	}
}

// CommitDepth is how many calls of PrefetchCommit, with depths from 0 up, fetch what SaveCommit uses.
const CommitDepth = 2

// PrefetchCommit fetches what is so many pointers away from the log.
func (l *Log) PrefetchCommit(depth int) {
	if depth == 0 {
		prefetch.Value(l)
	} else if l.open {
		prefetch.Value(l.entries)
	}
}

// PrefetchMark fetches what markApplied writes.
func (l *Log) PrefetchMark() { prefetch.Value(l.mark) }

// PrefetchWait fetches what Wait reads. It may be called from anywhere.
func (t *Tally) PrefetchWait() { prefetch.Value(&t.awaited) }

// PrefetchEnd fetches what End reads. It may be called from anywhere.
func (l *Log) PrefetchEnd() { prefetch.Value(&l.endIndex) }
