package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// followerCheck is how often a leader looks at followers that are not up to
	// date. It is also the most that a commit notice is put off, in the hope that
	// it can ride on the next append.
	followerCheck = 100 * time.Millisecond
	// maxBeatSkip spaces out the heartbeats to a follower that never answers.
	maxBeatSkip = 8
)

// leader is what a replica knows only while it leads, for one term.
type leader struct {
	term  uint64
	since time.Duration
	// firstIndex is the term's first entry. lastIndex includes those proposed since the last Advance.
	firstIndex, lastIndex uint64
	// The newest entry of writes is at newestIndex, and would raise last to newestProposed.
	newestIndex    uint64
	newestProposed int64
	// quorum is whether enough of the voters' stores answer, and full whether too few of those have room.
	quorum, full bool
	// withholding is set while Raft has not been shown some acknowledgement, and
	// reviewing until the next Advance has looked for incarnations to record.
	withholding, reviewing bool
	self                   acknowledger
	followers              []*follower
	// checkAt is the next look at the followers; 0 while the range sleeps.
	checkAt   time.Duration
	doubtedAt time.Duration
	// Followers are told at once of commits up to hurry.
	hurry uint64
	// awaitsReplay is set from AwaitReplay until ResumeReplay.
	awaitsReplay bool
	fences       fences

	chores
}

type follower struct {
	acknowledger
	store uint64
	// advancedAt is when it was last seen to get anywhere.
	advancedAt time.Duration
	// told and toldKept are the commit index and the log's floor, as last sent.
	told, toldKept uint64
	// flowing is set while its appends are being accepted.
	flowing bool
	// pressed is set while its disk is unwell, and nothing commits without it.
	pressed   bool
	handOvers failedHandOvers
	// asked is set from a heartbeat's answer until Raft's reaction is sent.
	asked bool
	// It is stalled if it matches no more than at the last check, and less than
	// the log held then.
	checkedMatch, checkedLast uint64
	unanswered                int

	catchUp
}

func (r *Replica) beginLeading() {
	// Raft appended an entry on winning, and the log has it by now.
	r.raft.leader = &leader{term: r.meta.Term, since: r.host.Now(), firstIndex: r.log.LastIndex(), lastIndex: r.log.LastIndex()}
	r.raft.leader.self = acknowledger{replica: r.id, incarnation: r.env.Incarnation}
	r.raft.leader.hurry, r.raft.leader.settledAt = r.log.LastIndex(), r.host.Now()+tendInterval/2
	r.env.Counters.Elections.Add(1)
	r.logger().Debug("leading", "term", r.meta.Term)
	r.trackMembers()
}

// trackMembers brings the followers into line with the descriptor.
func (r *Replica) trackMembers() {
	l, desc := r.raft.leader, r.desc()
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return desc.Replica(f.replica) == nil })
	for _, m := range desc.Members {
		if m.Replica != r.id && l.follower(m.Replica) == nil {
			l.followers = append(l.followers, &follower{acknowledger: acknowledger{replica: m.Replica}, store: m.Store, advancedAt: r.host.Now()})
		}
	}
	r.countQuorum()
	r.reviewIncarnations()
	r.watchFollowers()
}

func (r *Replica) countQuorum() {
	l := r.raft.leader
	l.quorum = r.quorumReachable()
	l.full = l.quorum && r.lacksRoom()
}

func (l *leader) follower(replica uint64) *follower {
	for _, f := range l.followers {
		if f.replica == replica {
			return f
		}
	}
	return nil
}

func (r *Replica) followerChanged(c peers.Change) {
	defer r.noteCondition()
	r.countQuorum()
	f := r.raft.leader.follower(r.desc().OnStore(c.Store).Replica)
	if f == nil {
		return
	}
	if c.Health == peers.Silent || c.Restarted {
		f.flowing = false
		r.raft.node.ReportUnreachable(f.replica)
	}
	if c.Health != peers.Silent {
		f.unanswered = 0
		r.reviewIncarnations()
		r.heartbeat(f.replica)
		r.watchFollowers()
	}
}

