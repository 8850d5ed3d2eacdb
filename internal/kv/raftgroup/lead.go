package raftgroup

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/peers"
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
	// quorum is whether enough of the voters' stores answer, and full whether too
	// few of those have room.
	quorum, full bool
	// withholding is set while Raft has not been shown some acknowledgement, and
	// reviewing until the next Advance has looked for incarnations to record.
	withholding, reviewing bool
	self                   acknowledger
	followers              []*follower
	// checkAt is the next look at the followers; 0 while the range is quiescent.
	checkAt             time.Duration
	leadershipCheckedAt time.Duration
	// Followers are told at once of commits up to hurry.
	hurry uint64
	// awaitsReplay is set from AwaitReplay until ResumeReplay.
	awaitsReplay bool
}

type follower struct {
	acknowledger
	store uint64
	// advancedAt is when it was last seen to get anywhere.
	advancedAt time.Duration
	// told and toldKept are the commit index and the group's kept index, as last sent.
	told, toldKept uint64
	// flowing is set while its appends are being accepted.
	flowing bool
	// pressed is set while its disk is unwell, and nothing commits without it.
	pressed bool
	// asked is set from a heartbeat's answer until Raft's reaction is sent.
	asked bool
	// It is stalled if it matches no more than at the last check, and less than
	// the log held then.
	checkedMatch, checkedLast uint64
	unanswered                int

	catchUp
}

func (g *Group) beginLeading() {
	// Raft appended an entry on winning, and the log has it by now.
	first := g.log.LastIndex()
	g.leader = &leader{
		term: g.meta.Term, since: g.clock.Now(), firstIndex: first, lastIndex: first, hurry: first,
		self: acknowledger{replica: g.id, incarnation: g.env.Incarnation},
	}
	g.owner.Elected()
	g.env.Counters.Elections.Add(1)
	g.logger().Debug("leading", "term", g.meta.Term)
	g.trackMembers()
}

// trackMembers brings the followers into line with the descriptor.
func (g *Group) trackMembers() {
	l, desc := g.leader, g.desc()
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return desc.Replica(f.replica) == nil })
	for _, m := range desc.Members {
		if m.Replica != g.id && l.follower(m.Replica) == nil {
			l.followers = append(l.followers, &follower{
				acknowledger: acknowledger{replica: m.Replica}, store: m.Store, advancedAt: g.clock.Now(),
			})
		}
	}
	g.countQuorum()
	g.reviewIncarnations()
	g.watchFollowers()
}

func (l *leader) follower(replica uint64) *follower {
	for _, f := range l.followers {
		if f.replica == replica {
			return f
		}
	}
	return nil
}

func (g *Group) followerChanged(c peers.Change) {
	defer g.noteCondition()
	g.countQuorum()
	f := g.leader.follower(g.desc().OnStore(c.Store).Replica)
	if f == nil {
		return
	}
	if c.Health == peers.Silent || c.Restarted {
		f.flowing = false
		g.node.ReportUnreachable(f.replica)
	}
	if c.Health != peers.Silent {
		f.unanswered = 0
		g.reviewIncarnations()
		g.heartbeat(f.replica)
		g.watchFollowers()
	}
}

// CheckLeadership has a leader whose ReadIndex failed find out whether it was deposed.
func (g *Group) CheckLeadership() {
	if !g.Leads() {
		return
	}
	if l := g.leader; g.clock.Now() >= l.leadershipCheckedAt+followerCheck {
		l.leadershipCheckedAt = g.clock.Now()
		for _, f := range l.followers {
			g.heartbeat(f.replica)
		}
	}
}

// watchFollowers unquiesces the range until its followers are up to date.
func (g *Group) watchFollowers() {
	if l := g.leader; l.checkAt == 0 {
		l.checkAt = g.clock.Now() + followerCheck
		g.clock.WakeAt(l.checkAt)
	}
}

func (g *Group) tickFollowers() {
	l := g.leader
	if l.checkAt == 0 || !g.clock.Due(l.checkAt) {
		return
	}
	l.checkAt = 0
	g.Truncate()
	for _, f := range l.followers {
		// One that has restarted may have lost what it matched, and may not know of the range.
		behind := f.match < l.lastIndex || !f.flowing
		if behind && g.leavesBehind(f) {
			continue // its return will unquiesce the range
		}
		if f.match == f.checkedMatch && (f.match < f.checkedLast || f.match == l.lastIndex && !f.flowing) {
			if f.unanswered++; f.unanswered <= 3 || f.unanswered%maxBeatSkip == 0 {
				g.heartbeat(f.replica)
			}
		}
		f.checkedMatch, f.checkedLast = f.match, l.lastIndex
		g.notify(f)
		g.considerSnapshot(f)
		if behind || f.told < l.lastIndex {
			g.watchFollowers()
		}
	}
	g.noteCondition()
}

