package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A snapshot passes on whatever is wrong with the leader, and only a voter that is no copy of it can show that.
// So the voters are compared as soon as a snapshot is installed, and before any of them is dropped (R22). That
// check does not wait for its turn. It has done its work once such a voter vouches for the leader.
//
// If no such voter is at hand, the one that is refilled may be the last. It then compares what it can as the snapshot arrives.
// One that is dropped meanwhile compares before it clears its keys, which is in replica/consistency/compare.go.

// vouching is how far the leader has got with that.
type vouching struct {
	owed bool
	// until is when it stops waiting for digests, and retryAt when a check that was missed may be followed by another.
	until, retryAt time.Duration
	// generation is the one in which it last ended.
	generation uint64
	// unheard are the voters that gave no digest then, if nobody vouched.
	unheard []uint64
}

// oweVoucher follows the install of a snapshot. A check from before that says nothing of what was copied.
func (ctl *Controller) oweVoucher() {
	clear(ctl.sources)
	if ctl.state().LearnerStore() != 0 && len(ctl.desc().Voters()) < placement.Replication {
		return // the copy takes no voter's place, and two voters cannot outvote each other
	}
	ctl.vouching.owed, ctl.vouching.generation = true, 0
	if !ctl.checker.sawDifference() && !ctl.state().Disputed {
		ctl.checker.check = nil
	}
}

func (ctl *Controller) seeksVoucher() bool { return ctl.clock.Now() < ctl.vouching.until }

// awaitsVoucher takes that check one step on, and reports whether the range's next step must wait for it.
func (ctl *Controller) awaitsVoucher(step placement.Step) bool {
	v, s, now := &ctl.vouching, ctl.state(), ctl.clock.Now()
	// What is owed can wait for a repair, or for a learner to become a voter.
	due := (ctl.dropsWitness(step) || ctl.addsCopy(step)) && v.generation != s.Range.Generation || v.owed && !step.Repair && s.LearnerStore() == 0
	if !due || !s.Steady() || s.Range.Joint() {
		if step.Action != placement.Stay || !s.Steady() { // a busy learner is caught up only now and then
			v.until = 0
		}
		return false
	}
	v.owed, v.until = true, cmp.Or(v.until, now+checkTimeout)
	alone := !slices.ContainsFunc(s.Range.Voters(), func(store uint64) bool { return store != ctl.env.Store && ctl.checker.canDigest(store) })
	c := ctl.checker.stillOpen()
	if c != nil && c.urgent && c.answers[ctl.env.Store] != nil {
		v.until = min(v.until, now+tieTimeout) // the others' digests are no more work than its own
	}
	switch {
	case alone, c != nil && c.urgent && (ctl.vouchedFor(c) && !ctl.addsCopy(step) || len(ctl.checker.awaited())+len(c.missed) == 0):
	case now >= v.until:
		ctl.logger().Warn("no other replica has yet been compared with this one, though it was copied; checks go on until one has")
	case c == nil || !c.urgent:
		v.retryAt = now + retrySoon
		ctl.checker.propose(true, checkTimeout)
		return true
	case len(ctl.checker.awaited()) == 0: // one has missed it
		if ctl.ReconcileIn(retrySoon); now >= v.retryAt {
			ctl.checker.abandon()
		}
		return true
	default:
		ctl.checker.askForDigests()
		return true
	}
	*v = vouching{generation: s.Range.Generation}
	if c == nil || !c.urgent {
		v.unheard = s.Range.Voters()
	} else if !ctl.vouchedFor(c) {
		v.unheard = ctl.checker.unanswered()
	}
	if c != nil && ctl.checker.heardAll(c) {
		ctl.checker.judge(c) // they agree, or a verdict would be owed
	} else if c != nil && len(ctl.checker.awaited()) == 0 {
		ctl.checker.abandon()
	}
	return false
}

// dropsWitness reports whether a step gives up a voter whose data may still exist.
func (ctl *Controller) dropsWitness(step placement.Step) bool {
	return len(ctl.droppedWitnesses(step)) > 0
}

