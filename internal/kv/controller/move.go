package controller

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// maxFailed is how many failed learners a leader remembers.
	maxFailed = 4
	// unsettledFor keeps a range that has just moved or merged from being moved for balance.
	unsettledFor = 3 * time.Second
	// learnerGrace is how long a learner that repairs nothing may hold up a split by hand. Under load its snapshot may queue for minutes.
	learnerGrace = 4 * time.Second
)

// moves is what the leader remembers of moving its range.
type moves struct {
	// settledAt is when the range may next be moved for balance, and movedAt when
	// this leader last changed its members.
	settledAt, movedAt time.Duration
	// failed are the stores of the learners that were last given up on.
	failed []uint64
	// deadSince is when a voter was first seen to be dead, or 0. reserveAwayAt is when the reserve last did not answer.
	deadSince, reserveAwayAt time.Duration
}

// nextPlacement asks the policy for the range's next move.
func (ctl *Controller) nextPlacement() placement.Step {
	desc, now := ctl.desc(), ctl.clock.Now()
	facts := placement.Range{
		ID: ctl.desc().Id, Leader: ctl.env.Store, Load: ctl.meter.Load(), Failed: ctl.moves.failed,
		Replicas: desc.Wanted(), LeaderZone: desc.LeaderZone, Members: make([]placement.Member, 0, len(desc.Members)),
		Left:       boundFor(ctl.env.Directory.Before(desc.Start).GetRange()),
		Newborn:    now < ctl.meter.splitAt+3*reconcileInterval/2,
		Settled:    ctl.state().Steady() && ctl.engagedTo() == 0 && now >= ctl.moves.settledAt,
		Backlog:    max(ctl.host.SnapshotBacklog(), ctl.pacing.learners.note(now, ctl.desc().Id, ctl.state().FillingStore())),
		Held:       ctl.host.Held(),
		SplitWaits: ctl.Splitter.keyByHand() != nil || ctl.Splitter.tooLarge() && !ctl.Splitter.search.indivisible,
		Bytes:      ctl.data().DataBytes(), Dying: ctl.Splitter.dying(), Disputed: ctl.state().Disputed,
		MayDropEarly: ctl.mayDropEarly(),
	}
	facts.CallerWaits = facts.SplitWaits && now >= ctl.moves.movedAt+learnerGrace && len(ctl.replica.SplitsAsked()) > 0
	if len(desc.End) > 0 {
		facts.Right = boundFor(ctl.env.Directory.Lookup(desc.End).GetRange())
	}
	if ctl.engagedTo() != 0 {
		facts.Align = ctl.negotiation.align
	} else {
		rested := ctl.moves.movedAt == 0 || now >= ctl.moves.movedAt+unsettledFor
		facts.Heading, facts.Splitting = desc.Heading, rested && ctl.state().Steady() && ctl.Splitter.due()
	}
	for _, m := range desc.Members {
		pace := ctl.env.Peers.Pace(m.Store)
		member := placement.Member{
			Store: m.Store, Learner: m.Learner, Joining: m.Joining, Leaving: m.Leaving, Reserve: m.Reserve,
			Reachable: true, CaughtUp: true, Diverged: ctl.state().HasDiverged(m.Replica) || ctl.state().Taints(m.Replica),
			Wait: pace.Waits.Sum(), Shed: pace.Shed,
		}
		if store, _ := ctl.env.Cluster().Store(m.Store); pace.Far && desc.LeaderZone != "" && store.Zone == desc.LeaderZone {
			member.Shed = 0 // the operator has asked for that distance
		} else if m.Store == ctl.env.Store && ctl.idleAmongMany() {
			member.Shed = 0
		}
		if m.Store != ctl.env.Store {
			health := ctl.env.Peers.Health(m.Store)
			member.Reachable = health > peers.Sick
			member.Exhausted = health == peers.Exhausted || !m.Learner && ctl.replicator.LacksRoom(m.Replica)
			member.CaughtUp = member.Reachable && ctl.replicator.CaughtUp(m.Replica) && now >= ctl.transfer.failures[m.Replica].retryAt
			member.Lagging = ctl.env.Peers.Lagging(m.Store)
			member.SlowToTakeOver = !ctl.env.Peers.Disk(m.Store).WorthLeading(ctl.env.Peers.Disk(ctl.env.Store))
			if m.Reserve && !member.Reachable {
				ctl.moves.reserveAwayAt = now
			} else if m.Learner && !member.CaughtUp {
				if member.StalledFor = ctl.replicator.StalledFor(m.Replica); m.Reserve {
					member.StalledFor = min(member.StalledFor, now-ctl.moves.reserveAwayAt)
				}
				ctl.ReconcileIn(retrySoon)
			}
		}
		facts.Members = append(facts.Members, member)
	}
	return placement.Next(ctl.env.Cluster(), facts, ctl.clock.Rand())
}

