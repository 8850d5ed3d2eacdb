package store

import (
	"sync/atomic"

	"github.com/seamkv/seam/internal/kv/replica"
)

// relieveLog keeps the logs within log.max-bytes when writes outrun the upkeep that goes by the clock. It makes
// all that is applied durable, truncates every log, frees the files, and wakes the writes that have waited.
// No step waits for an entry or for another store, so it ends whatever the full log is keeping out.
func (y *syncer) relieveLog() {
	if y.store.env.Log.Crowded() {
		y.beginRelief()
	}
}

func (y *syncer) beginRelief() {
	if y.relieving.Swap(true) {
		return
	}
	y.mu.Lock()
	y.thorough = true
	y.mu.Unlock()
	y.syncEngine(false)
}

// truncateLogs follows the sync that relieveLog has asked for.
func (y *syncer) truncateLogs() {
	all := y.store.index.all()
	var left atomic.Int64
	left.Store(int64(len(all)) + 1)
	done := func() {
		if left.Add(-1) == 0 {
			y.store.runtime.Go(TaskSync, y.freeLogFiles)
		}
	}
	y.store.visit(all, func(r *replica.Replica) {
		r.Raft().Truncate()
		done()
	})
	done()
}

func (y *syncer) freeLogFiles() {
	if err := y.store.env.Log.Relieve(); err != nil {
		y.store.fail(err)
		return
	}
	y.relieving.Store(false)
	y.store.visitAll((*replica.Replica).LogHasRoom)
}
