package raftgroup

import (
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Elector decides the replica's term, and who leads in it. It watches the leader, campaigns when there is none, and votes.
// Only it changes the term and the vote while Raft runs, and it tells the group of each new role before any message can show it.
type Elector struct {
	*wiring
	// lead is the leader's replica ID, or 0.
	lead uint64
	election
	ballots ballots
	// unsyncedSteps counts the steps of elections that wait for the log.
	unsyncedSteps int
	// rush lengthens its waits, from a start among very many replicas until it has had a leader and been recorded.
	rush time.Duration
	// atLeisure is set while it waits out its store's Leisure.
	atLeisure atomic.Bool

	log    *Log
	config *Config
	tally  *Tally
	// A leader answers a challenge with a heartbeat, and stands down if it is stuck.
	replicator *Replicator
	group      roleTaker
}

// A roleTaker is all that an Elector asks of its group.
type roleTaker interface{ roleChanged() }

func (e *Elector) init(w *wiring, log *Log, config *Config, tally *Tally, replicator *Replicator, group roleTaker) {
	e.wiring, e.log, e.config, e.tally, e.replicator, e.group = w, log, config, tally, replicator, group
}

// begin starts a run of Raft. A campaign follows after the delay, if no leader has spoken.
func (e *Elector) begin(campaignDelay time.Duration) {
	e.campaignAt, e.first = e.clock.Now()+campaignDelay, campaignDelay == 0 && e.config.state.GetParent() != 0
}

func (e *Elector) end() {
	e.endWaitForTurn()
	e.lead, e.election, e.ballots, e.unsyncedSteps = 0, election{}, ballots{}, 0
}

func (e *Elector) leads() bool { return e.lead != 0 && e.lead == e.id }

// enterTermOf moves on to a message's term, if it is later. It reports false if it is earlier.
func (e *Elector) enterTermOf(m *wire.Message) bool {
	if m.Term > e.log.meta.Term {
		e.follow(m.Term, 0)
	}
	return m.Term == e.log.meta.Term
}

// follow makes the replica a follower in a term, which is no earlier than its own. lead is
// the leader's replica ID, or 0.
func (e *Elector) follow(term, lead uint64) {
	if term > e.log.meta.Term {
		e.log.promise(term, 0)
	}
	e.takeRole(lead)
}

// takeRole follows a change of term or leader, and ends any campaign.
func (e *Elector) takeRole(lead uint64) {
	if e.lead != 0 && e.config.recorded() {
		e.rush = 0
	}
	e.lead, e.ballots = lead, ballots{}
	if e.putOff() {
		e.endWaitForTurn()
		e.campaignAt = 0
	}
	if lead == 0 {
		e.campaignAt = max(e.campaignAt, e.clock.Now()+e.campaignBackoff())
	} else {
		e.election = election{heardAt: e.clock.Now()}
		e.tally.endWait()
	}
	e.group.roleChanged()
}

// stepDown has a leader become a follower, and campaign for a new term. It skips the backoff that
// losing a leader brings, since the others will wait for this one until they hear from it.
func (e *Elector) stepDown() {
	e.takeRole(0)
	e.campaignAt = e.clock.Now()
}

// StepDownIfStuck is for a leader that has committed nothing in its term. It may lack just
// the news of a change, or of the record that would give it a quorum, and cannot be told.
func (e *Elector) StepDownIfStuck() {
	e.learnFromDirectory()
	if e.leads() && !e.replicator.quorum && e.clock.Now() >= e.replicator.since+commitOverdue {
		e.stepDown()
	}
}

// GivingWay reports whether another replica may soon lead, or does: this one does not, or has no quorum,
// or its disk has stalled and those with better ones can do without it.
func (e *Elector) GivingWay() bool {
	return !e.leads() || !e.replicator.quorum || !e.tally.healthy() && e.tally.outdone(e.env.Store)
}

// CutOff reports whether the replica is out of touch with a majority, which may
// well have a leader of its own.
func (e *Elector) CutOff() bool {
	if e.leads() {
		return !e.replicator.quorum
	}
	return e.log.open && e.config.state.Initialized() && e.lead == 0 && !e.config.members.Majority(e.tally.membersAtLeast(peers.Sick))
}
