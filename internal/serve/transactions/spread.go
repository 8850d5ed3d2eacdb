package transactions

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/coordinator"
)

// The first coordinator decides over how many nodes the transactions spread. The others send it their tallies, and are told.
// All pass the number on to their clients. No answer depends on it.

const (
	// A tally is of at least a window, and ends with a batch unless there is none for longestWindow.
	window, longestWindow = 100 * time.Millisecond, time.Second
	// A sample has roundsSampled of each coordinator, within these times.
	shortestSample, longestSample, roundsSampled = 300 * time.Millisecond, 1500 * time.Millisecond, 4
	// lasts is how long a node goes by the number with no further word.
	lasts = 2 * longestWindow
	// No transaction counts as slower than longestCounted, so that a few cannot outweigh the rest.
	longestCounted = 5 * time.Second
	// The coordinators are overloaded if they refuse one transaction in refusedOneIn, or are too late with it.
	refusedOneIn = 100
	// They are hindered if one in hinderedOneIn has to wait for a slow range, a span or another session.
	hinderedOneIn = 4
)

// A spreader is one node's.
type spreader struct {
	// sharesUntil is a time of the service's.
	sharesUntil atomic.Int64

	// The rest belongs to the service's goroutine. width is the number of coordinators, until a time.
	width int
	until time.Duration

	// tally is of the window that began at began, when the coordinator had those counts.
	tally  seampb.Tally
	name   uint64
	began  time.Duration
	counts coordinator.Stats

	// Only the first coordinator has these. tallies are of the sample that began at sampleBegan, by name.
	ladder      ladder
	tallies     map[uint64]*seampb.Tally
	sampleBegan time.Duration
}

// share has the node take add locks for a while, since other nodes are coordinating.
func (s *spreader) share(now time.Duration) {
	if int64(now+lasts) >= s.sharesUntil.Load() {
		s.sharesUntil.Store(int64(now + lasts + longestWindow)) // which outlasts their queues
	}
}

func (s *spreader) shares(now time.Duration) bool { return int64(now) < s.sharesUntil.Load() }

// widthAt returns 0 if the node does not know.
func (s *spreader) widthAt(now time.Duration) int {
	if now >= s.until {
		return 0
	}
	return s.width
}

func (s *spreader) setWidth(now time.Duration, width int) {
	if s.width, s.until = width, now+lasts; width > 1 {
		s.share(now)
	}
}

// count takes a transaction that is done. One that is sent elsewhere counts there.
func (s *spreader) count(took time.Duration, failure *seampb.Error, late, heldBack bool) {
	if heldBack {
		s.tally.StoodBack++
	}
	if failure == nil {
		s.tally.Answered, s.tally.Waited = s.tally.Answered+1, s.tally.Waited+int64(min(took, longestCounted))
	} else if late || failure.Code == seampb.Error_OVERLOADED {
		s.tally.Refused++
	}
}

// endWindow is given the coordinator's counts. It returns nil if the window goes on.
func (s *spreader) endWindow(now time.Duration, counts coordinator.Stats) *seampb.Tally {
	if now < s.began+window || counts.Batches == s.counts.Batches && now < s.began+longestWindow {
		return nil
	}
	if s.name == 0 {
		s.name = rand.Uint64()
	}
	t := s.tally.CloneVT()
	t.Coordinator, t.Took, t.StoodBack = s.name, int64(now-s.began), t.StoodBack+counts.StoodBack-s.counts.StoodBack
	t.Transactions, t.Batches = counts.Transactions-s.counts.Transactions, counts.Batches-s.counts.Batches
	s.tally.Reset()
	s.began, s.counts = now, counts
	return t
}

// follow takes the first coordinator's word.
func (s *spreader) follow(now time.Duration, width int) {
	s.tallies = nil
	s.setWidth(now, width)
}

