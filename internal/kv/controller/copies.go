package controller

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A replica whose data differs may be the right one, so it keeps a copy before it is overwritten or removed.

// MayOverwrite reports whether the leader's data may replace a member's. One that is diverged is first
// asked to keep a copy, and so is any while nothing shows whose digest was the wrong one.
func (ctl *Controller) MayOverwrite(replica uint64) bool {
	s := ctl.state()
	if s.Range.Replica(replica).Store == ctl.objection() { // even if no verdict can commit without it, as it may be the right one
		return false
	}
	ctl.askForSources(replica)
	inDoubt := s.HasDiverged(replica) || ctl.checker.sawDifference() || s.Disputed && s.Party(replica) == nil
	return s.MayReplace(s.Range.OnStore(ctl.env.Store).GetReplica(), replica) && (!inDoubt || ctl.HasKept(replica))
}

// HasKept asks a member to keep a copy of its data, unless it has.
func (ctl *Controller) HasKept(replica uint64) bool {
	kept := slices.Contains(ctl.checker.keptBy, replica)
	if !kept {
		ctl.tell(ctl.desc().Replica(replica).Store, ctl.desc().Id, &wire.Control{KeepCopy: replica})
	}
	return kept
}

// holdsBack reports whether a step must wait, because it could destroy the right copy.
func (k *checker) holdsBack(step placement.Step) bool {
	s := k.ctl.state()
	if step.Action == placement.Transfer || step.Action == placement.Remove && s.Taints(s.Range.OnStore(step.Store).Replica) {
		return false
	}
	// A replica that can give no copy goes only once another has replaced it: one whose store is silent, or is full and being removed.
	replacing := step.Action != placement.EnterJoint || step.Store != 0
	return slices.ContainsFunc(s.Range.Members, func(m *seampb.Member) bool {
		if !s.HasDiverged(m.Replica) || k.ctl.env.Peers.Health(m.Store) == peers.Silent || k.ctl.HasKept(m.Replica) {
			return false
		}
		store, _ := k.ctl.env.Cluster().Store(m.Store)
		return !(store.Full && store.Leaving && replacing)
	})
}

// askPartiesForCopies gives the operator the files by which to choose among them.
func (k *checker) askPartiesForCopies() {
	for _, p := range k.ctl.state().Parties {
		if k.ctl.desc().Replica(p.Replica) != nil {
			k.ctl.HasKept(p.Replica)
		}
	}
}

// Keep sets about ending a dispute in favor of a voter, or says why it will not. That may be left as the only
// replica that can lead or refill the others, so it must be well and have the whole log.
func (ctl *Controller) Keep(m *seampb.Member) (whyNot string) {
	switch {
	case m.Leaving:
		return "that replica is on its way out of the range"
	case m.Store != ctl.env.Store && (ctl.env.Peers.Health(m.Store) != peers.Healthy || !ctl.replicator.CaughtUp(m.Replica)):
		return "that replica does not answer, or lacks writes that the range has acknowledged"
	case slices.ContainsFunc(ctl.state().Keep(m.Replica).Diverged, ctl.checker.awayWithoutACopy):
		return `a voter is away, and may have kept no copy of its data: bring it back, or else "seam node remove --force" it`
	case !ctl.changing() && ctl.propose(ctl.state().Keep(m.Replica)):
		ctl.logger().Warn("an operator has ended the dispute", "kept", m.Store)
		ctl.checker.check, ctl.checker.since, ctl.checker.keptBy, ctl.meter.checkAt = nil, 0, nil, ctl.clock.Now()
	}
	return ""
}

// awayWithoutACopy reports whether a voter would lose its data if it were replaced. One that is gone sets it aside.
func (k *checker) awayWithoutACopy(replica uint64) bool {
	m := k.ctl.desc().Replica(replica)
	return !m.Learner && k.ctl.env.Peers.Health(m.Store) == peers.Silent && !k.ctl.env.Gone(m.Store) && !slices.Contains(k.keptBy, replica)
}

func (k *checker) takeKept(replica uint64) {
	if !slices.Contains(k.keptBy, replica) {
		k.keptBy = append(k.keptBy, replica)
		k.ctl.ReconcileIn(0)
	}
}
