package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// followerCheck is how often a leader looks at followers that are not up to
	// date. It is also the most that a commit notice is put off, in the hope that
	// it can ride on the next frame.
	followerCheck = 100 * time.Millisecond
	// maxBeatSkip spaces out the heartbeats to a follower that never answers.
	maxBeatSkip = 5
	// neededFor is how long a follower is pressed at its own request, which it repeats while it is in the way.
	neededFor = 5 * time.Second
)

// leader is what a replica knows only while it leads, for one term.
type leader struct {
	since time.Duration
	// firstIndex is the term's first entry.
	firstIndex uint64
	// unapplied is the size of the term's entries that are yet to be applied.
	unapplied int
	// quorum is whether enough of the voters' stores answer, and full whether too
	// few of those have room.
	quorum, full bool
	// reviewing is set until the next Advance has looked for incarnations to record, and
	// advancing while Advance gathers entries.
	reviewing, advancing bool
	followers            []*follower
	// transferee is the replica that is being asked to take over, or 0.
	transferee uint64
	// While the range is full, stuckSince is when its commit index was first seen to stand at stuckAt, or 0.
	stuckAt    uint64
	stuckSince time.Duration
	// checkAt is the next look at the followers; 0 while the range is quiescent.
	checkAt             time.Duration
	leadershipCheckedAt time.Duration
	// recountAt is set while a quorum waits for the notes of its trust.
	recountAt time.Duration
	// Followers are told at once of commits up to hurry.
	hurry uint64
	// awaitsReplay is set from AwaitReplay until ResumeReplay.
	awaitsReplay bool
	// keptUntold is set if a link has told one follower of a commit that another still lacked.
	keptUntold bool
	// The term's first two followers lie in room, and the list in listRoom.
	roomUsed int
	listRoom [4]*follower
	room     [2]follower
}

type follower struct {
	replica, store, incarnation uint64
	flow
	// advancedAt is when it was last seen to get anywhere.
	advancedAt time.Duration
	// told and toldKept are the commit index and the group's kept index, as last sent.
	told, toldKept uint64
	// pressed is set while its disk is unwell, and nothing commits without it: in this
	// range or, until neededUntil, in one that it is in the way of.
	pressed     bool
	neededUntil time.Duration
	// It is stalled if it matches no more than at the last check, and less than
	// the log held then.
	checkedMatch, checkedLast uint64
	unanswered                int
	// silent is set once it has been left behind for that, until its store answers.
	silent bool
	// fetching is set while old entries are fetched for it from the disk. The last fetch began at fetched.
	fetching bool
	fetched  uint64
	// askedAt is when it was last asked to stand without the log's tail, or 0.
	askedAt time.Duration

	catchUp
}

// beginLeading appends an entry, since only one of its own term lets a leader commit.
func (g *Group) beginLeading() {
	first := g.log.lastIndex() + 1
	g.leader = &leader{since: g.clock.Now(), firstIndex: first, hurry: first}
	g.leader.followers = g.leader.listRoom[:0]
	g.appendToLog(first, g.log.meta.Term, g.firstEntry())
	g.owner.Elected()
	g.env.Counters.Elections.Add(1)
	g.logger().Debug("leading", "term", g.log.meta.Term)
	g.trackMembers()
}

// trackMembers brings the followers into line with the descriptor.
func (g *Group) trackMembers() {
	l, desc := g.leader, g.config.desc()
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return desc.Replica(f.replica) == nil })
	for _, m := range desc.Members {
		if m.Replica != g.id && l.follower(m.Replica) == nil {
			*l.addFollower() = follower{replica: m.Replica, store: m.Store, flow: flow{next: g.log.lastIndex()}, advancedAt: g.clock.Now()}
		}
	}
	if !g.config.isVoter(l.transferee) {
		l.transferee = 0
	}
	g.countQuorum()
	g.reviewIncarnations()
	g.watchFollowers()
}

