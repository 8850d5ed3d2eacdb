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
func (e *Elector) seekVotes() {
	e.log.promise(e.log.meta.Term+1, e.id)
	e.takeRole(0)
	e.solicit(wire.Message_VOTE, wire.Message_VOTE_RESPONSE, e.log.meta.Term)
	e.holdCampaign()
}

// seekPreVotes asks who would vote for the replica in the next term.
func (e *Elector) seekPreVotes() {
	e.solicit(wire.Message_PRE_VOTE, wire.Message_PRE_VOTE_RESPONSE, e.log.meta.Term+1)
}

func (e *Elector) solicit(request, response wire.Message_Kind, term uint64) {
	if b := e.ballots.grantedBy(response); b.term != term { // or it only asks again
		*b = ballot{term: term}
	}
	last := e.log.lastEntry()
	e.log.afterSync(func() { // its own vote counts like any other
		e.takeGrant(response, term, quorum.Word{Replica: e.id, Incarnation: e.env.Incarnation})
	})
	for i, member := range e.config.members.Members {
		if member.Replica != e.id && e.config.members.Voters().Has(i) {
			m := &wire.Message{Kind: request, To: member.Replica, Term: term, Index: last.Index, LogTerm: last.Term, Reach: e.tally.askReach()}
			e.config.introduce(m)
			e.log.tellCommitted(m)
			e.config.send(m)
		}
	}
}

// answerVote grants one vote in a term, and not even that one twice: the candidate
// may be a restored disk that has led in this term, and would fill it with other entries.
// The vote names the incarnation whose log it was given for, and carries the store's floor (R70).
func (e *Elector) answerVote(from Sender, m *wire.Message) {
	if e.log.meta.Vote == m.From {
		return
	}
	granted := e.log.meta.Vote == 0 && e.lead == 0 && e.upToDate(m)
	if granted {
		e.log.promise(m.Term, m.From)
	}
	answer := &wire.Message{Kind: wire.Message_VOTE_RESPONSE, To: m.From, Term: m.Term, Reject: !granted, ToIncarnation: from.Incarnation, Reach: e.tally.tellReach(m.Reach)}
	answer.Timestamp = e.env.Floor.Get()
	e.respond(from, answer)
}

// answerPreVote says whether the replica would grant the vote. It promises nothing.
func (e *Elector) answerPreVote(from Sender, m *wire.Message) {
	free := m.Term > e.log.meta.Term || m.Term == e.log.meta.Term && (e.log.meta.Vote == m.From || e.log.meta.Vote == 0 && e.lead == 0)
	answer := &wire.Message{Kind: wire.Message_PRE_VOTE_RESPONSE, To: m.From, Term: m.Term, Reach: e.tally.tellReach(m.Reach)}
	if !free || !e.upToDate(m) {
		answer.Term, answer.Reject = e.log.meta.Term, true
	}
	e.respond(from, answer)
}

// upToDate reports whether a candidate's log has all that this one may have helped to commit.
// A restored disk has forgotten some of that, but a newer descriptor can show it (R19).
func (e *Elector) upToDate(request *wire.Message) bool {
	last, committed := &wire.Position{Index: request.Index, Term: request.LogTerm}, e.config.newerChange()
	return !last.Before(e.log.lastEntry()) && (committed == nil || !last.Before(committed))
}

func (e *Elector) respond(to Sender, answer *wire.Message) {
	if e.log.tellCommitted(answer); !answer.Reject {
		e.holdCampaign()
	}
	e.answer(to, answer)
}

func (e *Elector) stepVoteResponse(from Sender, m *wire.Message) {
	if !m.Reject && (m.Kind == wire.Message_PRE_VOTE_RESPONSE || m.ToIncarnation == e.env.Incarnation) {
		if b := e.ballots.grantedBy(m.Kind); b.term == m.Term && m.Commit > 0 { // an empty replica has committed nothing
			b.seconded = true
		}
		e.env.RaiseFloor(m.Timestamp)
		e.takeGrant(m.Kind, m.Term, quorum.Word{Replica: m.From, Incarnation: from.Incarnation}, m.Reach...)
	}
}

func (e *Elector) takeGrant(kind wire.Message_Kind, term uint64, word quorum.Word, reach ...*wire.Reach) {
	if b := e.ballots.grantedBy(kind); b.term == term {
		b.words = append(slices.DeleteFunc(b.words, func(w quorum.Word) bool { return w.Replica == word.Replica }), word)
		for _, r := range reach {
			if !slices.ContainsFunc(b.reach, func(had *wire.Reach) bool { return had.Incarnation == r.Incarnation && had.Syncs >= r.Syncs }) {
				b.reach = append(b.reach, r)
			}
		}
		e.countBallot()
	}
}

func (e *Elector) countBallot() {
	switch {
	case e.tally.carried(e.ballots.votes):
		e.takeRole(e.id)
	case e.tally.carried(e.ballots.preVotes):
		e.seekVotes()
	}
}
