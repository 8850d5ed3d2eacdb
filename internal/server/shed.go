package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A call with less time than this is in a hurry.
	hurry = 3 * time.Second
	// A node that sheds takes minOpen calls, and as many more as it ends in one
	// part in queueShare of the new call's time.
	minOpen    = 64
	queueShare = 4
	// Calls that have ended are looked for once in sweepEvery, and counted over rateMemory.
	sweepEvery = 10 * time.Millisecond
	rateMemory = time.Second
	// sheddingLasts is how long a node sheds after its last reason to.
	sheddingLasts = 2 * time.Second
)

var errTooLate = status.Error(codes.ResourceExhausted, "seam: overloaded: the call would not be answered in time")

// shedder refuses the calls that would be answered after their deadlines, before
// they have cost a goroutine. It begins only once the node is crowded and calls
// are really late, so a burst that the node can absorb is refused nothing.
type shedder struct {
	mu   sync.Mutex
	open []openCall
	// rate is the calls ended in a second.
	rate           float64
	sweptAt, until time.Duration
}

// gRPC ends a call's context however the call ends, which no handler could promise.
type openCall struct {
	ctx    context.Context
	lateAt time.Duration
}

// admit takes a call that has so much time left. It also reports whether the node is shedding.
func (s *shedder) admit(ctx context.Context, now, left time.Duration, crowded bool) (shedding bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now >= s.sweptAt+sweepEvery && s.sweep(now) > minOpen && crowded {
		s.until = now + sheddingLasts
	}
	if shedding = now < s.until; shedding && float64(len(s.open)) >= minOpen+s.rate*left.Seconds()/queueShare {
		s.until = now + sheddingLasts
		return true, errTooLate
	}
	s.open = append(s.open, openCall{ctx, now + left/2})
	return shedding, nil
}

// sweep forgets the calls that have ended, and returns how many of the rest are late.
func (s *shedder) sweep(now time.Duration) (late int) {
	before := len(s.open)
	s.open = slices.DeleteFunc(s.open, func(c openCall) bool {
		ended := c.ctx.Err() != nil
		if !ended && now >= c.lateAt {
			late++
		}
		return ended
	})
	passed := now - s.sweptAt
	s.rate += (float64(before-len(s.open))/passed.Seconds() - s.rate) * min(1, float64(passed)/float64(rateMemory))
	s.sweptAt = now
	return late
}
