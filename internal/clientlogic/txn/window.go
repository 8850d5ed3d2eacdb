package txn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// As many transactions may be under way as have lately ended in queueTime, plus a base of up to minWindow.
	minWindow = 512
	queueTime = 40 * time.Millisecond
	// The base is halved, down to leastWindow, after a period in which more than one attempt in troubledShare
	// was late or barred. After any other it grows by baseStep.
	leastWindow, baseStep, troubledShare = 32, 16, 8
	// The rate is taken over this many periods, and the quickest attempt is forgotten as slowly.
	rateMemory = 8
	// busyPeriod is how many make a period busy: some thousands a second.
	busyPeriod = 256
	// Once the oldest has waited this long, the newest goes first, so that some are served in time.
	maxQueueing = time.Second
	// The queue is looked over for callers that have given up after a rest of this much for each that is in it.
	restPerQueued = 2 * time.Microsecond
)

// window keeps transactions from starting while the cluster is behind. Otherwise each would
// queue at the nodes with its keys held, and the longer keys are held, the less gets done.
//
// A transaction lingers once the period after its own has ended. It may be waiting for something other than capacity, and
// must not keep the rest out. So it counts only while the base is narrowed, and never if it waits for a silent range.
type window struct {
	mu sync.Mutex
	// period is numbered from 1, and lasts until periodEnd.
	period    int
	periodEnd time.Duration
	// open is the transactions under way, of which so many count.
	open    []*transaction
	counted int
	base    int
	// ended counts those that have in this period, and usual is its average. troubled counts its late and barred attempts.
	ended, troubled int
	usual           float64
	// quickest is how long a transaction takes that does not queue.
	quickest time.Duration

	// busy is set while so many end that their Resolves had better share entries.
	busy atomic.Bool

	probes map[uint64]*probe
	// The queue waits for room, and those that are parked for a silent range.
	queue, parked []*transaction
	ticking       bool
	sweptAt       time.Duration
}

// length is that of a period, which is twice the time that transactions are held to. That must
// not be a sum: in a long overload even the quickest has queued, and the queue would go on growing.
func (w *window) length() time.Duration { return 2 * max(queueTime, w.quickest) }

func (co *Coordinator) advance(now time.Duration) {
	w := &co.window
	if now < w.periodEnd {
		return
	}
	// It opens at once, and closes slowly.
	w.usual = max(float64(w.ended), w.usual+(float64(w.ended)-w.usual)/rateMemory)
	w.busy.Store(w.ended >= busyPeriod && now < w.periodEnd+w.length())
	if w.troubled*troubledShare > w.ended {
		w.base = max(w.base/2, leastWindow)
	} else {
		w.base = min(w.base+baseStep*int(1+(now-w.periodEnd)/w.length()), minWindow)
	}
	co.reviewProbes(now)
	w.quickest += w.quickest / (4 * rateMemory)
	w.period, w.periodEnd, w.ended, w.troubled, w.counted = w.period+1, now+w.length(), 0, 0, 0
	for _, t := range w.open {
		if t.counts = !w.lingers(t) || !co.waitsForSilence(t, now) && w.base < minWindow; t.counts {
			w.counted++
		}
	}
}

func (w *window) lingers(t *transaction) bool { return w.period-t.period > 1 }

func (w *window) hasRoom() bool { return w.counted < w.base+int(w.usual/2) }

// admit returns false if it has parked the transaction.
func (co *Coordinator) admit(t *transaction, now time.Duration) bool {
	w := &co.window
	if co.needsSilence(t) {
		w.parked = append(w.parked, t)
		return false
	}
	t.period, t.started, t.counts, t.place = w.period, now, true, len(w.open)
	w.open, w.counted = append(w.open, t), w.counted+1
	return true
}

// enter starts a transaction, or queues it.
func (co *Coordinator) enter(t *transaction) {
	w, now := &co.window, co.cluster.Mono()
	w.mu.Lock()
	co.advance(now)
	admitted, tick := false, false
	if t.started = now; len(w.queue) == 0 && w.hasRoom() {
		admitted = co.admit(t, now)
	} else {
		w.queue = append(w.queue, t)
	}
	if !admitted {
		tick, w.ticking = !w.ticking, true
	}
	w.mu.Unlock()
	if admitted {
		t.attempt()
	} else if tick {
		co.cluster.After(queueTime/2, co.tick)
	}
}

// noteBar takes an attempt that was recovered before it could commit.
func (w *window) noteBar() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.troubled++
}

// leave takes a transaction that has ended, and starts those that there is now room for.
func (co *Coordinator) leave(t *transaction, decided bool) {
	w, now := &co.window, co.cluster.Mono()
	w.mu.Lock()
	last := len(w.open) - 1
	w.open[t.place], w.open[last].place = w.open[last], t.place
	if w.open = slices.Delete(w.open, last, last+1); t.counts {
		w.counted--
	}
	if co.advance(now); !decided { // it may not have waited for anything, so the next must not start on its stack
		w.mu.Unlock()
		return
	}
	if w.lingers(t) {
		w.troubled++
	}
	if w.ended++; w.quickest == 0 || now-t.started < w.quickest {
		w.quickest = now - t.started
	}
	var few [4]*transaction
	released := co.release(now, few[:0])
	w.mu.Unlock()
	for _, next := range released {
		next.attempt()
	}
}

func (co *Coordinator) release(now time.Duration, released []*transaction) []*transaction {
	w := &co.window
	for len(w.queue) > 0 && w.hasRoom() {
		next := w.queue[0]
		if last := len(w.queue) - 1; now-next.started > maxQueueing {
			next, w.queue[last], w.queue = w.queue[last], nil, w.queue[:last]
		} else {
			w.queue[0], w.queue = nil, w.queue[1:]
		}
		if co.admit(next, now) {
			released = append(released, next)
		}
	}
	return released
}

// sweep takes out of the queue those whose callers have given up.
func (w *window) sweep(now time.Duration) (expired []*transaction) {
	if now-w.sweptAt < time.Duration(len(w.queue)+len(w.parked))*restPerQueued {
		return nil
	}
	givenUp := func(t *transaction) bool {
		over := t.caller.Expired() != nil
		if over {
			expired = append(expired, t)
		}
		return over
	}
	w.sweptAt, w.queue, w.parked = now, slices.DeleteFunc(w.queue, givenUp), slices.DeleteFunc(w.parked, givenUp)
	return expired
}

// tick moves the queue on while nothing ends, and lets out those whose callers have given up.
func (co *Coordinator) tick() {
	w, now := &co.window, co.cluster.Mono()
	w.mu.Lock()
	co.advance(now)
	expired := w.sweep(now)
	released := co.release(now, nil)
	again := len(w.queue)+len(w.parked) > 0
	w.ticking = again
	w.mu.Unlock()
	for _, t := range expired {
		t.caller.Done(nil, t.caller.Expired())
	}
	for _, t := range released {
		t.attempt()
	}
	if again {
		co.cluster.After(queueTime/2, co.tick)
	}
}
