package raftgroup

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A follower trusts its leader for as long as the leader's store is healthy, and
// is quiescent. It checks on the leader itself only when it has a reason to: somebody
// asked it the way, a commit is overdue, or it has heard nothing for a long time.
const (
	commitOverdue     = 500 * time.Millisecond
	idleProbeInterval = 10 * time.Second
	idleProbeQuiets   = 4
	// Idle probes fall on a grid, so that they share their batches.
	idleProbeGrid = time.Second
	probeRetry    = 250 * time.Millisecond
	probeTimeout  = time.Second

	// CampaignRetry is the least time between campaigns.
	CampaignRetry = 200 * time.Millisecond
	// campaignStagger separates the voters' first campaigns, to avoid split votes.
	campaignStagger = 60 * time.Millisecond
	maxBackoffShift = 4
	// timeWithin is how long awaitsTime waits.
	timeWithin = 3 * time.Second
)

type election struct {
	// heardAt is the time of the leader's last message.
	heardAt time.Duration
	// probedAt is when an unanswered check on the leader began, or 0.
	probedAt, pokedAt time.Duration
	// asked is set while that check is for somebody else's sake.
	asked bool
	// leaderEnded is set if the leader's store has restarted.
	leaderEnded bool
	// turnsTake is the time over which the store's ranges spread their failovers, while this one waits for its turn, and otherwise 0.
	turnsTake time.Duration
	// deferred is a pre-vote that came while the leader was still trusted.
	deferred *received
	// askedToLead is the term whose leader has asked this replica to take over, until takeOver acts on it.
	askedToLead uint64

	campaignAt time.Duration
	campaigns  int
	// first is set for the one replica of a split's right half that campaigns at once.
	first bool
	// wanted is set once a caller has asked for a leader.
	wanted bool
	// unsureSince is when awaitsTime first put one off.
	unsureSince time.Duration
	// yieldedIn is the last term that it left to a rival. It does so once, since that one may be unable to win.
	yieldedIn uint64
	patience
}

func (e *Elector) tick() {
	switch {
	case e.lead == 0:
	case e.trustsLeader():
		if e.putOff() { // its store is back
			e.heard()
		}
	case e.awaitsTurn():
		return
	default:
		e.env.Counters.Failovers.Add(1)
		e.forgetLeader()
	}
	if e.lead != 0 {
		e.watchLeader()
	} else if e.campaignDue() && (e.rush == 0 || e.wanted || e.hasTurn(e.rush)) {
		e.campaign()
	}
}

// heard follows each message from the leader.
func (e *Elector) heard() {
	if e.putOff() {
		e.endWaitForTurn()
	}
	e.heardAt, e.probedAt, e.asked, e.leaderEnded = e.clock.Now(), 0, false, false
}

// peerChanged takes a change in a store's health, and reports whether it calls for a tick.
func (e *Elector) peerChanged(c peers.Change, member bool) bool {
	switch {
	case e.lead == 0:
		if c.Health != peers.Silent && member {
			e.campaignAfresh()
		}
	case e.config.storeOf(e.lead) != c.Store:
		return false
	case c.Restarted:
		e.leaderEnded = true
		if !e.awaitsTurn() {
			e.forgetLeader()
		}
	}
	return true
}

func (e *Elector) trustsLeader() bool {
	store := e.config.storeOf(e.lead)
	unanswered := e.probedAt != 0 && e.clock.Due(e.probedAt+probeTimeout+e.rushUntilRecorded()+e.env.Peers.Slack(store))
	return store != 0 && !e.leaderEnded && !unanswered && e.env.Peers.Health(store) != peers.Silent && !e.tally.tooSickToLead(store)
}

// Wanted is for a follower that a caller has asked, which ends any wait for its turn. It reports whether it has a leader to send the caller to.
func (e *Elector) Wanted() bool {
	if e.lead == 0 && e.rush != 0 && !e.wanted {
		e.wanted, e.campaigns = true, 0
		e.campaignAt = min(e.campaignAt, e.clock.Now()+e.stagger())
		e.clock.WakeAt(e.campaignAt)
	}
	e.ProbeLeader()
	return e.lead != 0 && !e.leaderFailed()
}

func (e *Elector) watchLeader() {
	if e.tally.sickPeer(e.config.storeOf(e.lead)) {
		e.clock.WakeIn(probeRetry) // if its stall goes on, slower disks come to be better
	}
	probeAt := e.heardAt + commitOverdue + e.rushUntilRecorded()
	if e.log.lastIndex() <= e.log.meta.Commit && e.config.recorded() {
		probeAt = (e.heardAt + e.idleProbeAfter()).Truncate(idleProbeGrid)
	}
	if e.probedAt != 0 || e.clock.Due(probeAt) {
		if e.config.unrecorded() {
			e.tally.quorumReachable(&e.ballots)
		}
		e.owner.CollectIfObsolete()
		e.probe()
	}
}

