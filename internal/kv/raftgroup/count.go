package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/quorum"
)

// enough reports whether words (votes or acknowledgements) that cover an index are a quorum (R19).
func (g *Group) enough(words []quorum.Word, index uint64) bool {
	var gone quorum.Set
	if slices.ContainsFunc(words, func(w quorum.Word) bool { return !g.members.Full(w.Replica, w.Incarnation) }) {
		gone = g.goneMembers() // it makes no difference to words that count in full
	}
	verdict := g.members.Count(words, index, gone)
	return verdict == quorum.Enough || verdict == quorum.IfSurveyed && g.surveyed(words)
}

func (g *Group) goneMembers() quorum.Set {
	return g.members.Where(func(m quorum.Member) bool { return g.env.Gone(m.Store) })
}

// recount is called after anything that may have made a quorum of the words in hand.
func (g *Group) recount() {
	if g.leader == nil {
		g.countBallot()
	} else {
		g.countAcks()
	}
}

// reachable returns a word for each member whose store answers.
func (g *Group) reachable() (words []quorum.Word) {
	for _, m := range g.members.Members {
		words = append(words, quorum.Word{Replica: m.Replica, Incarnation: g.env.Peers.Incarnation(m.Store)})
	}
	return slices.DeleteFunc(words, func(w quorum.Word) bool { return w.Incarnation == 0 })
}

// quorumReachable reports whether the stores that answer could elect and commit. If
// they are a majority and could not, it notes whom the range is waiting for.
func (g *Group) quorumReachable() bool {
	c, words := g.members, g.reachable()
	heard := c.Where(func(m quorum.Member) bool {
		return slices.ContainsFunc(words, func(w quorum.Word) bool { return w.Replica == m.Replica })
	})
	var awaited []uint64
	verdict := c.Count(words, 0, g.goneMembers())
	switch {
	case verdict == quorum.Short && c.Majority(heard):
		awaited = c.Stores(c.Voters() &^ heard)
	case verdict == quorum.IfSurveyed && !g.surveyed(words):
		verdict, awaited = quorum.Short, g.unsurveyed()
		if g.doubtful() {
			awaited = append(awaited, g.env.Store)
		}
	}
	if !slices.Equal(awaited, g.WaitingFor()) {
		g.awaited.Store(new(awaited))
	}
	return verdict != quorum.Short
}

// WaitingFor lists the stores that must answer, or be declared gone, before the range
// can record a restart and go on. A sole voter lists its own if it doubts its disk. It may be called from anywhere.
func (g *Group) WaitingFor() []uint64 {
	if awaited := g.awaited.Load(); awaited != nil {
		return *awaited
	}
	return nil
}
