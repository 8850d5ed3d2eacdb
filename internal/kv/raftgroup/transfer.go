package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// TransferLeadership asks a voter to take over, once it has the whole log. The
// leader takes no entries until it has, or until CancelTransfer.
func (g *Group) TransferLeadership(replica uint64) {
	if l := g.leader; l.transferee != replica && replica != g.id && g.config.isVoter(replica) {
		l.transferee = replica
		g.handOver(l.follower(replica))
	}
}

// CancelTransfer has the leader go on leading.
func (g *Group) CancelTransfer() { g.leader.transferee = 0 }

func (g *Group) handOver(f *follower) {
	if f.replica == g.leader.transferee && f.match == g.log.lastIndex() {
		g.askToLead(f)
	}
}

func (g *Group) askToLead(f *follower) {
	g.heartbeat(f.replica) // it may not know yet that it was promoted
	g.config.send(&wire.Message{Kind: wire.Message_TIMEOUT_NOW, To: f.replica, Term: g.log.meta.Term})
}

// takeOver campaigns at the leader's request, once all that is committed is applied.
// It could not while a change of members is not, and the range would pause until the
// transfer timed out; and any other backlog would pause it afterwards.
func (g *Group) takeOver() {
	if g.run == nil || g.askedToLead == 0 || g.log.applied.Index < g.log.meta.Commit {
		return
	}
	term := g.askedToLead
	if g.askedToLead = 0; term == g.log.meta.Term && g.leader == nil && g.config.mayCampaign() {
		g.seekVotes()
	}
}

// giveWay has a paused leader ask one voter after another to take over, since that may be paused too.
func (g *Group) giveWay() {
	g.clock.WakeIn(CampaignRetry)
	ready := slices.DeleteFunc(slices.Clone(g.leader.followers), func(f *follower) bool {
		return !g.config.isVoter(f.replica) || f.match < g.log.lastIndex()
	})
	if len(ready) > 0 {
		g.CancelTransfer()
		g.TransferLeadership(ready[g.clock.Rand().IntN(len(ready))].replica)
	}
}
