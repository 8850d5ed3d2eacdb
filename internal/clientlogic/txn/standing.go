package txn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxStandings is how many unanswered transactions are sure to be remembered.
const maxStandings = 4096

// A standing is what a transaction has earned by waiting. A repeat under its request ID takes that over. Otherwise
// a caller whose deadline allows one attempt at a time would always be the youngest, and never ask for more patience.
type standing struct {
	// since is its age, which outlasts an attempt.
	since int64
	// stoodAside is set once it has given up some of that.
	stoodAside bool
	// patience is how long its holds should be left alone, if it is known to be slow.
	patience time.Duration
	bars     int
}

// standings has those of the named transactions whose last call got no answer, by the hash of their ID.
// No answer depends on them, so two that share a hash do no harm.
type standings struct {
	any          atomic.Bool
	mu           sync.Mutex
	newer, older map[uint64]standing
}

func (s *standings) of(requestID []byte) standing {
	if len(requestID) == 0 || !s.any.Load() {
		return standing{}
	}
	name := xxhash.Sum64(requestID)
	s.mu.Lock()
	defer s.mu.Unlock()
	if earned, ok := s.newer[name]; ok {
		return earned
	}
	return s.older[name]
}

// ended takes a call that has ended, with or without an answer.
func (s *standings) ended(requestID []byte, earned standing, answered bool) {
	if len(requestID) == 0 || answered && !s.any.Load() {
		return
	}
	name := xxhash.Sum64(requestID)
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.older, name); answered {
		delete(s.newer, name)
	} else {
		if s.newer == nil || len(s.newer) >= maxStandings {
			s.newer, s.older = map[uint64]standing{}, s.newer
		}
		s.newer[name] = earned
	}
	s.any.Store(len(s.newer)+len(s.older) > 0)
}