// idleProbeAfter differs among many ranges, all of which hear from their leaders at once when a store returns.
func (e *Elector) idleProbeAfter() time.Duration {
	after := max(idleProbeInterval, idleProbeQuiets*e.owner.QuietFor())
	if e.env.HasManyReplicas() {
		const steps = 61 // a prime, since a store's range IDs have patterns
		after += after * time.Duration(e.rangeID%steps) / steps
	}
	return after
}

// ProbeLeader asks the leader for a heartbeat, and forgets it if none comes in time.
func (e *Elector) ProbeLeader() {
	if e.lead == 0 || e.leads() {
		return
	}
	if e.leaderFailed() { // the news of that may be waiting behind thousands of other ranges
		e.clock.WakeIn(0)
	}
	e.asked = true
	e.probe()
}

func (e *Elector) probe() {
	now := e.clock.Now()
	if e.probedAt == 0 {
		e.probedAt = now
	}
	if retry := probeRetry + e.rushUntilRecorded()/2; e.pokedAt == 0 || e.clock.Due(e.pokedAt+retry) {
		e.pokedAt = now
		e.config.send(&wire.Message{Kind: wire.Message_POKE, To: e.lead})
		e.clock.WakeIn(retry)
	}
}

func (e *Elector) rushUntilRecorded() time.Duration {
	if e.rush == 0 || e.config.recorded() {
		return 0
	}
	return e.rush
}

// probeAtOnce is ProbeLeader, however lately it has asked.
func (e *Elector) probeAtOnce() {
	e.pokedAt = 0
	e.ProbeLeader()
}

// AskToBePressed asks the leader to bring this replica up to date though its disk is unwell,
// because it is in the way of a snapshot that another range cannot do without.
func (e *Elector) AskToBePressed() {
	if e.lead != 0 && !e.leads() {
		e.config.send(&wire.Message{Kind: wire.Message_POKE, To: e.lead, Pressing: true})
	}
}

// AskToAdvance asks the leader to raise the closed timestamp.
func (e *Elector) AskToAdvance(to int64) {
	if e.putOff() {
		e.ProbeLeader()
	}
	e.config.send(&wire.Message{Kind: wire.Message_ADVANCE, To: e.lead, Timestamp: to})
}

func (e *Elector) forgetLeader() {
	deferred, unrivaled := e.deferred, e.putOff() && e.deferred == nil // the other voters wait for their turns
	e.takeRole(0)
	e.election = election{campaignAt: e.clock.Now() + e.stagger()}
	if unrivaled {
		e.campaignAt = e.clock.Now() + e.reluctance(e.tally.ReachableVoters())
	}
	e.clock.WakeAt(e.campaignAt)
	if deferred != nil {
		e.stepPreVoteRequest(deferred.from, deferred.Message)
	}
}

// stagger is this replica's wait before a first campaign. The order of voters
// differs from range to range, so a dead store's leaders scatter.
func (e *Elector) stagger() time.Duration {
	voters := e.tally.ReachableVoters()
	wait := time.Duration(e.clock.Rand().Int64N(int64(campaignStagger/3 + e.rushUnlessWanted())))
	if reluctance := e.reluctance(voters); reluctance > 0 {
		return wait + reluctance
	}
	if i := slices.Index(voters, e.env.Store); i >= 0 {
		wait += time.Duration((uint64(i)+e.rangeID)%uint64(len(voters))) * campaignStagger
	}
	return wait
}

// reluctance is how long a replica that would make a poor leader leaves the other voters to campaign.
func (e *Elector) reluctance(voters []uint64) time.Duration {
	self, _ := e.env.Cluster().Store(e.env.Store)
	quick := func(store uint64) bool { return e.env.Peers.Pace(store).Shed < 1 }
	switch {
	case self.Draining || self.Leaving || e.config.state.HasDiverged(e.id) || e.env.Space() != storeenv.Ample:
		return 2 * CampaignRetry
	case !quick(e.env.Store) && slices.ContainsFunc(voters, quick):
		return time.Duration(len(voters)) * campaignStagger
	}
	return 0
}

func (e *Elector) campaignBackoff() time.Duration {
	return e.clock.Jitter(CampaignRetry<<min(e.campaigns, maxBackoffShift) + e.rushUnlessWanted())
}

func (e *Elector) rushUnlessWanted() time.Duration {
	if e.wanted {
		return 0
	}
	return e.rush
}

