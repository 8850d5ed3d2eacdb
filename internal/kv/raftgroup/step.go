package raftgroup

import "github.com/seamkv/seam/internal/kv/wire"

// maxEarly bounds the messages kept while Raft is not running. They spare the
// right half of a split from waiting for its first election to be retried.
const maxEarly = 8

// received is a message that is kept for later.
type received struct {
	*wire.Message
	from Sender
}

// Sender is the process that a message came from.
type Sender struct{ Store, Incarnation, Boot uint64 }

// Step takes a message from another of the range's replicas.
func (g *Group) Step(from Sender, m *wire.Message) {
	switch {
	case !g.Running():
		if len(g.early) < maxEarly {
			g.early = append(g.early, received{m.CloneVT(), from}) // one from a frame does not last
		}
	case !g.config.recognize(from.Store, m.From):
	case m.Kind != wire.Message_POKE && m.Kind != wire.Message_ADVANCE:
		g.stepRaft(from, m)
	case !g.Leads():
		if g.elector.hearCommitted(m); m.From == g.elector.lead && m.Kind == wire.Message_POKE {
			g.elector.forgetLeader() // it no longer thinks that it leads
		}
	case m.Kind == wire.Message_POKE:
		g.replicator.takePoke(m)
	default:
		g.owner.AdvanceTo(m.Timestamp)
	}
}

// stepRaft takes a message that has a term.
func (g *Group) stepRaft(from Sender, m *wire.Message) {
	if m.Term == 0 {
		return
	}
	switch m.Kind {
	case wire.Message_APPEND, wire.Message_HEARTBEAT:
		if m.Term >= g.log.meta.Term {
			g.stepFromLeader(from, m)
		} else { // the answer deposes the sender
			g.answer(from, &wire.Message{Kind: wire.Message_APPEND_RESPONSE, To: m.From, Term: g.log.meta.Term})
		}
	case wire.Message_NOTICE:
		g.takeNotice(from, m)
	case wire.Message_APPEND_RESPONSE, wire.Message_HEARTBEAT_RESPONSE:
		if g.elector.enterTermOf(m) && g.Leads() {
			g.replicator.stepFromFollower(from, m)
			g.replicator.watchFollowers()
		}
	case wire.Message_PRE_VOTE:
		g.elector.hearCommitted(m)
		g.elector.stepPreVoteRequest(from, m)
	case wire.Message_VOTE:
		if g.elector.hearCommitted(m); g.elector.enterTermOf(m) {
			g.elector.answerVote(from, m)
		}
	case wire.Message_PRE_VOTE_RESPONSE, wire.Message_VOTE_RESPONSE:
		g.elector.hearCommitted(m)
		if preVoted := m.Kind == wire.Message_PRE_VOTE_RESPONSE && !m.Reject; preVoted || g.elector.enterTermOf(m) {
			g.elector.stepVoteResponse(from, m)
		}
	case wire.Message_TIMEOUT_NOW:
		if g.elector.enterTermOf(m) {
			if g.elector.askToTakeOver(); g.CanApply() {
				g.owner.Schedule() // it may have put that off
			}
			g.elector.takeOver()
		}
	}
}

// TakeSurveyAnswer takes a store's answer to the Tally's question.
func (g *Group) TakeSurveyAnswer(store uint64, answer *wire.Survey) {
	if g.tally.takeSurveyAnswer(store, answer) {
		g.surveyPassed()
	}
}

// surveyPassed goes on with whatever had too few words without it.
func (g *Group) surveyPassed() {
	if g.Leads() {
		g.replicator.countQuorum()
	} else {
		g.clock.WakeAt(g.elector.campaignAfresh())
	}
	g.recount()
}

// recount is called after anything that may have made a quorum of the words in hand.
func (g *Group) recount() {
	if !g.Leads() {
		g.elector.countBallot()
	} else {
		g.replicator.countAcks()
	}
}
