package store

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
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
	// A view keeps buffers that have since been flushed, so only a scan that will run soon has one.
	// Further scans give theirs up, and pass the gate again later.
	maxPinnedScans = 32
	// Once views keep so many buffers, scans go one at a time and none waits with a view. Otherwise each could keep others.
	maxKeptBuffers = 2
)

// A Responder may tell by which of a certificate's streams its requests came, in a value that can be compared.
type caller interface{ Caller() any }

// scanQueue has the scans that wait. Certificates take turns, and so do the streams of each.
type scanQueue struct {
	store *Store
	turns scanTurns

	mu              sync.Mutex
	running, pinned int
	scanLane
}

// A scanLane has scans, or else lanes that take turns, none of which is empty.
type scanLane struct {
	name    any
	waiting int
	scans   []waitingScan
	lanes   []*scanLane
	byName  map[any]*scanLane
}

type waitingScan struct {
	replica.Reading
	since time.Duration
	// pinned is 1, or 0 if it has only its call left.
	pinned int
}

func (q *scanQueue) slots() int {
	if q.store.env.Engine.KeptBuffers() >= maxKeptBuffers {
		return 1
	}
	slots := max(minScanSlots, scanSlotsPerWorker*len(q.store.workers))
	if q.store.env.Engine.Cold() {
		slots *= coldScanFactor
	}
	return min(slots, max(int(q.store.env.Settings().NodeMemory/memoryPerScanSlot), minScanSlots))
}

func (q *scanQueue) submit(reading replica.Reading) {
	scan := waitingScan{reading, q.store.runtime.Mono(), 1}
	slots := q.slots()
	q.mu.Lock()
	if q.running < slots {
		q.running++
		q.mu.Unlock()
		q.runScan(reading)
		return
	}
	if q.waiting >= maxPinnedScans || slots == 1 {
		scan.Reading, scan.pinned = replica.Reading{Reading: admission.Reading{Call: reading.Call}}, 0
		defer reading.Discard()
	}
	excess, full := q.add(scan)
	q.mu.Unlock()
	if full {
		q.shed(excess)
	}
}

// add queues a scan. If that makes too many, it gives up the last of a lane that has more than its share.
func (q *scanQueue) add(scan waitingScan) (excess waitingScan, full bool) {
	path := [2]any{scan.Call.Certificate()}
	if c, ok := scan.Call.To.(caller); ok {
		path[1] = c.Caller()
	}
	q.push(scan, path[:])
	if full = q.waiting > maxWaitingScans; full {
		excess = q.popExcess(path[:])
	}
	q.pinned += scan.pinned - excess.pinned
	return excess, full
}

// next gives up the caller's slot if no scan is waiting, or there are now fewer slots.
func (q *scanQueue) next(slots int) (scan waitingScan, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == 0 || q.running > slots {
		q.running--
		return scan, false
	}
	scan = q.pop()
	q.pinned -= scan.pinned
	return scan, true
}

func (l *scanLane) push(scan waitingScan, path []any) {
	if l.waiting++; len(path) == 0 {
		l.scans = append(l.scans, scan)
		return
	}
	inner := l.byName[path[0]]
	if inner == nil {
		if inner = (&scanLane{name: path[0]}); l.byName == nil {
			l.byName = map[any]*scanLane{}
		}
		l.byName[inner.name], l.lanes = inner, append(l.lanes, inner)
	}
	inner.push(scan, path[1:])
}

// pop removes the scan whose turn it is.
func (l *scanLane) pop() (scan waitingScan) {
	if l.waiting--; len(l.lanes) == 0 {
		scan, l.scans[0], l.scans = l.scans[0], scan, l.scans[1:]
		return scan
	}
	inner := l.lanes[0]
	l.lanes[0], l.lanes = nil, l.lanes[1:]
	if scan = inner.pop(); inner.waiting > 0 {
		l.lanes = append(l.lanes, inner)
	} else {
		delete(l.byName, inner.name)
	}
	return scan
}

// popExcess removes the last scan on a path, as far as its lanes have their share, and else of the longest.
func (l *scanLane) popExcess(path []any) (scan waitingScan) {
	if l.waiting--; len(path) == 0 {
		last := len(l.scans) - 1
		scan, l.scans[last], l.scans = l.scans[last], scan, l.scans[:last]
		return scan
	}
	inner := l.byName[path[0]]
	if inner == nil || inner.waiting*len(l.lanes) <= l.waiting {
		inner = slices.MaxFunc(l.lanes, func(a, b *scanLane) int { return a.waiting - b.waiting })
	}
	if scan = inner.popExcess(path[1:]); inner.waiting == 0 {
		l.lanes = slices.DeleteFunc(l.lanes, func(o *scanLane) bool { return o == inner })
		delete(l.byName, inner.name)
	}
	return scan
}

// runScan takes a slot, and keeps it for as long as scans are waiting. A new goroutine for
// each would spend a tenth of its time in growing its stack.
func (q *scanQueue) runScan(reading replica.Reading) {
	q.store.runtime.Go(TaskRead, func() {
		q.finishScan(reading)
		for next, ok := q.next(q.slots()); ok; next, ok = q.next(q.slots()) {
			switch {
			case q.store.runtime.Mono() >= next.since+scanTimeout || q.store.stopped.Load():
				q.shed(next)
			case next.pinned > 0:
				q.finishScan(next.Reading)
			default:
				q.scanAfresh(next.Call)
			}
		}
	})
}

// scanAfresh serves a call of which nothing else was kept, not even its replica (R24).
func (q *scanQueue) scanAfresh(c admission.Call) {
	var holder [1]*replica.Replica
	q.store.findHolders([]admission.Call{c}, holder[:])
	r := holder[0]
	if r == nil {
		return
	}
	c.Fetched = true // it has been counted
	switch reading, wait, err := r.Read(c, q.store.Now()); {
	case err != nil:
		q.store.failCall(c, err)
	case wait:
		q.store.enqueue([]assignedCall{{c, r}})
	default:
		q.finishScan(reading)
	}
}

func (q *scanQueue) finishScan(reading replica.Reading) {
	turn := scanTurn{scanTurns: &q.turns}
	reading.OnTurn(turn.next)
	err := reading.Finish()
	if turn.end(); err != nil {
		q.store.failCall(reading.Call, err)
	} else {
		r := q.store.beginRouting()
		r.conclude(reading)
		r.end()
	}
}

func (q *scanQueue) shed(scan waitingScan) {
	if scan.pinned > 0 {
		scan.Discard()
	}
	q.store.env.Counters.Refused.Add(1)
	scan.Call.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many scans waiting")
}