// leavesBehind reports whether to stop trying to bring a follower up to date. One
// whose disk is stalled or exhausted is pressed only if there is no majority without it.
func (g *Group) leavesBehind(f *follower) bool {
	health := g.env.Peers.Health(f.store)
	unwell := health == peers.Sick || health == peers.Exhausted
	f.pressed = unwell && !g.desc().Replica(f.replica).Learner && !g.enoughAtLeast(peers.Healthy)
	return health != peers.Healthy && !f.pressed
}

func (g *Group) heartbeat(replica uint64) {
	if f := g.leader.follower(replica); f != nil {
		m := g.commitNotice(f)
		m.Kind, m.Type = wire.Message_RAFT, uint32(raftpb.MsgHeartbeat)
		g.introduce(m)
		g.send(m)
	}
}

func (g *Group) notify(f *follower) {
	if min(f.match, g.meta.Commit) > f.told || f.flowing && g.kept > f.toldKept {
		g.send(g.commitNotice(f))
	}
}

func (g *Group) commitNotice(f *follower) *wire.Message {
	f.told, f.toldKept = min(f.match, g.meta.Commit), g.kept
	m := wire.NewMessage()
	m.Kind, m.To, m.Term, m.Commit, m.Kept = wire.Message_NOTICE, f.replica, g.meta.Term, f.told, f.toldKept
	m.ToIncarnation = f.incarnation
	return m
}

// HurryNotices sends commit notices without delay, until the followers know that everything
// proposed so far is committed.
func (g *Group) HurryNotices() {
	l := g.leader
	l.hurry = l.lastIndex
	for _, f := range l.followers {
		if f.told < min(f.match, g.meta.Commit) {
			g.notify(f)
		}
	}
}

// worthSending drops the appends that only carry a commit index, which would be
// half of all messages, and withholds entries from a stuck follower (R8).
func (g *Group) worthSending(m *raftpb.Message) bool {
	if !g.Leads() {
		return false
	}
	l := g.leader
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

func (g *Group) annotateAppend(m *wire.Message) {
	f := g.leader.follower(m.To)
	m.Kept, m.Pressing = g.kept, f.pressed
	if !f.flowing {
		g.introduce(m)
		return
	}
	f.told, f.toldKept = max(f.told, min(m.Commit, m.Index+uint64(len(m.Entries)))), m.Kept
}

func (g *Group) stepFromFollower(from Sender, m *wire.Message) {
	l := g.leader
	if l == nil || m.Term != l.term {
		g.stepWire(m)
		return
	}
	f := l.follower(m.From)
	if f == nil || m.Index > l.lastIndex {
		return
	}
	if f.incarnation != from.Incarnation {
		g.followIncarnation(f, from.Incarnation)
	}
	f.unanswered = 0
	g.noteStuck(f, m.Stuck)
	m.Context = nil
	switch {
	case m.RaftType() == raftpb.MsgHeartbeatResp:
		g.stepWire(m)
		f.asked = f.match < l.lastIndex || !f.flowing
		if f.asked && g.logTooShort(f) {
			g.probeLogStart(f)
		}
	case m.Reject && f.match < m.Index && m.Index <= f.counted:
		// Raft forgets what a follower has matched only between terms.
		g.logger().Warn("a follower's disk is an old copy: it lacks entries that it acknowledged", "store", f.store)
		g.stepDown(0)
		return
	case m.Reject:
		g.stepWire(m)
		f.flowing = f.flowing && m.Index <= f.match // Raft ignores a late one too
		if f.neededAt == 0 && g.logTooShort(f) {
			f.neededAt = g.clock.Now()
			g.considerSnapshot(f)
		}
	default:
		if f.flowing = true; m.Index > f.match {
			f.match, f.advancedAt = m.Index, g.clock.Now()
		}
		if f.match+1 >= g.log.FirstIndex() {
			f.neededAt = 0
		}
		g.takeAck(&f.acknowledger, m.Index)
	}
	g.watchFollowers()
}

// followIncarnation stops counting on what an earlier incarnation acknowledged.
func (g *Group) followIncarnation(f *follower, incarnation uint64) {
	if f.incarnation != 0 {
		f.match, f.told, f.flowing = 0, 0, false
		g.node.ReportUnreachable(f.replica)
	}
	f.incarnation = incarnation
	if !g.members.Full(f.replica, incarnation) {
		g.reviewIncarnations()
	}
}
