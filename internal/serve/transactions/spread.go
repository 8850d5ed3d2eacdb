package transactions

import (
	"sync/atomic"
	"time"
)

// One coordinator makes the largest batches, and so the cheapest, and never waits for another. So transactions spread over the
// other nodes only once it falls behind. No answer depends on when (journal/decisions/add-locks.md).

const (
	// The batches must be large in so many windows in a row, since a single stall makes a few large ones.
	window, fullWindows = 100 * time.Millisecond, 3
	// Rounds are shorter once the load is spread. At about a third of the load that began it, all nodes' batches together are this many times smaller.
	smallerWhenCalm = 6
	// If a round takes slowRound, the machines are the limit. More batches at once would only be slower, until their transactions ran out of time.
	// That is for three nodes, which all have every range. More have room to spare behind a slow coordinator, up to mostSlowRounds.
	slowRound, mostSlowRounds = 200 * time.Millisecond, 4
	// lasts is how long a node goes on asking for it, or expecting it, with no further reason.
	lasts = time.Second
)

// A spreader decides for one node. Any that has enough to do keeps the spreading going.
type spreader struct {
	// asksUntil and sharesUntil are times of the service's.
	asksUntil, sharesUntil atomic.Int64
	// seen is set if a call of this window was spread.
	seen atomic.Bool

	// The rest belongs to the service's goroutine.
	began                 time.Duration
	transactions, batches uint64
	full                  int
}

// see notes a call that was spread. Only that begins the add locks, since the clients of earlier releases never spread.
func (s *spreader) see(now time.Duration) {
	if !s.seen.Load() || int64(now+lasts) >= s.sharesUntil.Load() {
		s.seen.Store(true)
		s.sharesUntil.Store(int64(now + 3*lasts)) // which outlasts the other nodes' queues
	}
}

func (s *spreader) at(now time.Duration) (shares, asks bool) {
	asks = int64(now) < s.asksUntil.Load()
	return asks || int64(now) < s.sharesUntil.Load(), asks
}

func (s *spreader) isDue(now time.Duration) bool { return now >= s.began+window }

// review ends a window. It is given the coordinator's counts, and the size from which a batch is too large, or 0.
func (s *spreader) review(now time.Duration, transactions, batches uint64, from, nodes int64) {
	idle := now > s.began+lasts
	if batches == s.batches && !idle {
		return
	}
	rounds := max(batches-s.batches, 1)
	size, round := int64((transactions-s.transactions)/rounds), (now-s.began)/time.Duration(rounds)
	s.began, s.transactions, s.batches = now, transactions, batches
	slow := slowRound * time.Duration(min(max(nodes/3, 1), mostSlowRounds))
	if s.full++; size < from || round > slow {
		s.full = 0
	}
	goesOn := s.seen.Swap(false) && size > 1 && round <= 2*slow && size*nodes*smallerWhenCalm >= from
	if from > 0 && nodes > 1 && (s.full >= fullWindows || goesOn) {
		s.asksUntil.Store(int64(now + lasts))
	}
}
