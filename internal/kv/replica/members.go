package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// handOverTimeout bounds the pause of writes if a new leader fails to take over.
	handOverTimeout = 400 * time.Millisecond
	// maxFailed is how many failed learners a leader remembers.
	maxFailed = 4
	// caughtUpWithin is how many entries a follower may lack and still count as caught up.
	caughtUpWithin = 64
	// unsettledFor keeps a range that has just moved or merged from being moved for balance.
	unsettledFor = 3 * time.Second
)

// nextPlacement asks the policy for the range's next move.
func (r *Replica) nextPlacement() placement.Step {
	l, desc, now := r.raft.leader, r.desc(), r.host.Now()
	facts := placement.Range{
		ID: r.rangeID, Leader: r.env.Store, Load: r.meter.load(), Failed: l.failed,
		Left:    boundFor(r.env.Directory.Before(desc.Start).GetRange()),
		Newborn: now < r.meter.splitAt+3*tendInterval/2,
		Settled: r.steady() && r.engagedTo() == 0 && now >= l.settledAt,
		Backlog: max(r.host.SnapshotBacklog(), r.env.learners.note(now, r.rangeID, learnerStore(desc))),
		Held:    r.host.Held(),
		Bytes:   r.data.DataBytes(), Dying: r.dying(),
	}
	if len(desc.End) > 0 {
		facts.Right = boundFor(r.env.Directory.Lookup(desc.End).GetRange())
	}
	if r.engagedTo() != 0 {
		facts.Align = l.talks.align
	} else {
		facts.Heading, facts.Splitting = desc.Heading, (l.movedAt == 0 || now >= l.movedAt+unsettledFor) && r.steady() && r.dueToSplit()
	}
	for _, m := range desc.Members {
		member := placement.Member{Store: m.Store, Learner: m.Learner, Joining: m.Joining, Leaving: m.Leaving, Reachable: true, CaughtUp: true, Diverged: m.Replica == r.layout.Diverged}
		if f := l.follower(m.Replica); f != nil {
			health := r.env.Peers.Health(m.Store)
			member.Reachable, member.Exhausted = health > peers.Sick, health == peers.Exhausted
			member.CaughtUp = member.Reachable && r.caughtUp(f) && now >= f.handOvers.retryAt
			member.Lagging = r.env.Peers.Lagging(m.Store)
			if m.Learner && !member.CaughtUp {
				member.StalledFor = r.stalledFor(f)
				r.tendIn(followerCheck)
			}
		}
		facts.Members = append(facts.Members, member)
	}
	return placement.Next(r.env.Cluster(), facts, r.host.Rand())
}

// boundFor returns the stores that a range is on its way to, or else is on.
func boundFor(desc *seampb.Descriptor) []uint64 {
	if heading := desc.GetHeading(); len(heading) > 0 {
		return heading
	}
	return slices.DeleteFunc(Voters(desc), func(store uint64) bool { return desc.OnStore(store).Leaving })
}

// learnerStore returns 0 if the range has no learner.
func learnerStore(desc *seampb.Descriptor) uint64 {
	if i := slices.IndexFunc(desc.Members, (*seampb.Member).GetLearner); i >= 0 {
		return desc.Members[i].Store
	}
	return 0
}

// stalledFor is how long a learner has got nowhere. Waiting for a snapshot does
// not count, unless they keep failing; and one under way is never cut short.
func (r *Replica) stalledFor(f *follower) time.Duration {
	if !f.offered {
		return r.host.Now() - f.advancedAt
	}
	if f.failures < hopelessAfter {
		f.advancedAt = r.host.Now()
	}
	return 0
}

func (r *Replica) caughtUp(f *follower) bool {
	fresh := f.match+caughtUpWithin >= r.meta.Commit || f.match >= f.checkedLast && f.checkedLast > 0
	return f.flowing && f.stuck == 0 && f.match+1 >= r.log.FirstIndex() && fresh && r.members().Full(f.replica, f.incarnation)
}