// Doubt has a leader that was not vouched for find out whether it was deposed.
// Call it on the worker.
func (r *Replica) Doubt() {
	if !r.leads() {
		return
	}
	if l := r.raft.leader; r.host.Now() >= l.doubtedAt+followerCheck {
		l.doubtedAt = r.host.Now()
		for _, f := range l.followers {
			r.heartbeat(f.replica)
		}
	}
}

// watchFollowers wakes the range until its followers are up to date.
func (r *Replica) watchFollowers() {
	if l := r.raft.leader; l.checkAt == 0 {
		l.checkAt = r.host.Now() + followerCheck
		r.wakeAt(l.checkAt)
	}
}

func (r *Replica) tickFollowers() {
	l := r.raft.leader
	if l.checkAt == 0 || !r.due(l.checkAt) {
		return
	}
	l.checkAt = 0
	r.truncateLog()
	for _, f := range l.followers {
		// One that has restarted may have lost what it matched, and may not know of the range.
		behind := f.match < l.lastIndex || !f.flowing
		if behind && r.leavesBehind(f) {
			continue // its return will wake the range
		}
		if f.match == f.checkedMatch && (f.match < f.checkedLast || f.match == l.lastIndex && !f.flowing) {
			if f.unanswered++; f.unanswered <= 3 || f.unanswered%maxBeatSkip == 0 {
				r.heartbeat(f.replica)
			}
		}
		f.checkedMatch, f.checkedLast = f.match, l.lastIndex
		r.notify(f)
		r.considerSnapshot(f)
		if behind || f.told < l.lastIndex {
			r.watchFollowers()
		}
	}
	r.noteCondition()
}

// leavesBehind reports whether to stop trying to bring a follower up to date. One
// whose disk is stalled or exhausted is pressed only if there is no majority without it.
func (r *Replica) leavesBehind(f *follower) bool {
	health := r.env.Peers.Health(f.store)
	unwell := health == peers.Sick || health == peers.Exhausted
	f.pressed = unwell && !r.desc().Replica(f.replica).Learner && !r.enoughAtLeast(peers.Healthy)
	return health != peers.Healthy && !f.pressed
}

// enoughAtLeast reports whether the members in that health, or better, can commit by themselves.
func (r *Replica) enoughAtLeast(health peers.Health) bool {
	return r.members().Majority(r.membersAtLeast(health) & r.members().Where(func(m quorum.Member) bool {
		return m.Incarnation == r.env.Peers.Incarnation(m.Store)
	}))
}

func (r *Replica) heartbeat(replica uint64) {
	if f := r.raft.leader.follower(replica); f != nil {
		m := r.commitNotice(f)
		m.Kind, m.Type = wire.Message_RAFT, uint32(raftpb.MsgHeartbeat)
		r.introduce(m)
		r.send(m)
	}
}

func (r *Replica) notify(f *follower) {
	if min(f.match, r.meta.Commit) > f.told || f.flowing && r.raft.kept > f.toldKept {
		r.send(r.commitNotice(f))
	}
}

func (r *Replica) commitNotice(f *follower) *wire.Message {
	f.told, f.toldKept = min(f.match, r.meta.Commit), r.raft.kept
	m := wire.NewMessage()
	m.Kind, m.To, m.Term, m.Commit, m.Kept = wire.Message_NOTICE, f.replica, r.meta.Term, f.told, f.toldKept
	m.ToIncarnation = f.incarnation
	return m
}

// hurryNotices has followers told without delay, until they know that index is committed.
func (r *Replica) hurryNotices(index uint64) {
	l := r.raft.leader
	l.hurry = max(l.hurry, index)
	for _, f := range l.followers {
		if f.told < min(f.match, r.meta.Commit) {
			r.notify(f)
		}
	}
}

