package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A follower trusts its leader for as long as the leader's store is healthy, and
// sleeps. It checks on the leader itself only when it has a reason to: somebody
// asked it the way, a commit is overdue, or it has heard nothing for a long time.
const (
	commitOverdue = 500 * time.Millisecond
	auditInterval = 10 * time.Second
	auditPatrols  = 4
	probeRetry    = 250 * time.Millisecond
	probeTimeout  = time.Second

	// campaignStagger separates the voters' first campaigns, to avoid split votes.
	campaignStagger = 60 * time.Millisecond
	campaignRetry   = 200 * time.Millisecond
	maxBackoffShift = 4
)

type election struct {
	// heardAt is the time of the leader's last message.
	heardAt time.Duration
	// probedAt is when an unanswered check on the leader began, or 0.
	probedAt, pokedAt time.Duration
	// deferred is a pre-vote that came while the leader was still trusted.
	deferred *wire.Message
	// summons is the leader's request to take over, until takeOver acts on it.
	summons *wire.Message

	campaignAt time.Duration
	campaigns  int
	ballot     ballot
}

func (r *Replica) tickElection() {
	g := r.raft
	if g.lead != 0 && !r.trustsLeader() {
		r.env.Counters.Failovers.Add(1)
		r.forgetLeader()
	}
	if g.lead != 0 {
		r.watchLeader()
	} else if r.due(g.campaignAt) {
		r.campaign()
	}
}

func (r *Replica) trustsLeader() bool {
	g := r.raft
	store := r.storeOf(g.lead)
	unanswered := g.probedAt != 0 && r.due(g.probedAt+probeTimeout+r.env.Peers.Slack(store))
	return store != 0 && !unanswered && r.env.Peers.Health(store) != peers.Silent && !r.shuns(store)
}

// shuns reports whether a store is too sick to lead, and the others can do without it.
func (r *Replica) shuns(store uint64) bool {
	return r.env.Peers.AnySick() && r.env.Peers.Health(store) == peers.Sick && r.healthy() && r.enoughAtLeast(peers.Exhausted)
}

// healthy reports whether this store's disk answers.
func (r *Replica) healthy() bool { return r.env.Peers.Health(r.env.Store) > peers.Sick }

func (r *Replica) watchLeader() {
	g, quiet := r.raft, commitOverdue
	if r.log.LastIndex() <= r.meta.Commit && r.recorded() {
		quiet = max(auditInterval, auditPatrols*r.patrolInterval())
	}
	if g.probedAt != 0 || r.due(g.heardAt+quiet) {
		r.reachableVoters() // keeps the heartbeats going that an election would need
		if r.View().Unrecorded {
			r.quorumReachable()
		}
		r.collectIfObsolete()
		r.probeLeader()
	}
}

// probeLeader asks the leader for a sign of life.
func (r *Replica) probeLeader() {
	g, now := r.raft, r.host.Now()
	if g.lead == 0 || g.leader != nil {
		return
	}
	if g.probedAt == 0 {
		g.probedAt = now
	}
	if g.pokedAt == 0 || r.due(g.pokedAt+probeRetry) {
		g.pokedAt = now
		r.send(&wire.Message{Kind: wire.Message_POKE, To: g.lead})
		r.wakeIn(probeRetry)
	}
}

func (r *Replica) forgetLeader() {
	g := r.raft
	deferred := g.deferred
	_ = g.node.ForgetLeader()
	r.Advance()
	g.election = election{campaignAt: r.host.Now() + r.stagger()}
	r.wakeAt(g.campaignAt)
	if deferred != nil {
		r.stepPreVoteRequest(deferred)
	}
}

// stagger is this replica's wait before a first campaign. The order of voters
// differs from range to range, so a dead store's leaders scatter.
func (r *Replica) stagger() time.Duration {
	voters := r.reachableVoters()
	wait := time.Duration(r.host.Rand().Int64N(int64(campaignStagger / 3)))
	if self, _ := r.env.Cluster().Store(r.env.Store); self.Draining || self.Leaving || r.outvoted() || r.env.Space() != Ample {
		return wait + 2*campaignRetry
	}
	if i := slices.Index(voters, r.env.Store); i >= 0 {
		wait += time.Duration((uint64(i)+r.rangeID)%uint64(len(voters))) * campaignStagger
	}
	return wait
}

func (r *Replica) campaignBackoff() time.Duration {
	return r.jitter(campaignRetry << min(r.raft.campaigns, maxBackoffShift))
}

func (r *Replica) reachableVoters() []uint64 {
	return slices.DeleteFunc(Voters(r.desc()), func(store uint64) bool { return r.env.Peers.Health(store) == peers.Silent })
}

// membersAtLeast returns the members whose stores are in that health, or better.
func (r *Replica) membersAtLeast(health peers.Health) quorum.Set {
	return r.members().Where(func(m quorum.Member) bool { return r.env.Peers.Health(m.Store) >= health })
}

// votes reports whether the replica is a voter.
func (r *Replica) votes() bool {
	c := r.members()
	position := c.Position(r.id)
	return position >= 0 && c.Voters().Has(position)
}

// campaign starts with a pre-vote, which disturbs nobody if there is a leader,
// and draws a heartbeat from it. A replica that cannot win only asks for that.
func (r *Replica) campaign() {
	g := r.raft
	g.campaignAt = r.host.Now() + r.campaignBackoff()
	g.campaigns++
	r.wakeAt(g.campaignAt)
	r.collectIfObsolete()
	r.learnChange()
	if r.votes() && r.quorumReachable() {
		g.ballot = ballot{}
		_ = g.node.Campaign()
	} else {
		r.pokeMembers()
	}
}

func (r *Replica) pokeMembers() {
	for _, m := range r.desc().GetMembers() {
		if m.Replica != r.id {
			poke := &wire.Message{Kind: wire.Message_POKE, To: m.Replica}
			r.tellCommitted(poke)
			r.send(poke)
		}
	}
}

// stepVoteRequest grants one vote in a term, and not even that one twice: the candidate
// may be a restored disk that has led in this term, and would fill it with other entries.
// The vote names the incarnation whose log it was given for.
func (r *Replica) stepVoteRequest(from Sender, m *wire.Message) {
	if m.Term != r.meta.Term || m.From != r.meta.Vote {
		r.stepWire(m)
		r.raft.candidate = from.Incarnation
		r.Advance()
	}
}

func (r *Replica) stepPreVoteRequest(m *wire.Message) {
	g, theirs := r.raft, &wire.Position{Index: m.Index, Term: m.LogTerm}
	switch {
	case g.lead != 0 && m.Term > r.meta.Term+1:
		// The sender has seen a later term, and may be too new a member to be told of this one.
	case g.leader != nil && g.leader.quorum && r.healthy():
		r.heartbeat(m.From)
		return
	case g.leader != nil:
	case g.lead == m.From && m.Term > r.meta.Term:
		g.deferred = m
		r.forgetLeader() // it no longer thinks that it leads
		return
	case g.lead != 0:
		g.deferred = m
		r.env.Peers.Doubt(r.storeOf(g.lead))
		r.probeLeader()
		return
	case !theirs.Before(r.lastEntry()):
		g.campaignAt = max(g.campaignAt, r.host.Now()+campaignStagger) // let it win
	case g.campaigns == 0:
		g.campaignAt = r.host.Now() // it cannot win without this replica's log
		r.wakeIn(0)
	}
	r.stepWire(m)
}