func (l *leader) addFollower() (f *follower) {
	if l.roomUsed < len(l.room) {
		f, l.roomUsed = &l.room[l.roomUsed], l.roomUsed+1
	} else {
		f = new(follower)
	}
	l.followers = append(l.followers, f)
	return f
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
	f := g.leader.follower(g.config.desc().OnStore(c.Store).Replica)
	if f == nil {
		return
	}
	if c.Restarted {
		f.rationing = rationing{} // if it is behind now, that is not for being slow
	}
	if c.Health == peers.Silent || c.Restarted {
		f.endSpell(g.clock.Now())
		if f.interrupt(); !f.offered {
			f.holdUntil = 0
		}
	}
	if c.Health != peers.Silent {
		f.unanswered, f.silent = 0, false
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
	g.watchFollowersFrom(g.clock.Now())
}

func (g *Group) watchFollowersFrom(since time.Duration) {
	if l := g.leader; l.checkAt == 0 {
		l.checkAt = max(since+followerCheck, g.clock.Now())
		g.clock.WakeAt(l.checkAt)
	}
}

func (g *Group) tickFollowers() {
	l := g.leader
	if l.checkAt == 0 || !g.clock.Due(l.checkAt) {
		return
	}
	l.checkAt, l.keptUntold = 0, false
	g.Truncate()
	last := g.log.lastIndex()
	for _, f := range l.followers {
		// One that has restarted may have lost what it matched, and may not know of the range.
		behind := f.match < last || !f.flowing
		if behind && g.leavesBehind(f) {
			f.checkedLast = last // or it would count as caught up on its return, with what the log held when it left
			continue             // its return will unquiesce the range
		}
		if f.match == f.checkedMatch && (f.match < f.checkedLast || f.match == last && !f.flowing) {
			if f.unanswered++; f.unanswered <= 3 || f.unanswered%maxBeatSkip == 0 {
				g.heartbeat(f.replica)
			}
		}
		f.checkedMatch, f.checkedLast = f.match, last
		if l.awaitsReplay && f.match < g.log.applied.Index && g.log.meta.Commit < last && g.Needs(f.store) {
			g.host.HurryReplay()
		}
		g.notify(f)
		g.considerSnapshot(f)
		if behind || f.told < last {
			g.watchFollowers()
		}
	}
	g.shedTail()
	g.noteCondition()
}

// leavesBehind reports whether to stop trying to bring a follower up to date. One
// whose disk is stalled or exhausted is pressed only if some range has no majority without it.
func (g *Group) leavesBehind(f *follower) bool {
	health := g.env.Peers.Health(f.store)
	f.silent = health == peers.Silent
	unwell := health == peers.Sick || health == peers.Exhausted
	f.pressed = unwell && (g.clock.Now() < f.neededUntil || !g.config.desc().Replica(f.replica).Learner && !g.tally.enoughAtLeast(peers.Healthy))
	return health != peers.Healthy && !f.pressed
}

// takePoke answers a follower that asks for a heartbeat.
func (g *Group) takePoke(m *wire.Message) {
	if f := g.leader.follower(m.From); f != nil && m.Pressing {
		f.neededUntil = g.clock.Now() + neededFor
		g.watchFollowers()
	}
	g.heartbeat(m.From)
}

func (g *Group) heartbeat(replica uint64) {
	if f := g.leader.follower(replica); f != nil {
		m := g.commitNotice(f)
		m.Kind = wire.Message_HEARTBEAT
		g.config.introduce(m)
		g.config.send(m)
	}
}

func (g *Group) notify(f *follower) {
	if min(f.match, g.log.meta.Commit) > f.told || f.flowing && g.log.kept > f.toldKept {
		g.config.send(g.commitNotice(f))
	}
}

func (g *Group) commitNotice(f *follower) *wire.Message {
	f.told, f.toldKept = min(f.match, g.log.meta.Commit), g.log.kept
	return &wire.Message{Kind: wire.Message_NOTICE, To: f.replica, Term: g.log.meta.Term, Commit: f.told, Kept: f.toldKept, ToIncarnation: f.incarnation}
}

// HurryNotices sends commit notices without delay, until the followers know that everything
// proposed so far is committed.
func (g *Group) HurryNotices() {
	l := g.leader
	l.hurry = g.log.lastIndex()
	for _, f := range l.followers {
		if f.told < min(f.match, g.log.meta.Commit) {
			g.notify(f)
		}
	}
}

// reviewIncarnations has the leader compare its log with the stores that it hears.
func (g *Group) reviewIncarnations() {
	g.leader.reviewing = true
	g.advanceSoon()
}
