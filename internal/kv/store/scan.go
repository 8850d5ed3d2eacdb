package store

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica"
)

// A scan's request is tiny, so no budget for requests bounds the memory and the
// processors that scans take. They run a few at a time, and the rest wait.
const (
	minScanSlots       = 8
	scanSlotsPerWorker = 2
	// A scan of the largest values holds one of them for each level, so a small node has fewer slots.
	memoryPerScanSlot = 64 << 20
	// Scans that wait for the disk use no processor, and should not hold up those that need not.
	coldScanFactor  = 4
	maxWaitingScans = 4 << 10
	scanTimeout     = 3 * time.Second
	// A view has its own copy of the latest writes. Once those of the waiting scans take so
	// much, at pinBytes more for each, further scans give theirs up and pass the gate again later.
	maxPinnedBytes, pinBytes = 16 << 20, 32 << 10
	// A view also keeps memtables that have since been flushed, so only a scan that will run soon has one.
	maxPinnedScans = 32
)

// A Responder that is a caller tells whose requests it takes, by a value that can be compared.
type caller interface{ Caller() any }

// scanQueue has a lane for each caller whose scans wait. The lanes take turns.
type scanQueue struct {
	mu                       sync.Mutex
	running, waiting, pinned int
	lanes                    []*scanLane
	byCaller                 map[any]*scanLane
}

type scanLane struct {
	caller any
	scans  []waitingScan
}

type waitingScan struct {
	replica.Reading
	since time.Duration
	// pinned is its part of the queue's, or 0 if it has only its call left.
	pinned int
}

func (s *Store) scanSlots() int {
	slots := max(minScanSlots, scanSlotsPerWorker*len(s.workers))
	if s.env.Engine.Cold() {
		slots *= coldScanFactor
	}
	return min(slots, max(int(s.env.Settings.NodeMemory/memoryPerScanSlot), minScanSlots))
}

func (s *Store) scan(reading replica.Reading) {
	q, scan := &s.scans, waitingScan{reading, s.runtime.Mono(), pinBytes + reading.PinnedBytes()}
	q.mu.Lock()
	if q.running < s.scanSlots() {
		q.running++
		q.mu.Unlock()
		s.runScan(reading)
		return
	}
	if q.pinned+scan.pinned > maxPinnedBytes || q.waiting >= maxPinnedScans {
		scan.Reading, scan.pinned = replica.Reading{Call: reading.Call}, 0
		defer reading.Discard()
	}
	excess, full := q.add(scan)
	q.mu.Unlock()
	if full {
		s.shed(excess)
	}
}

// add queues a scan. If that makes too many, it gives up the last of a lane that has more than its share.
func (q *scanQueue) add(scan waitingScan) (excess waitingScan, full bool) {
	var who any
	if c, ok := scan.Call.To.(caller); ok {
		who = c.Caller()
	}
	lane := q.byCaller[who]
	if full = q.waiting == maxWaitingScans; full {
		if lane != nil && len(lane.scans)*len(q.lanes) >= q.waiting || len(q.lanes) == q.waiting {
			return scan, true
		}
		longest := slices.MaxFunc(q.lanes, func(a, b *scanLane) int { return len(a.scans) - len(b.scans) })
		last := len(longest.scans) - 1
		excess = longest.scans[last]
		longest.scans, q.waiting, q.pinned = slices.Delete(longest.scans, last, last+1), q.waiting-1, q.pinned-excess.pinned
	}
	if lane == nil {
		if lane = (&scanLane{caller: who}); q.byCaller == nil {
			q.byCaller = map[any]*scanLane{}
		}
		q.byCaller[who], q.lanes = lane, append(q.lanes, lane)
	}
	lane.scans, q.waiting, q.pinned = append(lane.scans, scan), q.waiting+1, q.pinned+scan.pinned
	return excess, full
}

// next gives up the caller's slot if no scan is waiting.
func (q *scanQueue) next() (scan waitingScan, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == 0 {
		q.running--
		return scan, false
	}
	lane := q.lanes[0]
	scan, lane.scans[0], q.lanes[0] = lane.scans[0], scan, nil
	q.lanes, lane.scans, q.waiting, q.pinned = q.lanes[1:], lane.scans[1:], q.waiting-1, q.pinned-scan.pinned
	if len(lane.scans) > 0 {
		q.lanes = append(q.lanes, lane)
	} else {
		delete(q.byCaller, lane.caller)
	}
	return scan, true
}

// runScan takes a slot, and keeps it for as long as scans are waiting. A new goroutine for
// each would spend a tenth of its time in growing its stack.
func (s *Store) runScan(reading replica.Reading) {
	s.runtime.Go(TaskRead, func() {
		s.finishScan(reading)
		for next, ok := s.scans.next(); ok; next, ok = s.scans.next() {
			switch {
			case s.runtime.Mono() >= next.since+scanTimeout || s.stopped.Load():
				s.shed(next)
			case next.pinned > 0:
				s.finishScan(next.Reading)
			default:
				s.scanAfresh(next.Call)
			}
		}
	})
}

// scanAfresh serves a call of which nothing else was kept, not even its replica (R24).
func (s *Store) scanAfresh(c replica.Call) {
	r := s.holderFor(c)
	if r == nil {
		return
	}
	c.Fetched = true // it has been counted
	switch reading, wait, err := r.Read(c, s.Now()); {
	case err != nil:
		s.failCall(c, err)
	case wait:
		s.enqueue([]assignedCall{{c, r}})
	default:
		s.finishScan(reading)
	}
}

func (s *Store) finishScan(reading replica.Reading) {
	if err := reading.Finish(); err != nil {
		s.failCall(reading.Call, err)
	} else {
		current, _ := s.conclude(reading, nil)
		s.confirmer.Confirm(current)
	}
}

func (s *Store) shed(scan waitingScan) {
	if scan.pinned > 0 {
		scan.Discard()
	}
	s.env.Counters.Refused.Add(1)
	scan.Call.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many scans waiting")
}
