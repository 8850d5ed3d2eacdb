package store

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// Reads from the disk run many at a time, each on a thread. Requests have slots of
// their own, so that they do not wait behind a store that is catching up.
const (
	fetchSlots = 64
	// A request is refused if so many are waiting for a slot, or once it has waited so long.
	maxWaitingFetches = 8 << 10
	fetchTimeout      = 3 * time.Second
)

type fetchQueue struct {
	store *Store

	mu      sync.Mutex
	waiting []fetch
	// running has the time at which each of those in flight began, oldest first.
	running []time.Duration
}

type fetch struct {
	read admission.Fetch
	then func()
	// shed, if it is set, takes the place of both when the disk cannot keep up.
	shed  func()
	since time.Duration
}

// fetchFor routes a call again once its data has been fetched. Nothing that was
// found out about it is kept, not even its replica (R24).
func (s *Store) fetchFor(c admission.Call, read admission.Fetch) {
	c.Fetched = true
	s.callFetches.submit(fetch{
		read: read,
		then: func() { s.route([]admission.Call{c}) },
		shed: func() {
			s.env.Counters.Refused.Add(1)
			c.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many requests waiting for its disk")
		},
	})
}

// Fetch is never refused. Each replica bounds its own.
func (w *worker) Fetch(read func() error, then func()) {
	w.store.replicaFetches.submit(fetch{read: read, then: func() { w.Post(then) }})
}

func (q *fetchQueue) submit(f fetch) {
	q.store.env.Counters.Fetches.Add(1)
	q.mu.Lock()
	switch f.since = q.store.runtime.Mono(); {
	case len(q.running) < fetchSlots:
		q.running = append(q.running, f.since)
		q.mu.Unlock()
		q.runFetch(f, f.since)
	case f.shed == nil || len(q.waiting) < maxWaitingFetches:
		q.waiting = append(q.waiting, f)
		q.mu.Unlock()
	default:
		q.mu.Unlock()
		f.shed()
	}
}

// runFetch takes a slot, and passes it on to the next fetch.
func (q *fetchQueue) runFetch(f fetch, began time.Duration) {
	q.store.runtime.Go(TaskFetch, func() {
		if f.shed != nil && began > f.since+fetchTimeout {
			f.shed()
		} else {
			if !q.store.stopped.Load() {
				if err := f.read(); err != nil {
					q.store.readFailed(err)
				}
			}
			f.then()
		}
		if next, now, ok := q.next(began); ok {
			q.runFetch(next, now)
		}
	})
}

// next ends the fetch that began at a time, and gives its slot to the first that is waiting.
func (q *fetchQueue) next(began time.Duration) (f fetch, now time.Duration, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.Index(q.running, began)
	if q.running = slices.Delete(q.running, i, i+1); len(q.waiting) == 0 {
		return f, 0, false
	}
	f, q.waiting[0], now = q.waiting[0], f, q.store.runtime.Mono()
	q.waiting, q.running = q.waiting[1:], append(q.running, now)
	return f, now, true
}

// busySince is when the oldest fetch in flight began, or 0.
func (q *fetchQueue) busySince() int64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.running) == 0 {
		return 0
	}
	return int64(q.running[0])
}