// takeStep reports whether it set a step going.
func (r *Replica) takeStep(step placement.Step) bool {
	if step.Action == placement.Stay || r.changing() {
		return false
	}
	if step.Action == placement.Transfer {
		return r.handOver(r.desc().OnStore(step.Store).Replica)
	}
	change := &wire.MemberChange{Kind: memberChangeKinds[step.Action], Store: step.Store, Outgoing: step.Outgoing, Heading: step.Heading}
	conf := r.confChange(change)
	if conf == nil {
		return false
	}
	if step.Action == placement.AddLearner && !r.env.learners.admit(r.host.Now(), r.rangeID, step.Store, step.Repair) {
		r.tendIn(r.jitter(tendInterval / 2)) // so that those who wait do not all ask at once
		return false
	}
	conf.Context = encodeEntry(changeTag, &wire.Change{Generation: r.desc().Generation, Members: change})
	if r.raft.node.ProposeConfChange(conf) != nil {
		return false
	}
	r.changeProposed(r.noteProposed())
	l := r.raft.leader
	l.movedAt, l.settledAt = r.host.Now(), r.host.Now()+unsettledFor
	if step.Action == placement.Remove && !r.desc().OnStore(step.Store).Leaving {
		l.failed = append(l.failed[max(0, len(l.failed)+1-maxFailed):], step.Store)
	}
	r.logger().Info("changing members", "change", change.Kind.String(), "store", step.Store, "outgoing", step.Outgoing, "reason", step.Reason)
	return true
}

var memberChangeKinds = map[placement.Action]wire.MemberChange_Kind{
	placement.AddLearner: wire.MemberChange_ADD_LEARNER,
	placement.EnterJoint: wire.MemberChange_ENTER_JOINT,
	placement.LeaveJoint: wire.MemberChange_LEAVE_JOINT,
	placement.Remove:     wire.MemberChange_REMOVE_LEARNER,
}

// confChange puts a change in Raft's terms. It returns nil if the layout does not allow it.
//
// Even one voter is added or removed through a joint configuration. Otherwise a replica
// could be two configurations behind, and take a restored disk for part of a wide quorum (R19).
func (r *Replica) confChange(c *wire.MemberChange) *raftpb.ConfChangeV2 {
	desc, conf := r.desc(), &raftpb.ConfChangeV2{}
	add := func(kind raftpb.ConfChangeType, replica uint64) {
		conf.Changes = append(conf.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &replica})
	}
	switch m, outgoing := desc.OnStore(c.Store), desc.OnStore(c.Outgoing); {
	case r.reshaping(), desc.Joint() != (c.Kind == wire.MemberChange_LEAVE_JOINT):
		return nil
	case c.Kind == wire.MemberChange_LEAVE_JOINT:
	case c.Kind == wire.MemberChange_ADD_LEARNER && m == nil:
		add(raftpb.ConfChangeAddLearnerNode, desc.NextReplica)
	case c.Kind == wire.MemberChange_REMOVE_LEARNER && m.GetLearner():
		add(raftpb.ConfChangeRemoveNode, m.Replica)
	case c.Kind == wire.MemberChange_ENTER_JOINT && maySwap(desc, c):
		conf.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		if m != nil {
			add(raftpb.ConfChangeAddNode, m.Replica)
		}
		if outgoing != nil {
			add(raftpb.ConfChangeAddLearnerNode, outgoing.Replica)
		}
	default:
		return nil
	}
	return conf
}

// maySwap reports whether the change names a new learner, a voter or both, and leaves a voter.
func maySwap(desc *seampb.Descriptor, c *wire.MemberChange) bool {
	incoming, outgoing := desc.OnStore(c.Store), desc.OnStore(c.Outgoing)
	joins, leaves := incoming.GetLearner() && !incoming.Leaving, outgoing != nil && !outgoing.Learner
	return joins == (c.Store != 0) && leaves == (c.Outgoing != 0) && (joins || leaves && len(Voters(desc)) > 1)
}

func (r *Replica) applyMemberChange(c *wire.Change) {
	change := c.Members
	conf := r.confChange(change)
	if conf == nil || c.Generation != r.desc().Generation {
		return
	}
	layout := r.nextGeneration()
	changeMembers(layout, change)
	r.raft.node.ApplyConfChange(conf)
	r.raft.strangers = nil
	r.host.LogBatch().SetMeta(r.log, r.meta) // or a restart would count votes by the old members
	if !r.leads() || !r.votes() {
		return
	}
	r.trackMembers()
	if change.Kind == wire.MemberChange_REMOVE_LEARNER {
		r.tell(change.Store, r.rangeID, &wire.Control{News: &seampb.Route{Range: layout.Range, Leader: r.env.Store, Term: r.meta.Term}})
	}
}