// campaignAfresh forgets the campaigns that have failed, since the next may not, and returns when that is due.
func (e *Elector) campaignAfresh() time.Duration {
	e.campaigns, e.campaignAt = 0, e.clock.Now()+e.stagger()
	return e.campaignAt
}

// campaign starts with a pre-vote, which disturbs nobody if there is a leader,
// and draws a heartbeat from it. A replica that cannot win only asks for that.
func (e *Elector) campaign() {
	e.campaignAt = e.clock.Now() + e.campaignBackoff()
	e.campaigns++
	e.clock.WakeAt(e.campaignAt)
	e.owner.CollectIfObsolete()
	e.learnFromDirectory()
	switch {
	case !e.config.votes() || !e.tally.quorumReachable(&e.ballots):
		e.pokeMembers()
	case !e.config.mayCampaign() || e.awaitsTime():
	case e.first && e.log.meta.Term == rangestate.Origin.Term: // no leader has an earlier term than the next, so none is deposed
		e.seekVotes()
	default:
		e.seekPreVotes()
	}
}

// FindLeader asks the other members for a heartbeat, unless the replica has a leader.
func (e *Elector) FindLeader() {
	if e.log.open && e.lead == 0 {
		e.pokeMembers()
	}
}

func (e *Elector) pokeMembers() {
	for _, m := range e.config.desc().GetMembers() {
		if m.Replica != e.id {
			poke := &wire.Message{Kind: wire.Message_POKE, To: m.Replica}
			e.log.tellCommitted(poke)
			e.config.send(poke)
		}
	}
}

// stepPreVoteRequest answers only once the replica has no leader that it trusts.
func (e *Elector) stepPreVoteRequest(from Sender, m *wire.Message) {
	switch {
	case e.lead != 0 && m.Term > e.log.meta.Term+1:
		// The sender has seen a later term, and may be too new a member to be told of this one.
	case e.leads() && e.replicator.quorum && (e.tally.healthy() || !e.tally.outdoneBy(from.Store)):
		e.replicator.heartbeat(m.From)
		return
	case e.leads():
	case e.lead == m.From && m.Term > e.log.meta.Term:
		e.deferred = &received{m, from}
		e.forgetLeader() // it no longer thinks that it leads
		return
	case e.lead != 0 && e.tally.outdoesSick(e.config.storeOf(e.lead)):
		// The sender knows whether the others can do without that store. This replica's
		// descriptor may be old, or it may have none.
	case e.lead != 0:
		e.deferred = &received{m, from}
		e.env.Peers.Doubt(e.config.storeOf(e.lead))
		e.ProbeLeader()
		return
	case e.upToDate(m):
		e.campaignAt = max(e.campaignAt, e.clock.Now()+campaignStagger) // let it win
		e.yieldTo(m)
	case e.campaigns == 0:
		e.campaignAt = e.clock.Now() // it cannot win without this replica's log
		e.clock.WakeIn(0)
	}
	e.answerPreVote(from, m)
}

// yieldTo drops the replica's pre-votes as it grants a rival's, or both would vote for themselves. If their requests
// have crossed, the lower ID gives way. A rival that asks after it has granted this one's will not.
func (e *Elector) yieldTo(rival *wire.Message) {
	own := &e.ballots.preVotes
	granted := slices.ContainsFunc(own.words, func(w quorum.Word) bool { return w.Replica == rival.From })
	if rival.Term == own.term && rival.Term != e.yieldedIn && (rival.From > e.id || granted) {
		*own, e.yieldedIn = ballot{}, rival.Term
	}
}

// awaitsTime puts off a campaign whose first entry would judge by the time what doubt is left, while another machine may yet tell it.
func (e *Elector) awaitsTime() bool {
	if e.config.state.Legacy == nil || len(e.config.desc().Members) == 1 || e.env.Peers.Vote() {
		return false
	}
	e.unsureSince = cmp.Or(e.unsureSince, e.clock.Now())
	return e.clock.Now() < e.unsureSince+timeWithin
}

func (e *Elector) askToTakeOver() { e.askedToLead = e.log.meta.Term }

// takeOver campaigns at the leader's request, once all that is committed is applied.
// It could not while a change of members is not, and the range would pause until the
// transfer timed out; and any other backlog would pause it afterwards.
func (e *Elector) takeOver() {
	if e.askedToLead == 0 || e.log.applied.Index < e.log.meta.Commit {
		return
	}
	term := e.askedToLead
	if e.askedToLead = 0; term == e.log.meta.Term && !e.leads() && e.config.mayCampaign() {
		e.seekVotes()
	}
}
