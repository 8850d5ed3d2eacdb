package raftgroup

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The Raft library counts plain majorities. It is made to keep R19 by being shown
// only those words (votes and acknowledgements) that cannot lead it past what package quorum allows.

// ballot is the votes, or the pre-votes, that a campaign has been granted.
type ballot struct {
	kind  raftpb.MessageType
	term  uint64
	words []quorum.Word
}

// enough reports whether words that cover an index are a quorum.
func (g *Group) enough(words []quorum.Word, index uint64) bool {
	verdict := g.members.Count(words, index, g.goneMembers())
	return verdict == quorum.Enough || verdict == quorum.IfSurveyed && g.surveyed(words)
}

func (g *Group) goneMembers() quorum.Set {
	return g.members.Where(func(m quorum.Member) bool { return g.env.Gone(m.Store) })
}

// takeGrant holds a vote back until there are enough.
func (g *Group) takeGrant(kind raftpb.MessageType, term uint64, word quorum.Word) {
	b, sought := &g.ballot, g.meta.Term
	if kind == raftpb.MsgPreVoteResp {
		sought++
	}
	if term != sought {
		return
	}
	if b.kind != kind || b.term != term {
		*b = ballot{kind: kind, term: term}
	}
	b.words = append(slices.DeleteFunc(b.words, func(w quorum.Word) bool { return w.Replica == word.Replica }), word)
	g.countBallot()
}

func (g *Group) countBallot() {
	b := g.ballot
	if len(b.words) == 0 || !g.enough(b.words, 0) {
		return
	}
	g.ballot = ballot{}
	for _, w := range b.words {
		g.stepWire(&wire.Message{Type: uint32(b.kind), From: w.Replica, To: g.id, Term: b.term})
	}
	g.Advance() // a winner must know it before its followers answer
}

// acknowledger is a member's log, as its leader knows it. The leader is one too.
type acknowledger struct {
	replica uint64
	// match is the most that this incarnation has acknowledged in the term.
	incarnation, match uint64
	// counted is the most that Raft has been told, of any incarnation.
	counted uint64
}

// takeAck steps an acknowledgement, whose index is in a.match already. One that does
// not count in full is passed on only as far as it could commit nothing wrongly.
func (g *Group) takeAck(a *acknowledger, index uint64) {
	l := g.leader
	if !g.members.Full(a.replica, a.incarnation) {
		l.withholding = true
		index = min(index, max(a.counted, g.harmlessIndex()))
	}
	g.showAck(a, index)
	if l.withholding {
		g.releaseAcks()
	}
}

func (g *Group) showAck(a *acknowledger, index uint64) {
	a.counted = max(a.counted, index)
	ack := &g.host.RaftScratch().ack
	*ack = wire.Message{Type: uint32(raftpb.MsgAppResp), From: a.replica, To: g.id, Term: g.leader.term, Index: index}
	g.stepWire(ack)
}

// releaseAcks passes on whatever has come to count.
func (g *Group) releaseAcks() {
	l, harmless := g.leader, g.harmlessIndex()
	l.withholding = false
	for a := range l.acknowledgers {
		index := a.match
		if !g.members.Full(a.replica, a.incarnation) {
			index = min(index, harmless)
		}
		if index > a.counted {
			g.showAck(a, index)
		}
		l.withholding = l.withholding || a.match > a.counted
	}
}

// harmlessIndex is the highest that the words so far commit, or else the last of
// earlier terms, which Raft never commits by counting.
func (g *Group) harmlessIndex() uint64 {
	l := g.leader
	words := make([]quorum.Word, 0, 4)
	for a := range l.acknowledgers {
		words = append(words, quorum.Word{Replica: a.replica, Incarnation: a.incarnation, Index: a.match})
	}
	harmless := max(l.firstIndex-1, g.meta.Commit)
	for _, w := range words {
		if w.Index > harmless && g.enough(words, w.Index) {
			harmless = w.Index
		}
	}
	return harmless
}

func (l *leader) acknowledgers(yield func(*acknowledger) bool) {
	for more, i := yield(&l.self), 0; more && i < len(l.followers); i++ {
		more = yield(&l.followers[i].acknowledger)
	}
}

// recount is called after anything that may have made a quorum of the words in hand.
func (g *Group) recount() {
	switch {
	case g.leader == nil:
		g.countBallot()
	case g.leader.withholding:
		g.releaseAcks()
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
	}
	if !slices.Equal(awaited, g.WaitingFor()) {
		g.awaited.Store(new(awaited))
	}
	return verdict != quorum.Short
}

// WaitingFor lists the stores that must answer, or be declared gone, before the range
// can record a restart and go on. It may be called from anywhere.
func (g *Group) WaitingFor() []uint64 {
	if awaited := g.awaited.Load(); awaited != nil {
		return *awaited
	}
	return nil
}