func (ctl *Controller) droppedWitnesses(step placement.Step) []uint64 {
	if step.Action != placement.EnterJoint || step.Outgoing == 0 || step.Early {
		return nil
	}
	return slices.DeleteFunc([]uint64{step.Outgoing, step.Second}, func(id uint64) bool {
		store, _ := ctl.env.Cluster().Store(id)
		return id == 0 || store.Status == placement.Gone
	})
}

// addsCopy reports whether a step makes a copy of the leader a fourth or fifth voter. The others could then outvote neither
// it nor a wrong follower, so one voucher is not enough for that step.
func (ctl *Controller) addsCopy(step placement.Step) bool {
	return step.Action == placement.EnterJoint && step.Outgoing == 0 && len(ctl.desc().Voters()) >= placement.Replication
}

// dropsUnheard reports whether that voter may be the last that could show the leader to be wrong.
func (ctl *Controller) dropsUnheard(step placement.Step) bool {
	v := &ctl.vouching
	return ctl.state().Steady() && v.generation == ctl.desc().Generation &&
		slices.ContainsFunc(ctl.droppedWitnesses(step), func(store uint64) bool { return slices.Contains(v.unheard, store) })
}

func (ctl *Controller) vouchedFor(c *consistencyCheck) bool {
	return slices.ContainsFunc(ctl.desc().Voters(), func(store uint64) bool {
		return rangestate.Vouches(c.answers[ctl.env.Store], c.answers[store])
	})
}

// askForSources finds out, while a voter waits for its snapshot, whether another could vouch for the leader.
func (ctl *Controller) askForSources(replica uint64) {
	for _, m := range ctl.desc().Members {
		if !ctl.desc().Replica(replica).Learner && !m.Learner && m.Replica != replica {
			ctl.tell(m.Store, ctl.desc().Id, &wire.Control{SourcesQuestion: true})
		}
	}
}

// NeedsWitness reports whether a store must hold a snapshot against its own data. After a verdict, the log says whose counts.
func (ctl *Controller) NeedsWitness(store uint64) bool {
	s := ctl.state()
	return !s.Range.OnStore(store).Learner && !s.UnderVerdict() &&
		!slices.ContainsFunc(s.Range.Voters(), func(other uint64) bool {
			return other != store && ctl.checker.canDigest(other) && rangestate.Vouches(ctl.sources[ctl.env.Store], ctl.sources[other])
		})
}

// TakeObjection is told that a store's data contradicts the leader's, which it refuses. That is as good as two digests that differ.
func (ctl *Controller) TakeObjection(store uint64) {
	own, other := ctl.desc().OnStore(ctl.env.Store), ctl.desc().OnStore(store)
	if own == nil || other == nil {
		return
	}
	ctl.env.Counters.Disagreements.Add(1)
	ctl.logger().Error("replicas hold different data, so one has refused a snapshot", "store", store)
	if ctl.objector = store; !ctl.checker.sawDifference() {
		ctl.checker.check = nil
		ctl.replica.NoteDifference(rangestate.Objection(own, other))
	}
	ctl.ReconcileIn(0)
}

// takeLateObjection is told, again and again, that data which a store has from an earlier generation contradicts the range's.
// The voters cannot outvote one that was dropped unheard: they may all be copies, which a check has since found to agree.
func (ctl *Controller) takeLateObjection(store, generation uint64) {
	switch s := ctl.state(); {
	case len(s.Diverged) > 0 || ctl.objection() != 0:
	case !s.Disputed && s.Range.Unheard <= generation:
		ctl.TakeObjection(store)
	case !s.Checkable() || ctl.checker.sawDifference() || ctl.changing():
	case ctl.propose(s.DisputeWith(s.Range.OnStore(ctl.env.Store), store, generation)):
		ctl.env.Counters.Disagreements.Add(1)
		ctl.logger().Error("replicas hold different data, as one that was replaced has shown", "store", store)
		ctl.checker.keptBy, ctl.meter.checkAt = nil, ctl.clock.Now()
	}
}

// objection returns the store whose objection awaits a verdict, or 0.
func (ctl *Controller) objection() uint64 {
	if !ctl.checker.sawDifference() || ctl.state().UnderVerdict() {
		ctl.objector = 0
	}
	return ctl.objector
}