// steer is for the first coordinator. It takes any one's tally, and the size from which a batch is too large, or 0.
func (s *spreader) steer(now time.Duration, t *seampb.Tally, from int64, nodes int) {
	if from == 0 {
		s.follow(now, 1)
		return
	} else if width := s.widthAt(now); s.tallies == nil || width == 0 { // it has taken over, or been idle
		s.ladder, s.tallies, s.sampleBegan = ladderAt(width, nodes), map[uint64]*seampb.Tally{}, now
	} else if sum := s.tallies[t.Coordinator]; sum != nil {
		addTally(sum, t)
	} else {
		s.tallies[t.Coordinator] = t
	}
	if taken, whole := s.sample(now); whole {
		s.ladder.take(now, taken, float64(from), nodes)
		clear(s.tallies)
		s.sampleBegan = now
	}
	s.setWidth(now, widthOf(s.ladder.level, nodes))
}

// sample adds up each coordinator's own rate, since its tallies begin and end with its batches.
func (s *spreader) sample(now time.Duration) (taken sample, whole bool) {
	if now < s.sampleBegan+shortestSample {
		return sample{}, false
	}
	var all seampb.Tally
	for _, t := range s.tallies {
		addTally(&all, t)
		taken.rate += float64(t.Transactions) / max(time.Duration(t.Took), (now-s.sampleBegan)*3/4).Seconds() // one may have been at work for only a moment
	}
	taken.batch, taken.latency = float64(all.Transactions)/float64(max(all.Batches, 1)), longestCounted
	if all.Answered > 0 {
		taken.latency = time.Duration(all.Waited / int64(all.Answered))
	}
	taken.overloaded, taken.hindered = all.Refused > all.Answered/refusedOneIn, all.StoodBack > all.Transactions/hinderedOneIn
	everyone := len(s.tallies) >= s.width || now >= s.sampleBegan+2*shortestSample // clients may be unable to use some
	return taken, everyone && all.Batches >= uint64(roundsSampled*len(s.tallies)) || now >= s.sampleBegan+longestSample
}

func addTally(sum, t *seampb.Tally) {
	sum.Took, sum.Transactions, sum.Batches = sum.Took+t.Took, sum.Transactions+t.Transactions, sum.Batches+t.Batches
	sum.Answered, sum.Refused, sum.Waited = sum.Answered+t.Answered, sum.Refused+t.Refused, sum.Waited+t.Waited
	sum.StoodBack += t.StoodBack
}

// review ends a window if one is due, and has its tally go to the first coordinator.
func (s *Service) review() {
	t := s.spreader.endWindow(s.now, s.logic.Stats)
	switch {
	case t == nil, s.beside != nil, s.cfg.SpreadFrom() == 1:
	case !s.cfg.Outranked():
		s.spreader.steer(s.now, t, s.cfg.SpreadFrom(), s.cfg.Client.Coordinators())
	case t.Transactions+t.Refused > 0 && s.spreader.shares(s.now):
		s.cfg.Client.GoTally(t, func(width int) { s.post(nil, func() { s.spreader.follow(s.now, width) }) })
	}
}

// hear takes another coordinator's tally.
func (s *Service) hear(t *seampb.Tally, respond func(*seampb.Response)) {
	posted := s.post(nil, func() {
		if !s.cfg.Outranked() {
			s.spreader.steer(s.now, t, s.cfg.SpreadFrom(), s.cfg.Client.Coordinators())
		}
		go respond(&seampb.Response{Coordinators: uint32(s.spreader.widthAt(s.now))})
	})
	if !posted {
		respond(&seampb.Response{Error: errStopped})
	}
}

// shares reports whether other nodes are likely to be coordinating.
func (s *Service) shares(now time.Duration) bool {
	return s.cfg.SpreadFrom() == 1 || s.spreader.shares(now)
}

// advice is what answers say of spreading. They say nothing while one coordinator has long been enough.
type advice struct {
	everyone bool
	width    uint32
}

func (s *Service) advise() advice {
	if s.cfg.SpreadFrom() == 1 {
		return advice{everyone: true}
	} else if !s.spreader.shares(s.now) {
		return advice{}
	}
	width := s.spreader.widthAt(s.now)
	return advice{width > 1 && width >= s.cfg.Client.Coordinators(), uint32(width)}
}
