package coordinator

import (
	"bytes"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

const (
	// A step is overdue once it has taken leastPatience, or longer where steps are slow. Nothing waits for its range then.
	leastPatience = 50 * time.Millisecond
	// After silentAfter with no answer from that range, new transactions that need it are sent back to wait in their clients.
	silentAfter = time.Second
	// The stragglers of a round get as long again as the median step took, and at least leastGrace.
	leastGrace     = time.Millisecond
	longestBackoff = 25 * time.Millisecond
	// Most fences lift within promptAsks steps, and the next soon follows. To back off sooner would be to miss the gap.
	promptAsks = 8
	smoothing  = 4
	// A key that no more than fewAskers want does not make its step vital.
	fewAskers = 8
)

// rangeAsKnown has the generation too, since an old route may name a range that answers, and no longer has the key.
type rangeAsKnown struct{ id, generation uint64 }

func knownAs(d *seampb.Descriptor) rangeAsKnown { return rangeAsKnown{d.GetId(), d.GetGeneration()} }

// rounds times the steps. No answer depends on it.
type rounds struct {
	// timed is the last round that has counted towards the usual time.
	round, timed uint64
	// The round ends when none of its steps is awaited, or at its deadline. A late grant serves a later batch.
	launched, awaited int
	// While a vital step is awaited, a batch would be nearly empty, and so the deadline is only that of its patience.
	vital           int
	began, deadline time.Duration
	// flights are in the order in which they were sent.
	flights []*flight
	// overdue has the ranges with an overdue step, and since when each has not been heard from.
	overdue map[rangeAsKnown]time.Duration
	// silentStarts has the first keys of those that are silent, in order.
	silentStarts [][]byte
	jitter       uint64
}

func (s *session) patience() time.Duration { return s.stretch(leastPatience) }

func (s *session) beginRound(afterCommit bool) {
	if afterCommit {
		s.cycle += (min(s.now-s.began, 2*s.patience()) - s.cycle) / smoothing
	}
	s.round, s.began = s.round+1, s.now
	s.launched, s.awaited, s.vital, s.deadline = 0, 0, 0, s.now+s.patience()
}

func (s *session) roundEnds() time.Duration {
	if s.vital > 0 {
		return max(s.deadline, s.began+s.patience())
	}
	return s.deadline
}

func (s *session) launch(f *flight) {
	s.flights = append(s.flights, f)
	if _, overdue := s.overdue[f.to]; !overdue {
		f.round, s.launched, s.awaited = s.round, s.launched+1, s.awaited+1
		if f.vital {
			s.vital++
		}
	}
}

func (s *session) land(f *flight) {
	took := s.now - f.sent
	s.jitter = s.cluster.Random()
	if _, overdue := s.overdue[f.to]; overdue {
		s.overdue[f.to] = s.now
	}
	if f.vital && f.round == s.round {
		s.vital--
	}
	if f.landed = true; f.round != s.round {
		s.time(f, took)
	} else if s.awaited--; s.awaited == s.launched/2 {
		s.time(f, took)
		s.deadline = s.now + max(took, leastGrace)
	}
}

// time counts one step of each round: its median, or its first that is late if the round ended sooner.
func (s *session) time(f *flight, took time.Duration) {
	if f.round > s.timed {
		s.timed = f.round
		s.usual += (min(took, s.patience()) - s.usual) / smoothing
	}
}

// reviewFlights finds which ranges are overdue.
func (s *session) reviewFlights() {
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool { return f.landed })
	before := s.overdue
	s.overdue, s.silentStarts = nil, nil
	for _, f := range s.flights {
		if s.now-f.sent < s.patience() {
			break
		}
		if s.overdue == nil {
			s.overdue = map[rangeAsKnown]time.Duration{}
		}
		if _, seen := s.overdue[f.to]; !seen {
			s.overdue[f.to] = max(f.sent, before[f.to])
			if s.silent(f.to) {
				s.silentStarts = append(s.silentStarts, f.start)
			}
		}
	}
	slices.SortFunc(s.silentStarts, bytes.Compare)
}

func (s *session) silent(r rangeAsKnown) bool {
	since, overdue := s.overdue[r]
	return overdue && s.now-since > s.stretch(silentAfter)
}

// putOff has a slot's next step wait, for longer each time.
func (s *session) putOff(l *slot) {
	failures := l.refusals
	if (l.refusal == steps.Fenced || l.refusal == steps.Busy && l.asked&(steps.Queues|steps.Yields) != 0) && failures < promptAsks {
		failures = 0
	}
	l.retryAt = s.now + s.backoff(failures)
	l.refusals++
	s.wakeAt = min(s.wakeAt, l.retryAt)
}

// backoff is random, so that two sessions which have met do not meet again. The keys of one answer wait alike, and so stay in one step.
func (s *session) backoff(failures int) time.Duration {
	most := min(time.Millisecond<<min(failures, 16), longestBackoff)
	return most/2 + time.Duration(s.jitter%uint64(most))
}
