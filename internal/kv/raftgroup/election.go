package raftgroup

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/peers"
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
	// deferred is a pre-vote that came while the leader was still trusted.
	deferred *received
	// askedToLead is the term whose leader has asked this replica to take over, until takeOver acts on it.
	askedToLead uint64

	campaignAt time.Duration
	campaigns  int
	// unsureSince is when awaitsTime first put one off.
	unsureSince time.Duration
	// yieldedIn is the last term that it left to a rival. It does so once, since that one may be unable to win.
	yieldedIn uint64
	patience
}

func (g *Group) tickElection() {
	if g.lead != 0 && !g.trustsLeader() {
		g.env.Counters.Failovers.Add(1)
		g.forgetLeader()
	}
	if g.lead != 0 {
		g.watchLeader()
	} else if g.campaignDue() {
		g.campaign()
	}
}

func (g *Group) trustsLeader() bool {
	store := g.config.storeOf(g.lead)
	unanswered := g.probedAt != 0 && g.clock.Due(g.probedAt+probeTimeout+g.env.Peers.Slack(store))
	return store != 0 && !unanswered && g.env.Peers.Health(store) != peers.Silent && !g.tally.tooSickToLead(store)
}

func (g *Group) watchLeader() {
	if g.tally.sickPeer(g.config.storeOf(g.lead)) {
		g.clock.WakeIn(probeRetry) // if its stall goes on, slower disks come to be better
	}
	probeAt := g.heardAt + commitOverdue
	if g.log.lastIndex() <= g.log.meta.Commit && g.config.Recorded() {
		probeAt = (g.heardAt + max(idleProbeInterval, idleProbeQuiets*g.owner.QuietFor())).Truncate(idleProbeGrid)
	}
	if g.probedAt != 0 || g.clock.Due(probeAt) {
		if g.config.Unrecorded() {
			g.tally.quorumReachable(&g.ballots)
		}
		g.owner.CollectIfObsolete()
		g.ProbeLeader()
	}
}

// ProbeLeader asks the leader for a heartbeat, and forgets it if none comes in time.
func (g *Group) ProbeLeader() {
	now := g.clock.Now()
	if g.lead == 0 || g.Leads() {
		return
	}
	if g.probedAt == 0 {
		g.probedAt = now
	}
	if g.pokedAt == 0 || g.clock.Due(g.pokedAt+probeRetry) {
		g.pokedAt = now
		g.config.send(&wire.Message{Kind: wire.Message_POKE, To: g.lead})
		g.clock.WakeIn(probeRetry)
	}
}

func (g *Group) forgetLeader() {
	deferred := g.deferred
	g.takeRole(0)
	g.election = election{campaignAt: g.clock.Now() + g.stagger()}
	g.clock.WakeAt(g.campaignAt)
	if deferred != nil {
		g.stepPreVoteRequest(deferred.from, deferred.Message)
	}
}

// stagger is this replica's wait before a first campaign. The order of voters
// differs from range to range, so a dead store's leaders scatter.
func (g *Group) stagger() time.Duration {
	voters := g.tally.ReachableVoters()
	wait := time.Duration(g.clock.Rand().Int64N(int64(campaignStagger / 3)))
	self, _ := g.env.Cluster().Store(g.env.Store)
	if self.Draining || self.Leaving || g.config.state.HasDiverged(g.id) || g.env.Space() != storeenv.Ample {
		return wait + 2*CampaignRetry
	}
	if g.env.Peers.Pace(g.env.Store).Shed == 1 {
		return wait + time.Duration(len(voters))*campaignStagger
	}
	if i := slices.Index(voters, g.env.Store); i >= 0 {
		wait += time.Duration((uint64(i)+g.rangeID)%uint64(len(voters))) * campaignStagger
	}
	return wait
}

func (g *Group) campaignBackoff() time.Duration {
	return g.clock.Jitter(CampaignRetry << min(g.campaigns, maxBackoffShift))
}

// campaign starts with a pre-vote, which disturbs nobody if there is a leader,
// and draws a heartbeat from it. A replica that cannot win only asks for that.
func (g *Group) campaign() {
	g.campaignAt = g.clock.Now() + g.campaignBackoff()
	g.campaigns++
	g.clock.WakeAt(g.campaignAt)
	g.owner.CollectIfObsolete()
	g.learnFromDirectory()
	switch {
	case !g.config.votes() || !g.tally.quorumReachable(&g.ballots):
		g.pokeMembers()
	case g.config.mayCampaign() && !g.awaitsTime():
		g.seekPreVotes()
	}
}

