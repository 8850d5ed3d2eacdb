package store

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/replica"
)

const (
	// gatherAtMost keeps a slow disk from delaying commits that other stores' disks have made. Whoever
	// brings more work after that wakes the worker. If nobody does, its timer rings at gatherTimeout.
	gatherAtMost, gatherTimeout = 600 * time.Microsecond, 4 * time.Millisecond
	// A worker gathers only if it writes to the log this often.
	gatherFrom = 2 * time.Millisecond
	// waveLasts is about how long a coordinator takes over a full round.
	waveLasts = 50 * time.Millisecond
	// A few large entries in each of many ranges can take far longer than their number suggests, so there is a limit in time too.
	applyAtMost = 500 * time.Millisecond
)

// scheduler decides when a worker has a round, and which replicas apply in it. No answer depends on it.
//
// Waking a worker costs far more than a write does, so it is woken only for what somebody waits for. The end of its
// log's write, and a peer's acknowledgement, are taken with the next round unless a commit needs them. A link's timer
// bounds that wait. The other policies are these:
//
//   - Gathering. Until its last write is durable a busy worker lets work gather, since most of that
//     needs the log too, and small rounds cost the most.
//   - Waves. A coordinator sends no more steps until the last is answered, so gathering them would only put the
//     other stores' appends off to a later sync (journal/decisions/coordinator-speed.md). Followers apply them between two waves.
//   - Backlogs. Followers that have much to apply take turns (backlog.go).
//   - Late apply. On a busy worker, followers apply plain writes several at a time (late.go).
type scheduler struct {
	runtime Runtime
	loop    int

	mu    sync.Mutex
	inbox inbox
	// writing counts the worker's writes that are not durable yet. Nothing wakes it before gatherUntil, which the
	// end of the last of them clears.
	writing     int
	gatherUntil time.Duration
	awaited     awaited
	// woken is set from when it is until it takes the inbox.
	woken bool

	// The rest belongs to the round.

	// wroteAt is the last round that wrote to the log. gathered is set if this one has begun to gather.
	wroteAt  time.Duration
	gathered bool
	// Until waveUntil, the worker is taken to serve only a coordinator's rounds.
	waveUntil time.Duration
	// awaitsLog is set from when a replica waits for the log until all the worker's writes are durable.
	awaitsLog bool
	late      lateLine
	backlogs  backlogs
	due       []*replica.Replica
}

// awaited is what a worker wants to be woken for, besides the inputs that always do that.
type awaited struct{ log, acks bool }

// deposit runs fill on the inbox, and wakes the worker if that is now due.
func (s *scheduler) deposit(fill func(*inbox)) {
	s.mu.Lock()
	fill(&s.inbox)
	due := false
	if !s.woken && s.wanted() {
		now := s.runtime.Mono()
		if s.inbox.since == 0 {
			s.inbox.since = now
		}
		due = now >= s.gatherUntil
		s.woken = due
	}
	if s.mu.Unlock(); due {
		s.wake()
	}
}

func (s *scheduler) wake() { s.runtime.Wake(s.loop) }

func (s *scheduler) wanted() bool {
	in := &s.inbox
	return len(in.posts)+len(in.bulk)+len(in.calls)+len(in.limited) > 0 || len(in.messages) > in.acks ||
		s.awaited.log && len(in.durable) > 0 || s.awaited.acks && in.acks > 0
}

// beginRound takes the inbox, and leaves an empty one. unwritten is set if the worker has something for the log already.
func (s *scheduler) beginRound(empty inbox, unwritten bool) inbox {
	s.mu.Lock()
	defer s.mu.Unlock()
	in := s.inbox
	s.inbox, s.gatherUntil, s.gathered, s.woken = empty, 0, false, false
	s.awaitsLog = s.awaitsLog && (s.writing > 0 || unwritten)
	return in
}

// endRound is told whether a commit waits for a peer's acknowledgement.
func (s *scheduler) endRound(awaitsAcks bool) {
	if next := (awaited{s.awaitsLog, awaitsAcks}); next != s.awaited { // only the worker changes it
		s.deposit(func(*inbox) { s.awaited = next })
	}
}

// nextRound returns when the policies need one, unless that is after a time.
func (s *scheduler) nextRound(next time.Duration) time.Duration {
	if len(s.backlogs.line) > 0 {
		next = s.backlogs.since
	} else {
		next = s.late.nextDue(next)
	}
	if s.gathered {
		next = min(next, s.wroteAt+gatherTimeout)
	}
	return next
}

// beginWrite has a busy worker gather. A quiet one would only pay for the timer.
func (s *scheduler) beginWrite(now time.Duration) {
	busy := now < s.wroteAt+gatherFrom && !s.inWave(now)
	s.wroteAt = now
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writing, s.gatherUntil = s.writing+1, 0; busy {
		s.gatherUntil, s.gathered = now+gatherAtMost, true
	}
}

// endWrite is called from anywhere, once a write is durable.
func (s *scheduler) endWrite(lw *logWrite) {
	s.deposit(func(in *inbox) {
		in.durable, in.posts = append(in.durable, lw), append(in.posts, lw.callbacks...)
		if s.writing--; s.writing == 0 {
			s.gatherUntil = 0
		}
	})
}

// noteCalls finds a wave in a round whose calls are all a coordinator's steps.
func (s *scheduler) noteCalls(calls []assignedCall, now time.Duration) {
	if slices.ContainsFunc(calls, func(c assignedCall) bool { return c.Request.Write.GetStep() == nil }) {
		s.waveUntil = 0
	} else if len(calls) > 0 {
		s.waveUntil = now + waveLasts
	}
}

func (s *scheduler) inWave(now time.Duration) bool { return now < s.waveUntil }

// choose picks, of a round's replicas, those that somebody is waiting for and those that apply after them.
// The others wait in a line. It reorders active, and the caller clears rest.
func (s *scheduler) choose(active []*replica.Replica, now time.Duration) (awaited, rest []*replica.Replica) {
	s.late.endWindow(now)
	awaited, rest = active[:0], s.due[:0]
	var ahead uint64 // the entries of the backlogs that go before their line, as far as a round has room
	for _, r := range active {
		switch wanted := r.Requests().Awaited(); {
		case wanted && !r.Raft().HasBacklog():
			awaited = append(awaited, r)
		case wanted && ahead < backlogEntries:
			awaited, ahead = append(awaited, r), ahead+r.Raft().Log().Backlog()
		case wanted:
			rest = append(rest, r)
		case s.inWave(now) && r.Locked(), !s.late.putOff(r, now): // the time between two waves is free
			rest = append(rest, r)
		}
	}
	s.due = slices.DeleteFunc(s.late.takeDue(rest, now), func(r *replica.Replica) bool { return s.backlogs.join(r, now) })
	return awaited, s.due
}

// outOfTime sends a follower to the back of the line, once the round's applying has taken too long.
func (s *scheduler) outOfTime(r *replica.Replica, took, now time.Duration) bool {
	if took < applyAtMost || r.Raft().Leads() || !r.Raft().CanApply() {
		return false
	}
	s.backlogs.add(r, now)
	return true
}

// givesWay reports whether a follower's steps should wait for the next round, as that is wanted already.
// One that falls behind so gets a backlog, which does not give way.
func (s *scheduler) givesWay(r *replica.Replica, now time.Duration) bool {
	if !s.inWave(now) || !r.Locked() || r.Requests().Awaited() || !r.Raft().MayApplyLate() || r.Raft().HasBacklog() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.woken
}
