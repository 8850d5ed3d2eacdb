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

// Replicator is a leader's side of Raft. It sends each follower what it lacks, as entries or as a snapshot,
// and commits what the Tally says that enough of them have. It adds nothing to the log, and never changes the term.
//
// All that it knows holds for one term, and starts from nothing in the next. While the replica does not lead, it has no followers.
type Replicator struct {
	*wiring
	log    *Log
	config *Config
	tally  *Tally
	group  carrier
	leader
	condition condition
}

// A carrier is all that a Replicator asks of its group.
type carrier interface {
	// sendInFrame sends an append by the link to a store, which will bring its answer to the group.
	sendInFrame(store uint64, m *wire.Message)
	// Halt is for an entry that no follower would take.
	Halt(index uint64, why error)
}

// leader is what a replica knows only while it leads, for one term.
type leader struct {
	// term is 0 while it does not.
	term  uint64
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

func (r *Replicator) init(w *wiring, log *Log, config *Config, tally *Tally, group carrier) {
	r.wiring, r.log, r.config, r.tally, r.group = w, log, config, tally, group
}

// begin starts a term, whose first entry comes next. Call trackMembers once that is logged.
func (r *Replicator) begin() {
	first := r.log.lastIndex() + 1
	r.leader = leader{term: r.log.meta.Term, since: r.clock.Now(), firstIndex: first, hurry: first}
	r.followers = r.listRoom[:0]
}

func (r *Replicator) end() { r.leader = leader{} }

func (r *Replicator) leads() bool { return r.term != 0 }

// tick does whatever is due.
func (r *Replicator) tick() {
	if r.recountAt != 0 && r.clock.Due(r.recountAt) {
		r.recountAt = 0
		r.countAcks()
	}
	if r.tickFollowers(); r.config.paused != nil {
		r.giveWay()
	}
}

// trackMembers brings the followers into line with the descriptor.
func (r *Replicator) trackMembers() {
	desc := r.config.desc()
	r.followers = slices.DeleteFunc(r.followers, func(f *follower) bool { return desc.Replica(f.replica) == nil })
	for _, m := range desc.Members {
		if m.Replica != r.id && r.follower(m.Replica) == nil {
			*r.addFollower() = follower{replica: m.Replica, store: m.Store, flow: flow{next: r.log.lastIndex()}, advancedAt: r.clock.Now()}
		}
	}
	if !r.config.isVoter(r.transferee) {
		r.transferee = 0
	}
	r.countQuorum()
	r.reviewIncarnations()
	r.watchFollowers()
}

func (r *Replicator) addFollower() (f *follower) {
	if r.roomUsed < len(r.room) {
		f, r.roomUsed = &r.room[r.roomUsed], r.roomUsed+1
	} else {
		f = new(follower)
	}
	r.followers = append(r.followers, f)
	return f
}

func (r *Replicator) follower(replica uint64) *follower {
	for _, f := range r.followers {
		if f.replica == replica {
			return f
		}
	}
	return nil
}

func (r *Replicator) followerChanged(c peers.Change) {
	defer r.noteCondition()
	r.countQuorum()
	f := r.follower(r.config.desc().OnStore(c.Store).Replica)
	if f == nil {
		return
	}
	if c.Restarted {
		f.rationing = rationing{} // if it is behind now, that is not for being slow
	}
	if c.Health == peers.Silent || c.Restarted {
		f.endSpell(r.clock.Now())
		if f.interrupt(); !f.offered {
			f.holdUntil = 0
		}
	}
	if c.Health != peers.Silent {
		f.unanswered, f.silent = 0, false
		r.reviewIncarnations()
		r.heartbeat(f.replica)
		r.watchFollowers()
	}
}

// CheckLeadership has a leader whose ReadIndex failed find out whether it was deposed.
func (r *Replicator) CheckLeadership() {
	if !r.leads() {
		return
	}
	if r.clock.Now() >= r.leadershipCheckedAt+followerCheck {
		r.leadershipCheckedAt = r.clock.Now()
		for _, f := range r.followers {
			r.heartbeat(f.replica)
		}
	}
}

// watchFollowers unquiesces the range until its followers are up to date.
func (r *Replicator) watchFollowers() {
	r.watchFollowersFrom(r.clock.Now())
}

func (r *Replicator) watchFollowersFrom(since time.Duration) {
	if r.checkAt == 0 {
		r.checkAt = max(since+followerCheck, r.clock.Now())
		r.clock.WakeAt(r.checkAt)
	}
}

func (r *Replicator) tickFollowers() {
	if r.checkAt == 0 || !r.clock.Due(r.checkAt) {
		return
	}
	r.checkAt, r.keptUntold = 0, false
	r.truncate()
	last := r.log.lastIndex()
	for _, f := range r.followers {
		// One that has restarted may have lost what it matched, and may not know of the range.
		behind := f.match < last || !f.flowing
		if behind && r.leavesBehind(f) {
			f.checkedLast = last // or it would count as caught up on its return, with what the log held when it left
			continue             // its return will unquiesce the range
		}
		if f.match == f.checkedMatch && (f.match < f.checkedLast || f.match == last && !f.flowing) {
			if f.unanswered++; f.unanswered <= 3 || f.unanswered%maxBeatSkip == 0 {
				r.heartbeat(f.replica)
			}
		}
		f.checkedMatch, f.checkedLast = f.match, last
		if r.awaitsReplay && f.match < r.log.applied.Index && r.log.meta.Commit < last && r.Needs(f.store) {
			r.host.HurryReplay()
		}
		r.notify(f)
		r.considerSnapshot(f)
		if behind || f.told < last {
			r.watchFollowers()
		}
	}
	r.shedTail()
	r.noteCondition()
}

// leavesBehind reports whether to stop trying to bring a follower up to date. One
// whose disk is stalled or exhausted is pressed only if some range has no majority without it.
func (r *Replicator) leavesBehind(f *follower) bool {
	health := r.env.Peers.Health(f.store)
	f.silent = health == peers.Silent
	unwell := health == peers.Sick || health == peers.Exhausted
	f.pressed = unwell && (r.clock.Now() < f.neededUntil || !r.config.desc().Replica(f.replica).Learner && !r.tally.enoughAtLeast(peers.Healthy))
	return health != peers.Healthy && !f.pressed
}

// takePoke answers a follower that asks for a heartbeat.
func (r *Replicator) takePoke(m *wire.Message) {
	if f := r.follower(m.From); f != nil && m.Pressing {
		f.neededUntil = r.clock.Now() + neededFor
		r.watchFollowers()
	}
	r.heartbeat(m.From)
}

func (r *Replicator) heartbeat(replica uint64) {
	if f := r.follower(replica); f != nil {
		m := r.commitNotice(f)
		m.Kind = wire.Message_HEARTBEAT
		r.config.introduce(m)
		r.config.send(m)
	}
}

// reviewIncarnations has the leader compare its log with the stores that it hears.
func (r *Replicator) reviewIncarnations() {
	r.reviewing = true
	r.advanceSoon()
}

// takeReview reports whether that was asked for since it was last called.
func (r *Replicator) takeReview() (due bool) {
	due, r.reviewing = r.reviewing, false
	return due
}