func (g *Group) pokeMembers() {
	for _, m := range g.config.desc().GetMembers() {
		if m.Replica != g.id {
			poke := &wire.Message{Kind: wire.Message_POKE, To: m.Replica}
			g.log.tellCommitted(poke)
			g.config.send(poke)
		}
	}
}

// stepPreVoteRequest answers only once the replica has no leader that it trusts.
func (g *Group) stepPreVoteRequest(from Sender, m *wire.Message) {
	switch {
	case g.lead != 0 && m.Term > g.log.meta.Term+1:
		// The sender has seen a later term, and may be too new a member to be told of this one.
	case g.Leads() && g.replicator.quorum && (g.tally.healthy() || !g.tally.outdoneBy(from.Store)):
		g.replicator.heartbeat(m.From)
		return
	case g.Leads():
	case g.lead == m.From && m.Term > g.log.meta.Term:
		g.deferred = &received{m, from}
		g.forgetLeader() // it no longer thinks that it leads
		return
	case g.lead != 0 && g.tally.outdoesSick(g.config.storeOf(g.lead)):
		// The sender knows whether the others can do without that store. This replica's
		// descriptor may be old, or it may have none.
	case g.lead != 0:
		g.deferred = &received{m, from}
		g.env.Peers.Doubt(g.config.storeOf(g.lead))
		g.ProbeLeader()
		return
	case g.upToDate(m):
		g.campaignAt = max(g.campaignAt, g.clock.Now()+campaignStagger) // let it win
		g.yieldTo(m)
	case g.campaigns == 0:
		g.campaignAt = g.clock.Now() // it cannot win without this replica's log
		g.clock.WakeIn(0)
	}
	g.answerPreVote(from, m)
}

// yieldTo drops the replica's pre-votes as it grants a rival's, or both would vote for themselves. If their requests
// have crossed, the lower ID gives way. A rival that asks after it has granted this one's will not.
func (g *Group) yieldTo(rival *wire.Message) {
	own := &g.ballots.preVotes
	granted := slices.ContainsFunc(own.words, func(w quorum.Word) bool { return w.Replica == rival.From })
	if rival.Term == own.term && rival.Term != g.yieldedIn && (rival.From > g.id || granted) {
		*own, g.yieldedIn = ballot{}, rival.Term
	}
}

// awaitsTime puts off a campaign whose first entry would judge by the time what doubt is left, while another machine may yet tell it.
func (g *Group) awaitsTime() bool {
	if g.config.state.Legacy == nil || len(g.config.desc().Members) == 1 || g.env.Peers.Vote() {
		return false
	}
	g.unsureSince = cmp.Or(g.unsureSince, g.clock.Now())
	return g.clock.Now() < g.unsureSince+timeWithin
}

// takeOver campaigns at the leader's request, once all that is committed is applied.
// It could not while a change of members is not, and the range would pause until the
// transfer timed out; and any other backlog would pause it afterwards.
func (g *Group) takeOver() {
	if g.run == nil || g.askedToLead == 0 || g.log.applied.Index < g.log.meta.Commit {
		return
	}
	term := g.askedToLead
	if g.askedToLead = 0; term == g.log.meta.Term && !g.Leads() && g.config.mayCampaign() {
		g.seekVotes()
	}
}

// StepDownWithout ends the term of a leader that can commit nothing until a store has had a snapshot, and reports whether it did.
func (g *Group) StepDownWithout(store uint64) bool {
	needs := g.replicator.Needs(store)
	if needs {
		g.stepDown()
	}
	return needs
}

// CutOff reports whether the replica is out of touch with a majority, which may
// well have a leader of its own.
func (g *Group) CutOff() bool {
	if g.Leads() {
		return !g.replicator.quorum
	}
	return g.run != nil && g.config.state.Initialized() && g.lead == 0 && !g.config.members.Majority(g.tally.membersAtLeast(peers.Sick))
}

// GivingWay reports whether another replica may soon lead, or does: this one does not, or has no quorum,
// or its disk has stalled and those with better ones can do without it.
func (g *Group) GivingWay() bool {
	return !g.Leads() || !g.replicator.quorum || !g.tally.healthy() && g.tally.outdone(g.env.Store)
}
