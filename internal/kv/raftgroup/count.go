package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/quorum"
)

// enough reports whether words (votes or acknowledgements) that cover an index are a quorum (R19).
func (g *Group) enough(words []quorum.Word, index uint64) bool {
	var gone quorum.Set
	if slices.ContainsFunc(words, func(w quorum.Word) bool { return !g.members.Full(w.Replica, w.Incarnation) }) {
		gone, words = g.goneMembers(), g.credible(words) // neither makes a difference to words that count in full
	}
	verdict := g.members.Count(words, index, gone)
	return verdict == quorum.Enough || verdict == quorum.IfSurveyed && g.surveyed(words)
}

// credible leaves out the words for which even a wide quorum cannot make up: a rival's, and
// those of disks that are known to have forgotten, if there is more than one.
func (g *Group) credible(words []quorum.Word) []quorum.Word {
	c := g.members
	if g.env.Descent == nil || c.Voters().Len() == 1 {
		return words
	}
	var forgetful, excluded quorum.Set
	for _, w := range words {
		if !g.isVoter(w.Replica) || w.Incarnation == 0 || c.Full(w.Replica, w.Incarnation) {
			continue
		}
		switch at := quorum.At(c.Position(w.Replica)); g.descent(w) {
		case quorum.Forgetful:
			forgetful |= at &^ g.goneMembers() // an operator has given up what that one had
		case quorum.Rival:
			excluded |= at
		}
	}
	if forgetful.Len() > 1 {
		excluded |= forgetful
	}
	if excluded == 0 {
		return words
	}
	return slices.DeleteFunc(slices.Clone(words), func(w quorum.Word) bool { return !g.isVoter(w.Replica) || excluded.Has(c.Position(w.Replica)) })
}

// descent is the worst that is known of a word, by any record of its replica that is applied or logged.
func (g *Group) descent(w quorum.Word) (worst quorum.Descent) {
	judge := func(recorded uint64) {
		if recorded != 0 {
			worst = max(worst, g.env.Descent(g.memberStore(w.Replica), w.Incarnation, recorded))
		}
	}
	judge(g.state.IncarnationOf(w.Replica))
	for _, c := range g.changes {
		judge(c.Record.Of(w.Replica))
	}
	return worst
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
	c, answering := g.members, g.reachable()
	senders := func(words []quorum.Word) quorum.Set {
		return c.Where(func(m quorum.Member) bool {
			return slices.ContainsFunc(words, func(w quorum.Word) bool { return w.Replica == m.Replica })
		})
	}
	words := g.credible(answering)
	var awaited []uint64
	verdict := c.Count(words, 0, g.goneMembers())
	switch {
	case verdict == quorum.Short && c.Majority(senders(answering)):
		awaited = slices.DeleteFunc(c.Stores(c.Voters()&^senders(words)), func(store uint64) bool { return store == g.env.Store })
	case verdict == quorum.IfSurveyed && !g.surveyed(words):
		verdict, awaited = quorum.Short, g.unsurveyed()
		if g.doubtful() && g.votes() {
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