// worthSending drops the appends that only carry a commit index, which would be
// half of all messages, and withholds entries from a stuck follower (R8).
func (r *Replica) worthSending(m *raftpb.Message) bool {
	if !r.leads() {
		return false
	}
	l := r.raft.leader
	f := l.follower(m.GetTo())
	if f == nil {
		return false
	}
	asked := f.asked
	f.asked = false
	if f.stuck != 0 && m.GetIndex()+uint64(len(m.Entries)) >= f.stuck {
		m.Entries = m.Entries[:max(f.stuck-1, m.GetIndex())-m.GetIndex()]
		return len(m.Entries) > 0 || asked && m.GetIndex() < f.stuck
	}
	return len(m.Entries) > 0 || asked || f.flowing && f.told < min(l.hurry, m.GetCommit())
}

func (r *Replica) annotateAppend(m *wire.Message) {
	f := r.raft.leader.follower(m.To)
	m.Kept, m.Pressing = r.raft.kept, f.pressed
	if !f.flowing {
		r.introduce(m)
		return
	}
	f.told, f.toldKept = max(f.told, min(m.Commit, m.Index+uint64(len(m.Entries)))), m.Kept
}

func (r *Replica) stepFromFollower(from Sender, m *wire.Message) {
	l := r.raft.leader
	if l == nil || m.Term != l.term {
		r.stepWire(m)
		return
	}
	f := l.follower(m.From)
	if f == nil || m.Index > l.lastIndex {
		return
	}
	if f.incarnation != from.Incarnation {
		r.followIncarnation(f, from.Incarnation)
	}
	f.unanswered = 0
	r.noteStuck(f, m.Stuck)
	m.Context = nil
	switch {
	case m.RaftType() == raftpb.MsgHeartbeatResp:
		r.stepWire(m)
		f.asked = f.match < l.lastIndex || !f.flowing
		if f.asked && r.logTooShort(f) {
			r.probeLogStart(f)
		}
	case m.Reject && f.match < m.Index && m.Index <= f.counted:
		// Raft forgets what a follower has matched only between terms.
		r.logger().Warn("a follower's disk is an old copy: it lacks entries that it acknowledged", "store", f.store)
		r.abdicate(0)
		return
	case m.Reject:
		r.stepWire(m)
		f.flowing = f.flowing && m.Index <= f.match // Raft ignores a late one too
		if f.neededAt == 0 && r.logTooShort(f) {
			f.neededAt = r.host.Now()
			r.considerSnapshot(f)
		}
	default:
		if f.flowing = true; m.Index > f.match {
			f.match, f.advancedAt = m.Index, r.host.Now()
		}
		if f.match+1 >= r.log.FirstIndex() {
			f.neededAt = 0
		}
		r.takeAck(&f.acknowledger, m.Index)
	}
	r.watchFollowers()
}

// followIncarnation stops counting on what an earlier incarnation acknowledged.
func (r *Replica) followIncarnation(f *follower, incarnation uint64) {
	if f.incarnation != 0 {
		f.match, f.told, f.flowing = 0, 0, false
		r.raft.node.ReportUnreachable(f.replica)
	}
	f.incarnation = incarnation
	if !r.members().Full(f.replica, incarnation) {
		r.reviewIncarnations()
	}
}

// logTooShort reports whether the next entry for a follower has been truncated.
func (r *Replica) logTooShort(f *follower) (short bool) {
	r.raft.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		short = short || id == f.replica && p.Next < r.log.FirstIndex()
	})
	return short
}

// probeLogStart asks whether a follower can do without a snapshot after all, as
// it can once it has applied a split. Raft would not ask again.
func (r *Replica) probeLogStart(f *follower) {
	start := r.logStart()
	r.send(&wire.Message{Type: uint32(raftpb.MsgApp), To: f.replica, Term: r.meta.Term, Index: start.Index, LogTerm: start.Term})
}

func (r *Replica) logStart() *wire.Position {
	index := r.log.FirstIndex() - 1
	term, _ := r.log.Term(index) // a log always knows this one
	return &wire.Position{Index: index, Term: term}
}
