package mvcc

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// janitorDelay is far longer than a lookup takes.
	janitorDelay = 100 * time.Millisecond
	// An engine with a smaller cache has too little to evict to need a janitor.
	minJanitorCache = 16 << 20
)

// janitor keeps the cleaning up after a compaction away from requests.
//
// Whoever closes the last iterator on the replaced tables evicts their blocks
// from Pebble's cache, a few at a time, yielding the processor in between. On a
// busy node that is usually a lookup, which then holds up its whole worker. So
// the janitor opens an iterator of its own, and closes it after theirs.
type janitor struct {
	mu      sync.Mutex
	db      *pebble.DB // nil unless at work
	holding sync.WaitGroup
}

func (j *janitor) start(db *pebble.DB) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.db = db
}

func (j *janitor) stop() {
	j.start(nil)
	j.holding.Wait()
}

// compactionEnded is called just before readers are given the new tables.
func (j *janitor) compactionEnded() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.db == nil {
		return
	}
	if it, err := j.db.NewIter(nil); err == nil {
		j.holding.Go(func() {
			time.Sleep(janitorDelay)
			_ = it.Close() // it has read nothing
		})
	}
}
