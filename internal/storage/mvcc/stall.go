package mvcc

import (
	"sync/atomic"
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
)

// pressure is how far flushes and compactions are behind.
type pressure struct {
	unflushed atomic.Int64
	// reshaped is set when the tree has changed since lastSublevels was.
	reshaped      atomic.Bool
	lastSublevels atomic.Int32
	interrupted   atomic.Bool
	opening       bool
	failedFlushes int
	wedged        chan struct{}
	unwedger      unwedger
}

func (e *Engine) noteReshaped() {
	e.tables.Reshaped()
	e.reshaped.Store(true)
}

// awaitCompactions returns once level 0 has room for more. Opening cannot wait, as it may take a Tidy to make room.
func (e *Engine) awaitCompactions() {
	for !e.opening && e.recentSublevels() >= stallSublevels && e.sublevels() >= stallSublevels && e.err() == nil && !e.interrupted.Load() {
		time.Sleep(stallPoll)
	}
}

// Interrupt lets writers through that wait for compactions, from now on. Call it before
// waiting for the engine's users to finish.
func (e *Engine) Interrupt() { e.interrupted.Store(true) }

// flushMemTables waits for the memtables to be flushed, unless the engine fails.
func (e *Engine) flushMemTables() error {
	done, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
	case <-e.failure.Done():
	}
	return e.err()
}

// ingestFlushFailed is called for one flush at a time. The flush of an ingest reads the
// tables around it, and if one is damaged Pebble tries again for ever.
func (e *Engine) ingestFlushFailed(info pebble.FlushInfo) {
	_ = e.failure.Set(info.Err)
	if e.failedFlushes++; e.failedFlushes == wedgedAfter {
		e.tuning.Cache.Reserve(int(e.tuning.Cache.MaxSize())) // which empties it for good
		e.unwedger.giveUp()
		close(e.wedged)
	}
	time.Sleep(flushRest)
}

// Wedged is closed if the engine has failed in such a way that a call which is inside it
// may never return. It writes nothing any more, so its folder may be opened again.
func (e *Engine) Wedged() <-chan struct{} { return e.wedged }

// Abandon frees the caches of a wedged engine that cannot be closed. Whoever is still inside it does without them.
func (e *Engine) Abandon() {
	e.cache.Drop()
	e.tables.Close()
	e.values.Close()
}
