package node

import (
	"sync"
	"time"
)

// readingTimeout is how long after a reading began anyone still waits for it.
const readingTimeout = 250 * time.Millisecond

// reading is a measurement that may block for as long as a disk hangs, which is
// when the other metrics are needed most. It is taken by one goroutine at a time.
type reading[T any] struct {
	take func() T

	mu    sync.Mutex
	last  T
	began time.Time
	done  chan struct{} // nil unless one is being taken
}

// get returns a new reading, or the last one if that takes too long.
func (r *reading[T]) get() T {
	r.mu.Lock()
	if r.done == nil {
		r.began, r.done = time.Now(), make(chan struct{})
		go r.renew()
	}
	done, timeout := r.done, readingTimeout-time.Since(r.began)
	r.mu.Unlock()
	select {
	case <-done:
	case <-time.After(timeout):
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last
}

func (r *reading[T]) renew() {
	value := r.take()
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.done)
	r.last, r.done = value, nil
}
