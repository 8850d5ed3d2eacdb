package txn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// As many transactions may be under way as have lately ended in queueTime, plus minWindow.
	minWindow = 512
	queueTime = 40 * time.Millisecond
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
// A transaction counts only until the end of the next period. One that takes longer is
// waiting for something other than capacity, and must not keep the rest out.
type window struct {
	mu sync.Mutex
	// period is numbered from 1, and lasts until periodEnd.
	period    int
	periodEnd time.Duration
	// open counts those that started in this period, and in the last.
	open [2]int
	// ended counts those that have in this period, and usual is its average.
	ended int
	usual float64
	// quickest is how long a transaction takes that does not queue.
	quickest time.Duration

	// busy is set while so many end that their Resolves had better share entries.
	busy atomic.Bool

	queue   []*transaction
	ticking bool
	sweptAt time.Duration
}

// length is that of a period, which is twice the time that transactions are held to. That must
// not be a sum: in a long overload even the quickest has queued, and the queue would go on growing.
func (w *window) length() time.Duration { return 2 * max(queueTime, w.quickest) }

func (w *window) advance(now time.Duration) {
	if now < w.periodEnd {
		return
	}
	// It opens at once, and closes slowly.
	w.usual = max(float64(w.ended), w.usual+(float64(w.ended)-w.usual)/rateMemory)
	w.busy.Store(w.ended >= busyPeriod && now < w.periodEnd+w.length())
	w.quickest += w.quickest / (4 * rateMemory)
	w.period, w.periodEnd, w.open, w.ended = w.period+1, now+w.length(), [2]int{0, w.open[0]}, 0
}

func (w *window) admit(t *transaction, now time.Duration) bool {
	if w.open[0]+w.open[1] >= minWindow+int(w.usual/2) {
		return false
	}
	w.open[0]++
	t.period, t.started = w.period, now
	return true
}

// enter starts a transaction, or queues it.
func (co *Coordinator) enter(t *transaction) {
	w, now := &co.window, co.cluster.Mono()
	w.mu.Lock()
	w.advance(now)
	admitted, tick := len(w.queue) == 0 && w.admit(t, now), false
	if !admitted {
		t.started, w.queue = now, append(w.queue, t)
		tick, w.ticking = !w.ticking, true
	}
	w.mu.Unlock()
	if admitted {
		t.attempt()
	} else if tick {
		co.cluster.After(queueTime/2, co.tick)
	}
}

// leave takes a transaction that has ended, and starts those that there is now room for.
func (co *Coordinator) leave(t *transaction, decided bool) {
	w, now := &co.window, co.cluster.Mono()
	w.mu.Lock()
	w.advance(now)
	if age := w.period - t.period; age < len(w.open) {
		w.open[age]--
	}
	if !decided { // it may not have waited for anything, so the next must not start on its stack
		w.mu.Unlock()
		return
	}
	if w.ended++; w.quickest == 0 || now-t.started < w.quickest {
		w.quickest = now - t.started
	}
	var few [4]*transaction
	released := w.release(now, few[:0])
	w.mu.Unlock()
	for _, next := range released {
		next.attempt()
	}
}

func (w *window) release(now time.Duration, released []*transaction) []*transaction {
	for len(w.queue) > 0 {
		next := 0
		if now-w.queue[0].started > maxQueueing {
			next = len(w.queue) - 1
		}
		if !w.admit(w.queue[next], now) {
			break
		}
		if released, w.queue[next] = append(released, w.queue[next]), nil; next == 0 {
			w.queue = w.queue[1:]
		} else {
			w.queue = w.queue[:next]
		}
	}
	return released
}

// sweep takes out of the queue those whose callers have given up.
func (w *window) sweep(now time.Duration) (expired []*transaction) {
	if now-w.sweptAt < time.Duration(len(w.queue))*restPerQueued {
		return nil
	}
	w.sweptAt, w.queue = now, slices.DeleteFunc(w.queue, func(t *transaction) bool {
		over := t.caller.Expired() != nil
		if over {
			expired = append(expired, t)
		}
		return over
	})
	return expired
}

// tick moves the queue on while nothing ends, and lets out those whose callers have given up.
func (co *Coordinator) tick() {
	w, now := &co.window, co.cluster.Mono()
	w.mu.Lock()
	w.advance(now)
	expired := w.sweep(now)
	released := w.release(now, nil)
	again := len(w.queue) > 0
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
