package raftgroup

import "github.com/seamkv/seam/internal/base/prefetch"

// Prefetch fetches what is so many pointers away from the group, and is used for every entry.
func (g *Group) Prefetch(depth int) {
	if g.run == nil {
		return
	}
	switch depth {
	case 1:
		prefetch.Value(g.run)
		prefetch.Value(g.log)
		prefetch.Value(g.members)
	case 2:
		prefetch.Value(g.leader)
		g.log.PrefetchEnds()
	case 3:
		if g.log.PrefetchEntry(); g.leader != nil {
			for _, f := range g.leader.followers {
				prefetch.Value(f)
			}
		}
	case 4:
		if g.leader != nil {
			for _, f := range g.leader.followers {
				prefetch.Next(f.inFlight)
			}
		}
	}
}

const AckDepth, NoticeDepth = 5, 3

func (g *Group) PrefetchForAck(depth int) {
	if depth == 0 {
		prefetch.Value(g)
	} else {
		g.Prefetch(depth)
	}
}

func (g *Group) PrefetchForNotice(depth int) { g.PrefetchForAck(depth) }

// PrefetchShared fetches what other goroutines read of the group. It may be called from anywhere.
func (g *Group) PrefetchShared() { prefetch.Value(&g.shared) }
