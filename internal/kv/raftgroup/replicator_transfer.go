package raftgroup

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// TransferLeadership asks a voter to take over, once it has the whole log. The
// leader takes no entries until it has, or until CancelTransfer.
func (r *Replicator) TransferLeadership(replica uint64) {
	if r.transferee != replica && replica != r.id && r.config.isVoter(replica) {
		r.transferee = replica
		r.handOver(r.follower(replica))
	}
}

// CancelTransfer has the leader go on leading.
func (r *Replicator) CancelTransfer() { r.transferee = 0 }

func (r *Replicator) handOver(f *follower) {
	if f.replica == r.transferee && f.match == r.log.lastIndex() {
		r.askToLead(f)
	}
}

func (r *Replicator) askToLead(f *follower) {
	r.heartbeat(f.replica) // it may not know yet that it was promoted
	r.config.send(&wire.Message{Kind: wire.Message_TIMEOUT_NOW, To: f.replica, Term: r.log.meta.Term})
}

// giveWay has a paused leader ask one voter after another to take over, since that may be paused too.
func (r *Replicator) giveWay() {
	r.clock.WakeIn(CampaignRetry)
	ready := slices.DeleteFunc(slices.Clone(r.followers), func(f *follower) bool {
		return !r.config.isVoter(f.replica) || f.match < r.log.lastIndex()
	})
	if len(ready) > 0 {
		r.CancelTransfer()
		r.TransferLeadership(ready[r.clock.Rand().IntN(len(ready))].replica)
	}
}
