package controller

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Replicas hold the same data at every timestamp that they have all reached (R1).
// Now and then the leader asks each for a digest of it. That also reads every live
// block, so a table that has rotted is found before it is needed.
// rangestate/verdict.go has what follows a difference.
const (
	// The ranges that one store leads are checked at this many bytes a second,
	// and each counts as at least checkMinBytes.
	checkRate     = 4 << 20
	checkMinBytes = 128 << 10
	// checkTimeout is how long the replicas have to answer.
	checkTimeout = time.Minute
)

// consistencyCheck is a question that the leader has open.
type consistencyCheck struct {
	question *wire.Digest
	until    time.Duration
	// answers are by store.
	answers map[uint64]*wire.Digest
}

// checkConsistency takes a check one step on, and reports whether it proposed a verdict.
func (ctl *Controller) checkConsistency() bool {
	if c := ctl.check; c != nil && (c.question.Generation != ctl.desc().Generation || ctl.clock.Now() >= c.until) {
		ctl.check, ctl.meter.checkAt = nil, ctl.clock.Now()
	}
	if ctl.check == nil && !ctl.beginCheck() {
		return false
	}
	c := ctl.check
	if len(c.answers) < placement.Replication {
		for _, store := range ctl.desc().Voters() {
			if c.answers[store] == nil {
				ctl.tell(store, ctl.desc().Id, &wire.Control{DigestQuestion: c.question})
			}
		}
		return false
	}
	ctl.check = nil
	return ctl.judge(c)
}

// beginCheck does so at random intervals, so that ranges which began
// together do not all fall due together.
func (ctl *Controller) beginCheck() bool {
	now, m := ctl.clock.Now(), ctl.meter
	if m.checkAt == 0 {
		m.checkAt = now + time.Duration(ctl.clock.Rand().Int64N(2*int64(ctl.env.Settings.RangeCheckEvery)))
	}
	if now < m.checkAt || !ctl.state().Checkable() || ctl.desc().Joint() || len(ctl.desc().Members) != placement.Replication {
		return false
	}
	for _, m := range ctl.desc().Members {
		if m.Learner || ctl.env.Peers.Health(m.Store) != peers.Healthy {
			return false
		}
	}
	cost := max(ctl.data().LiveBytes+ctl.data().GarbageBytes, checkMinBytes) * int64(time.Millisecond) / (checkRate / 1000)
	if free := ctl.pacing.checkedUntil.Load(); int64(now) < free || !ctl.pacing.checkedUntil.CompareAndSwap(free, int64(now)+cost) {
		return false
	}
	m.checkAt = 0
	ctl.check = &consistencyCheck{
		question: &wire.Digest{Generation: ctl.desc().Generation, At: ctl.data().Closed},
		until:    now + checkTimeout, answers: map[uint64]*wire.Digest{},
	}
	return true
}

func (ctl *Controller) takeDigest(store uint64, answer *wire.Digest) {
	c := ctl.check
	if c != nil && answer.Generation == c.question.Generation && answer.At == c.question.At && ctl.desc().OnStore(store) != nil {
		c.answers[store] = answer
	}
}

// judge reports whether it proposed a change.
func (ctl *Controller) judge(c *consistencyCheck) bool {
	ctl.env.Counters.ConsistencyChecks.Add(1)
	members, sums := ctl.desc().Members, map[uint64]uint64{}
	for store, answer := range c.answers {
		sums[store] = answer.Sum
	}
	change := &wire.Change{Generation: c.question.Generation, Dispute: wire.Change_OPEN}
	for i, m := range members {
		own, a, b := c.answers[m.Store], c.answers[members[(i+1)%len(members)].Store], c.answers[members[(i+2)%len(members)].Store]
		switch {
		case a.Sum != b.Sum:
		case own.Sum == a.Sum:
			if change.Dispute = wire.Change_CLOSE; len(own.Sources) > 1 {
				ctl.tell(m.Store, ctl.desc().Id, &wire.Control{DigestAgreed: own})
			}
		case independent(a, b):
			change.Diverged, change.Dispute = m.Replica, wire.Change_UNCHANGED
		}
	}
	if change.Dispute != wire.Change_CLOSE {
		ctl.env.Counters.Disagreements.Add(1)
		ctl.logger().Error("replicas hold different data", "timestamp", c.question.At, "digests", sums, "diverged", change.Diverged)
	}
	if change.Diverged == 0 && ctl.state().Disputed == (change.Dispute == wire.Change_OPEN) {
		return false
	}
	ctl.propose(change)
	ctl.meter.checkAt = ctl.clock.Now() // in case the entry comes to nothing
	return true
}

// independent reports whether no one store's fault could be in both answers.
func independent(a, b *wire.Digest) bool {
	return !slices.ContainsFunc(a.Sources, func(store uint64) bool { return slices.Contains(b.Sources, store) })
}

// MayOverwrite reports whether the leader's data may replace a follower's.
func (ctl *Controller) MayOverwrite(replica uint64) bool {
	s := ctl.state()
	return s.Diverged != s.Range.OnStore(ctl.env.Store).GetReplica() && !s.Disputed && (replica != s.Diverged || ctl.keptBy == replica)
}

// holdsBack reports whether a step must wait, because it could destroy the right copy.
func (ctl *Controller) holdsBack(step placement.Step) bool {
	if step.Action == placement.Transfer {
		return false
	}
	m := ctl.desc().Replica(ctl.state().Diverged)
	if m == nil || ctl.keptBy == m.Replica || ctl.env.Peers.Health(m.Store) == peers.Silent {
		return ctl.state().Disputed // a silent store's replica goes only once another has replaced it
	}
	ctl.tell(m.Store, ctl.desc().Id, &wire.Control{KeepCopy: m.Replica})
	return true
}

// yieldsToOperator ends a dispute once a member's store has been taken away. One that is
// leaving may hold the only right replica, so it counts as diverged, and keeps a copy.
func (ctl *Controller) yieldsToOperator() bool {
	if !ctl.state().Disputed {
		return false
	}
	for _, m := range ctl.desc().Members {
		change := &wire.Change{Generation: ctl.desc().Generation}
		switch s, _ := ctl.env.Cluster().Store(m.Store); {
		case s.Status == placement.Gone:
			change.Dispute = wire.Change_CLOSE
		case s.Leaving:
			change.Diverged = m.Replica
		default:
			continue
		}
		ctl.propose(change)
		return true
	}
	return false
}

func (ctl *Controller) takeKept(replica uint64) {
	ctl.keptBy = replica
	ctl.ReconcileIn(0)
}
