package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/peers"
	"github.com/seamkv/seam/internal/placement"
	"github.com/seamkv/seam/internal/wire"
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
		Bytes:   r.size().Stored, Dying: r.dying(),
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
		member := placement.Member{Store: m.Store, Learner: m.Learner, Reachable: true, CaughtUp: true, Outvoted: m.Replica == r.layout.Outvoted}
		if f := l.follower(m.Replica); f != nil {
			member.Reachable = r.env.Peers.Health(m.Store) == peers.Healthy
			member.CaughtUp = member.Reachable && r.caughtUp(f)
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
	return Voters(desc)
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
	return f.flowing && f.stuck == 0 && f.match+1 >= r.log.FirstIndex() && fresh
}

// takeStep reports whether it set a step going.
func (r *Replica) takeStep(step placement.Step) bool {
	if step.Action == placement.Stay || r.changing() {
		return false
	}
	if step.Action == placement.Transfer {
		return r.handOver(r.desc().OnStore(step.Store).Replica)
	}
	change := &wire.MemberChange{Kind: memberChangeKinds[step.Action], Store: step.Store, Heading: step.Heading}
	if store, ok := r.env.Cluster().Store(step.Store); ok {
		change.Life = store.Life
	}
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
	if step.Action == placement.Remove && r.desc().OnStore(step.Store).Learner {
		l.failed = append(l.failed[max(0, len(l.failed)+1-maxFailed):], step.Store)
	}
	r.logger().Info("changing members", "change", change.Kind.String(), "store", step.Store, "reason", step.Reason)
	return true
}

var memberChangeKinds = map[placement.Action]wire.MemberChange_Kind{
	placement.AddLearner: wire.MemberChange_ADD_LEARNER,
	placement.Promote:    wire.MemberChange_PROMOTE,
	placement.Remove:     wire.MemberChange_REMOVE,
}

// confChange puts a change in Raft's terms. It returns nil if the layout does not allow it.
func (r *Replica) confChange(c *wire.MemberChange) *raftpb.ConfChangeV2 {
	var kind raftpb.ConfChangeType
	m := r.desc().OnStore(c.Store)
	id := m.GetReplica()
	switch {
	case r.reshaping():
		return nil
	case c.Kind == wire.MemberChange_ADD_LEARNER && m == nil:
		kind, id = raftpb.ConfChangeAddLearnerNode, r.desc().NextReplica
	case c.Kind == wire.MemberChange_PROMOTE && m.GetLearner():
		kind = raftpb.ConfChangeAddNode
	case c.Kind == wire.MemberChange_REMOVE && m != nil && (m.Learner || len(Voters(r.desc())) > 1):
		kind = raftpb.ConfChangeRemoveNode
	default:
		return nil
	}
	return &raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{{Type: &kind, NodeId: &id}}}
}

func (r *Replica) applyMemberChange(c *wire.Change) {
	change := c.Members
	conf := r.confChange(change)
	if conf == nil || c.Generation != r.desc().Generation {
		return
	}
	desc := r.editLayout().Range
	desc.Generation++
	desc.ChangeIndex, desc.ChangeTerm = r.applied.index, r.applied.term
	desc.Heading = change.Heading
	switch change.Kind {
	case wire.MemberChange_ADD_LEARNER:
		desc.Members = append(desc.Members, &seampb.Member{Store: change.Store, Replica: desc.NextReplica, Learner: true, Life: change.Life})
		desc.NextReplica++
	case wire.MemberChange_PROMOTE:
		desc.OnStore(change.Store).Learner = false
	case wire.MemberChange_REMOVE:
		if desc.OnStore(change.Store).Replica == r.layout.Outvoted {
			r.layout.Outvoted = 0
		}
		desc.Members = slices.DeleteFunc(desc.Members, func(m *seampb.Member) bool { return m.Store == change.Store })
	}
	r.raft.node.ApplyConfChange(conf)
	r.raft.strangers = nil
	r.host.LogBatch().SetMeta(r.log, r.meta) // or a restart would count votes by the old members
	if !r.leads() || r.removed() {
		return
	}
	r.trackMembers()
	if change.Kind == wire.MemberChange_REMOVE {
		r.tell(change.Store, r.rangeID, &wire.Control{News: &seampb.Route{Range: desc, Leader: r.env.Store, Term: r.meta.Term}})
	}
}

// learnChange commits a change of members or a merge that is in the log, if a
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
		// Raft lets nobody tell a leader what is committed, so it starts over as a follower.
		r.stopRaft()
		r.meta.Commit = max(r.meta.Commit, at.Index)
		r.host.LogBatch().SetMeta(r.log, r.meta)
		r.publish()
		r.Start()
	}
}

// removed reports whether the replica has applied its own removal.
func (r *Replica) removed() bool { return r.layout != nil && r.memberStore(r.id) == 0 }

func (r *Replica) handOver(replica uint64) bool {
	l := r.raft.leader
	if f := l.follower(replica); f == nil || !r.caughtUp(f) || r.layout.Merge != nil {
		return false
	}
	r.proposeWaitingWrites()
	l.handingOver, l.handOverBy = replica, r.host.Now()+handOverTimeout
	r.raft.node.TransferLeader(replica)
	r.host.Schedule(r)
	r.tendIn(handOverTimeout)
	return true
}

func (r *Replica) checkHandOver() {
	l := r.raft.leader
	switch {
	case l.handingOver == 0:
	case r.host.Now() < l.handOverBy:
		r.tendIn(l.handOverBy - r.host.Now())
	default:
		r.logger().Info("the hand-over timed out", "replica", l.handingOver)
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
		if !r.behindFloor() {
			r.stepWire(g.summons)
		}
		g.summons = nil
	}
}
