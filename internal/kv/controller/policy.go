package controller

import (
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A range goes by the policy in its own descriptor, so a leader that cannot reach the first range, or has
// not heard of a change, undoes nothing. Only one with a fresh copy of the policies changes it (R20).
// The copy must also be from the leader's own term, so that it is no older than any that an earlier leader went by.

// takePolicy reports whether it proposed to. A range that a policy cuts is split first.
func (ctl *Controller) takePolicy() bool {
	desc := ctl.desc()
	policy := ctl.env.PolicyFor(desc.Span(), ctl.since)
	isHome := ctl.home.look(ctl.data().Locks, desc.Wanted() == placement.MostReplicas, ctl.clock.Now(), ctl.env.Settings().RangeMergeAfter)
	if policy != nil && (len(desc.Start) == 0 || isHome) && ctl.firstWantsFive() {
		policy.Replicas = placement.MostReplicas
	}
	if policy == nil || policy.EqualVT(desc.Policy()) || !ctl.state().MayTakePolicy() || len(ctl.cuts()) > 0 {
		return false
	}
	if ctl.propose(&wire.Change{Generation: desc.Generation, Policy: policy}) {
		ctl.logger().Info("taking a new policy", "replicas", max(policy.Replicas, placement.Replication), "leader_zone", policy.LeaderZone)
	}
	return true
}

// firstWantsFive reports whether the first range should outlast any two machines, since the system records are in it.
func (ctl *Controller) firstWantsFive() bool {
	hasRecords := ctl.env.System.Copy.Load() != nil
	return hasRecords && ctl.env.Settings().FirstReplicas == placement.MostReplicas && ctl.env.Cluster().SuitsFive()
}

// cuts returns the keys inside the range at which a policy or a cursor begins or ends.
func (ctl *Controller) cuts() [][]byte {
	span := ctl.desc().Span()
	return append(ctl.env.Policies().Cuts(span), ctl.env.Cursors().Cuts(span)...)
}

// keptApart says why the policies keep two neighbors from merging, or "". It is said of the right one.
func (ctl *Controller) keptApart(left, right *seampb.Descriptor) string {
	switch {
	case ctl.env.Policies().CutAt(right.Start):
		return "begins at the bound of a policy"
	case ctl.env.Cursors().CutAt(right.Start):
		return "begins at the bound of a cursor"
	case left.Wanted() != right.Wanted():
		return fmt.Sprintf("has %d replicas, and this range %d", right.Wanted(), left.Wanted())
	case left.LeaderZone != right.LeaderZone:
		return "is led from another zone"
	}
	return ""
}