// mayDropEarly reports whether a voter has been dead for node.drop-after, and the other two are
// no copies of each other. The dead one is then not the last that could show the leader to be wrong (R22).
func (ctl *Controller) mayDropEarly() bool {
	s, now := ctl.state(), ctl.clock.Now()
	i := slices.IndexFunc(s.Range.Members, func(m *seampb.Member) bool {
		store, _ := ctl.env.Cluster().Store(m.Store)
		return !m.Learner && store.Status == placement.Dead
	})
	if i < 0 || len(s.Range.Voters()) != placement.Replication || s.UnderVerdict() || ctl.checker.sawDifference() {
		ctl.moves.deadSince = 0
		return false
	}
	if ctl.moves.deadSince == 0 {
		ctl.moves.deadSince = now
		clear(ctl.sources)
	}
	if dead := s.Range.Members[i]; ctl.NeedsWitness(dead.Store) {
		ctl.askForSources(dead.Replica)
		return false
	}
	return now >= ctl.moves.deadSince+ctl.env.Settings().NodeDropAfter
}

// boundFor returns the stores that a range is on its way to, or else is on.
func boundFor(desc *seampb.Descriptor) []uint64 {
	if heading := desc.GetHeading(); len(heading) > 0 {
		return heading
	}
	return slices.DeleteFunc(desc.Voters(), func(store uint64) bool { return desc.OnStore(store).Leaving })
}

// takeStep reports whether it set a step going.
func (ctl *Controller) takeStep(step placement.Step) bool {
	if step.Action == placement.Stay || ctl.changing() {
		return false
	}
	if step.Action == placement.Transfer {
		return ctl.TransferTo(step.Store)
	}
	change := &wire.MemberChange{Kind: memberChangeKinds[step.Action], Store: step.Store, Outgoing: step.Outgoing, Second: step.Second, Heading: step.Heading}
	change.Unheard = ctl.dropsUnheard(step)
	if !ctl.state().Allows(change) {
		return false
	}
	if step.Action == placement.AddLearner && !ctl.pacing.learners.admit(ctl.clock.Now(), ctl.desc().Id, step.Store, step.Repair) {
		ctl.ReconcileIn(ctl.clock.Jitter(reconcileInterval / 2)) // so that those who wait do not all ask at once
		return false
	}
	if !ctl.propose(&wire.Change{Generation: ctl.desc().Generation, Members: change}) {
		return false
	}
	ctl.moves.movedAt, ctl.moves.settledAt = ctl.clock.Now(), ctl.clock.Now()+unsettledFor
	if step.Early {
		if ctl.env.Counters.DroppedEarly.Add(1); ctl.env.OnEarlyDrop != nil {
			ctl.env.OnEarlyDrop(ctl.desc(), step.Outgoing)
		}
	}
	if m := ctl.desc().OnStore(step.Store); step.Action == placement.Remove && !m.Leaving && !m.Reserve {
		ctl.moves.failed = append(ctl.moves.failed[max(0, len(ctl.moves.failed)+1-maxFailed):], step.Store)
	}
	ctl.logger().Info("changing members", "change", change.Kind.String(),
		"store", step.Store, "outgoing", step.Outgoing, "second", step.Second, "reason", step.Reason)
	return true
}

var memberChangeKinds = map[placement.Action]wire.MemberChange_Kind{
	placement.AddLearner: wire.MemberChange_ADD_LEARNER,
	placement.EnterJoint: wire.MemberChange_ENTER_JOINT,
	placement.LeaveJoint: wire.MemberChange_LEAVE_JOINT,
	placement.Remove:     wire.MemberChange_REMOVE_LEARNER,
	placement.Reserve:    wire.MemberChange_RESERVE,
}

// SnapshotSettled is called when a follower has installed a snapshot, or when they keep failing.
func (ctl *Controller) SnapshotSettled(installed bool) {
	if !installed {
		// A damaged store drains, and leads only if the others drain too. One of them may be able to read what it cannot.
		if own, _ := ctl.env.Cluster().Store(ctl.env.Store); own.Draining && ctl.group.Serving() && !ctl.state().UnderVerdict() {
			voters := ctl.desc().Voters()
			for i := range len(voters) - 1 { // in turn, so that each comes to lead
				if ctl.TransferTo(voters[(slices.Index(voters, ctl.env.Store)+1+i)%len(voters)]) {
					break
				}
			}
		}
		ctl.ReconcileIn(0)
		return
	}
	ctl.meter.checkAt = ctl.clock.Now() // until then the copy is no second opinion
	ctl.oweVoucher()
	ctl.ReconcileIn(retryAtOnce)
}