func changeMembers(layout *wire.RangeState, change *wire.MemberChange) {
	desc := layout.Range
	desc.Heading = change.Heading
	switch member := desc.OnStore(change.Store); change.Kind {
	case wire.MemberChange_ADD_LEARNER:
		desc.Members = append(desc.Members, &seampb.Member{Store: change.Store, Replica: desc.NextReplica, Learner: true})
		desc.NextReplica++
	case wire.MemberChange_ENTER_JOINT:
		if member != nil {
			member.Learner, member.Joining = false, true
		}
		if outgoing := desc.OnStore(change.Outgoing); outgoing != nil {
			outgoing.Leaving = true
		}
	case wire.MemberChange_LEAVE_JOINT:
		for _, m := range desc.Members {
			m.Learner, m.Joining = m.Learner || m.Leaving, false
		}
	case wire.MemberChange_REMOVE_LEARNER:
		if member.Replica == layout.Diverged {
			layout.Diverged = 0
		}
		layout.Incarnations.Set(member.Replica, 0)
		desc.Members = slices.DeleteFunc(desc.Members, func(m *seampb.Member) bool { return m == member })
	}
}

// learnChange commits a change of generation that is in the log, if a
// descriptor shows that it was committed. Raft cannot be left to: on that same proof
// a removed voter leaves and a merged right range stops, and without them the entry
// may never reach a majority again.
func (r *Replica) learnChange() {
	newer := r.superseded(r.meta.Start, r.desc().GetGeneration())
	if newer.GetId() != r.rangeID {
		return
	}
	switch at := (&wire.Position{Index: newer.ChangeIndex, Term: newer.ChangeTerm}); {
	case !r.leads():
		r.learnCommitted(at)
	case at.Index > r.meta.Commit && r.holds(at) && r.host.Now() >= r.raft.leader.since+commitOverdue:
		r.abdicate(at.Index) // Raft lets nobody tell a leader what is committed
	}
}

// removed reports whether the replica has applied its own removal.
func (r *Replica) removed() bool { return r.layout != nil && r.memberStore(r.id) == 0 }

func (r *Replica) handOver(replica uint64) bool {
	l := r.raft.leader
	if f := l.follower(replica); f == nil || !r.caughtUp(f) || r.layout.Merge != nil {
		return false
	}
	l.fences = fences{}
	r.proposeWaitingWrites()
	l.handingOver, l.handOverBy = replica, r.host.Now()+handOverTimeout
	r.raft.node.TransferLeader(replica)
	r.host.Schedule(r)
	r.tendIn(handOverTimeout)
	return true
}

// failedHandOvers spaces out the attempts on a follower that is too slow to take over.
// Each pauses writes, so one after another would stop the range.
type failedHandOvers struct {
	count   int
	retryAt time.Duration
}

func (h *failedHandOvers) note(now time.Duration) {
	const longestShift = 7
	h.count, h.retryAt = h.count+1, now+handOverTimeout<<min(h.count, longestShift)
}

func (r *Replica) checkHandOver() {
	l := r.raft.leader
	switch {
	case l.handingOver == 0:
	case r.host.Now() < l.handOverBy:
		r.tendIn(l.handOverBy - r.host.Now())
	default:
		r.logger().Info("the hand-over timed out", "replica", l.handingOver)
		if f := l.follower(l.handingOver); f != nil {
			f.handOvers.note(r.host.Now())
		}
		l.handingOver = 0
		r.raft.node.TransferLeader(r.id) // this calls it off
		r.unpark()
	}
}

// takeOver campaigns at the leader's request, once all that is committed is applied.
// Raft would ignore the request while a change of members is not, and the range
// would pause until handOverTimeout; and any other backlog would pause it afterwards.
func (r *Replica) takeOver() {
	if g := r.raft; g != nil && g.summons != nil && r.applied.index >= r.meta.Commit {
		r.stepWire(g.summons)
		g.summons = nil
	}
}
