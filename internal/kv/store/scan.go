package store

import (
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica"
)

// A scan's request is tiny, so no budget for requests bounds the memory and the
// processors that scans take. They run a few at a time, and the rest wait with
// their data pinned.
const (
	minScanSlots       = 8
	scanSlotsPerWorker = 2
	// Scans that wait for the disk use no processor, and should not hold up those that need not.
	coldScanFactor  = 4
	maxWaitingScans = 4 << 10
	scanTimeout     = 3 * time.Second
)

type scanQueue struct {
	mu      sync.Mutex
	running int
	waiting []waitingScan
}

type waitingScan struct {
	replica.Reading
	since time.Duration
}

func (s *Store) scanSlots() int {
	slots := max(minScanSlots, scanSlotsPerWorker*len(s.workers))
	if s.env.Engine.Cold() {
		return coldScanFactor * slots
	}
	return slots
}

func (s *Store) scan(reading replica.Reading) {
	q, scan := &s.scans, waitingScan{reading, s.runtime.Mono()}
	q.mu.Lock()
	switch {
	case q.running < s.scanSlots():
		q.running++
		q.mu.Unlock()
		s.runScan(reading)
	case len(q.waiting) < maxWaitingScans:
		q.waiting = append(q.waiting, scan)
		q.mu.Unlock()
	default:
		q.mu.Unlock()
		s.shed(reading)
	}
}

// runScan takes a slot, and keeps it for as long as scans are waiting. A new goroutine for
// each would spend a tenth of its time in growing its stack.
func (s *Store) runScan(reading replica.Reading) {
	s.runtime.Go(TaskRead, func() {
		s.finishScan(reading)
		for next, ok := s.scans.next(); ok; next, ok = s.scans.next() {
			if s.runtime.Mono() < next.since+scanTimeout && !s.stopped.Load() {
				s.finishScan(next.Reading)
			} else {
				s.shed(next.Reading)
			}
		}
	})
}

func (s *Store) finishScan(reading replica.Reading) {
	if err := reading.Finish(); err != nil {
		s.failCall(reading.Call, err)
	} else {
		current, _ := s.conclude(reading, nil)
		s.confirmer.Confirm(current)
	}
}

// next gives up the caller's slot if no scan is waiting.
func (q *scanQueue) next() (scan waitingScan, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.running--
		return scan, false
	}
	scan, q.waiting[0] = q.waiting[0], scan
	q.waiting = q.waiting[1:]
	return scan, true
}

func (s *Store) shed(reading replica.Reading) {
	reading.Discard()
	s.env.Counters.Refused.Add(1)
	reading.Call.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many scans waiting")
}
