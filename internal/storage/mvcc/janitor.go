package mvcc

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// janitor keeps the cleaning up after a compaction away from requests.
//
// Whoever closes the last iterator on the replaced tables evicts their blocks
// from Pebble's cache, a few at a time, yielding the processor in between. On a
// busy node that is usually a lookup, which then holds up its whole worker. So
// the janitor opens an iterator of its own, and closes it after theirs.
//
// An iterator also keeps the memtables of its time. So the more is written, the
// sooner they are closed, and they keep no more than two or three.
type janitor struct {
	mu sync.Mutex
	db *pebble.DB // nil unless at work
	// The iterators opened since the last Tidy, and in the time before it.
	recent, older []*pebble.Iterator
	written       atomic.Int64 // bytes since the last tidy
}

func (j *janitor) start(db *pebble.DB) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.db = db
}

func (j *janitor) stop() {
	j.start(nil)
	j.release()
}

// release closes all its iterators, and returns the database if it is at work.
func (j *janitor) release() *pebble.DB {
	j.tidy()
	j.tidy()
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.db
}

// compactionEnded is called just before readers are given the new tables.
func (j *janitor) compactionEnded() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.db == nil {
		return
	}
	if it, err := j.db.NewIter(nil); err == nil {
		j.recent = append(j.recent, it)
	}
}

// committed counts bytes that have gone into memtables of a size.
func (j *janitor) committed(bytes, memTable int64) {
	if j.written.Add(bytes) >= memTable/2 {
		j.tidy()
	}
}

func (j *janitor) tidy() {
	j.written.Store(0)
	j.mu.Lock()
	done := j.older
	j.recent, j.older = nil, j.recent
	j.mu.Unlock()
	for _, it := range done {
		_ = it.Close() // it has read nothing
	}
}

// Tidy opens the new tables for lookups, lets go of those that were replaced before
// the last call, and lets a failed compaction try again. Call it about once a second,
// away from requests: it may take a while.
func (e *Engine) Tidy() {
	e.space.tidy()
	e.fs.Backoff.End(false)
	e.tables.Refresh(e.db)
	e.cache.Yield(e.tables.SummaryBytes())
	e.janitor.tidy()
	if e.err() == nil { // or the folder may be another run's by now
		e.values.Tidy()
	}
	buffers := *e.behind.list.Load()
	e.lingering.leaveBuffers(buffers[len(buffers)-1].Number)
	e.behind.free()
	e.recentSublevels()
	e.gaps.tidy()
	e.cold.tidy()
}
