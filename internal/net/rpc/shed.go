package rpc

import (
	"math"
	"sync"
	"time"
)

const (
	// Shedding begins when lateCalls, within rateMemory, have waited half their time for the
	// reader, or were read with that long a queue behind them, or succeeded with under half of
	// it left. It ends sheddingLasts after its last refusal.
	lateCalls     = 64
	rateMemory    = 500 * time.Millisecond
	sheddingLasts = 2 * time.Second
	// The reader's pace is believed once a call has waited one part in paceShare of its time.
	paceShare = 8
	// Meanwhile a call may have waited for the reader for one part in waitShare of its
	// time. The calls ahead of it may be minOpen, and what ends in one part in workShare.
	waitShare = 4
	workShare = 5
	minOpen   = 256
	// The rate of endings is believed to fall no faster than this.
	rateHalfLife = 2 * time.Second
)

// shedder refuses the unary calls that would miss their deadlines, before they are
// decoded. It waits for proof that calls are late for want of capacity, so neither a
// burst that can be absorbed nor calls that wait for a lost majority are a reason.
type shedder struct {
	mu          sync.Mutex
	open        int
	ended, late int // since
	since       time.Time
	rate        float64 // calls ended in a second
	until       time.Time
}

// A queue is what a call finds on its connection.
type queue struct {
	waited time.Duration // by its headers, for the reader
	behind time.Duration // how long the reader will take over what has come since
}

// refuses judges a call at its headers.
func (s *shedder) refuses(now time.Time, timeout time.Duration, q queue) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if passed := now.Sub(s.since); passed >= rateMemory {
		// The rate sets the limit, which sets the rate. One pause must not start that from nothing.
		s.rate = max(float64(s.ended)/passed.Seconds(), s.rate*math.Exp2(-passed.Seconds()/rateHalfLife.Seconds()))
		s.ended, s.late, s.since = 0, 0, now
	}
	if q.waited > timeout/2 || q.waited > timeout/paceShare && q.behind > timeout/2 {
		s.noteLate(now)
	}
	if now.Before(s.until) && (q.waited > timeout/waitShare || float64(s.open) >= minOpen+s.rate*timeout.Seconds()/workShare) {
		s.until = now.Add(sheddingLasts)
		return true
	}
	return false
}

// startsLate reports whether to refuse a call that has waited so long for its goroutine to run.
func (s *shedder) startsLate(now time.Time, waited, timeout time.Duration) bool {
	if waited <= timeout/waitShare {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteLate(now)
	return now.Before(s.until)
}

// begin counts a call whose request is whole, until end.
func (s *shedder) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open++
}

func (s *shedder) end(now time.Time, left, timeout time.Duration, succeeded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	if succeeded {
		s.ended++
	}
	if succeeded && left < timeout/2 {
		s.noteLate(now)
	}
}

func (s *shedder) noteLate(now time.Time) {
	if s.late++; s.late >= lateCalls {
		s.until = now.Add(sheddingLasts)
	}
}
