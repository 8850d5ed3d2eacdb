package mvcc

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Nothing can call back a writer that waits inside Pebble, and Pebble cannot close under
// one. So writers wait for compactions out here, where a failure or Interrupt ends the wait.

const (
	// stallPoll is how often a stalled writer looks again.
	stallPoll = 2 * time.Millisecond
	// A flush that has failed wedgedAfter times, with a flushRest after each, is hopeless.
	wedgedAfter = 10
	flushRest   = 50 * time.Millisecond
	// longestBackoff ends a backoff that Tidy does not.
	longestBackoff = 2 * time.Second
)

// awaitCompactions returns once level 0 has room for more.
func (e *Engine) awaitCompactions() {
	for e.recentSublevels() >= stallSublevels && e.sublevels() >= stallSublevels && e.err() == nil && !e.interrupted.Load() {
		time.Sleep(stallPoll)
	}
}

// Interrupt lets writers through that wait for compactions, from now on. Call it before
// waiting for the engine's users to finish.
func (e *Engine) Interrupt() { e.interrupted.Store(true) }

// flush waits for the memtables to be flushed, unless the engine fails.
func (e *Engine) flush() error {
	done, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
	case <-e.failed:
	}
	return e.err()
}

// ingestFlushFailed is called for one flush at a time. The flush of an ingest reads the
// tables around it, and if one is damaged Pebble tries again for ever.
func (e *Engine) ingestFlushFailed(info pebble.FlushInfo) {
	e.fail(info.Err)
	if e.failedFlushes++; e.failedFlushes == wedgedAfter {
		close(e.wedged)
	}
	time.Sleep(flushRest)
}

// Wedged is closed if the engine has failed in such a way that a call which is inside it
// may never return. It writes nothing any more, so its folder may be opened again.
func (e *Engine) Wedged() <-chan struct{} { return e.wedged }

// backoff holds compactions back from one's failure until the next Tidy. Pebble
// would try again at once, thousands of times a second.
type backoff struct {
	mu sync.Mutex
	// over is nil unless compactions are held back.
	over chan struct{}
	// allowed is not set while Pebble opens or closes, as it then waits for its compactions.
	allowed bool
}

func (b *backoff) allow() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.allowed = true
}

func (b *backoff) begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.over == nil && b.allowed {
		b.over = make(chan struct{})
	}
}

func (b *backoff) end(forGood bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.over != nil {
		close(b.over)
	}
	b.over, b.allowed = nil, b.allowed && !forGood
}

func (b *backoff) wait() {
	b.mu.Lock()
	over := b.over
	b.mu.Unlock()
	if over != nil {
		select {
		case <-over:
		case <-time.After(longestBackoff):
		}
	}
}
