package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// ballots are the campaigns under way. Votes that a slow disk has kept waiting still count
// while the replica is already asking for pre-votes in the next term.
type ballots struct{ preVotes, votes ballot }

// ballot is the votes or the pre-votes that have been granted for a term, which is 0 if none are sought.
type ballot struct {
	term  uint64
	words []quorum.Word
	// reach is what the voters have told of each other's disks.
	reach []*wire.Reach
	// seconded is set once a voter that has the range's data has granted one, other than the candidate.
	seconded bool
}

// grantedBy returns the ballot that a kind of answer is for.
func (b *ballots) grantedBy(response wire.Message_Kind) *ballot {
	if response == wire.Message_PRE_VOTE_RESPONSE {
		return &b.preVotes
	}
	return &b.votes
}

// seekVotes asks for votes in a new term. The requests wait for the log, so no restart
// forgets the term, or the entries, that a vote may be given for (R34).
func (g *Group) seekVotes() {
	g.log.promise(g.log.meta.Term+1, g.id)
	g.takeRole(0)
	g.solicit(wire.Message_VOTE, wire.Message_VOTE_RESPONSE, g.log.meta.Term)
	g.holdCampaign()
}

// seekPreVotes asks who would vote for the replica in the next term.
func (g *Group) seekPreVotes() {
	g.solicit(wire.Message_PRE_VOTE, wire.Message_PRE_VOTE_RESPONSE, g.log.meta.Term+1)
}

func (g *Group) solicit(request, response wire.Message_Kind, term uint64) {
	if b := g.ballots.grantedBy(response); b.term != term { // or it only asks again
		*b = ballot{term: term}
	}
	last := g.log.lastEntry()
	g.log.afterSync(func() { // its own vote counts like any other
		g.takeGrant(response, term, quorum.Word{Replica: g.id, Incarnation: g.env.Incarnation})
	})
	for i, member := range g.config.members.Members {
		if member.Replica != g.id && g.config.members.Voters().Has(i) {
			m := &wire.Message{Kind: request, To: member.Replica, Term: term, Index: last.Index, LogTerm: last.Term, Reach: g.tally.askReach()}
			g.config.introduce(m)
			g.log.tellCommitted(m)
			g.config.send(m)
		}
	}
}

// answerVote grants one vote in a term, and not even that one twice: the candidate
// may be a restored disk that has led in this term, and would fill it with other entries.
// The vote names the incarnation whose log it was given for.
func (g *Group) answerVote(from Sender, m *wire.Message) {
	if g.log.meta.Vote == m.From {
		return
	}
	granted := g.log.meta.Vote == 0 && g.lead == 0 && g.upToDate(m)
	if granted {
		g.log.promise(m.Term, m.From)
	}
	g.respond(from, &wire.Message{Kind: wire.Message_VOTE_RESPONSE, To: m.From, Term: m.Term, Reject: !granted, ToIncarnation: from.Incarnation, Reach: g.tally.tellReach(m.Reach)})
}

// answerPreVote says whether the replica would grant the vote. It promises nothing.
func (g *Group) answerPreVote(from Sender, m *wire.Message) {
	free := m.Term > g.log.meta.Term || m.Term == g.log.meta.Term && (g.log.meta.Vote == m.From || g.log.meta.Vote == 0 && g.lead == 0)
	answer := &wire.Message{Kind: wire.Message_PRE_VOTE_RESPONSE, To: m.From, Term: m.Term, Reach: g.tally.tellReach(m.Reach)}
	if !free || !g.upToDate(m) {
		answer.Term, answer.Reject = g.log.meta.Term, true
	}
	g.respond(from, answer)
}

// upToDate reports whether a candidate's log has all that this one may have helped to commit.
// A restored disk has forgotten some of that, but a newer descriptor can show it (R19).
func (g *Group) upToDate(request *wire.Message) bool {
	last, committed := &wire.Position{Index: request.Index, Term: request.LogTerm}, g.config.newerChange()
	return !last.Before(g.log.lastEntry()) && (committed == nil || !last.Before(committed))
}

func (g *Group) respond(to Sender, answer *wire.Message) {
	if g.log.tellCommitted(answer); !answer.Reject {
		g.holdCampaign()
	}
	g.answer(to, answer)
}

func (g *Group) stepVoteResponse(from Sender, m *wire.Message) {
	if !m.Reject && (m.Kind == wire.Message_PRE_VOTE_RESPONSE || m.ToIncarnation == g.env.Incarnation) {
		if b := g.ballots.grantedBy(m.Kind); b.term == m.Term && m.Commit > 0 { // an empty replica has committed nothing
			b.seconded = true
		}
		g.takeGrant(m.Kind, m.Term, quorum.Word{Replica: m.From, Incarnation: from.Incarnation}, m.Reach...)
	}
}

func (g *Group) takeGrant(kind wire.Message_Kind, term uint64, word quorum.Word, reach ...*wire.Reach) {
	if b := g.ballots.grantedBy(kind); b.term == term {
		b.words = append(slices.DeleteFunc(b.words, func(w quorum.Word) bool { return w.Replica == word.Replica }), word)
		for _, r := range reach {
			if !slices.ContainsFunc(b.reach, func(had *wire.Reach) bool { return had.Incarnation == r.Incarnation && had.Syncs >= r.Syncs }) {
				b.reach = append(b.reach, r)
			}
		}
		g.countBallot()
	}
}

func (g *Group) countBallot() {
	switch {
	case g.tally.carried(g.ballots.votes):
		g.takeRole(g.id)
	case g.tally.carried(g.ballots.preVotes):
		g.seekVotes()
	}
}
