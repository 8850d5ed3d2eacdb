package store

import (
	"sync/atomic"

	"github.com/seamkv/seam/internal/kv/replica"
)

// relieveLog keeps the logs within log.max-bytes when writes outrun the upkeep that goes by the clock. It makes
// all that is applied durable, truncates every log, frees the files, and wakes the writes that have waited.
// No step waits for an entry or for another store, so it ends whatever the full log is keeping out.
func (s *Store) relieveLog() {
	if s.env.Log.Crowded() {
		s.beginRelief()
	}
}

func (s *Store) beginRelief() {
	if s.syncer.relieving.Swap(true) {
		return
	}
	s.syncer.mu.Lock()
	s.syncer.thorough = true
	s.syncer.mu.Unlock()
	s.syncEngine(false)
}

// truncateLogs follows the sync that relieveLog has asked for.
func (s *Store) truncateLogs() {
	all := s.index.all()
	var left atomic.Int64
	left.Store(int64(len(all)) + 1)
	done := func() {
		if left.Add(-1) == 0 {
			s.runtime.Go(TaskSync, s.freeLogFiles)
		}
	}
	s.visit(all, func(r *replica.Replica) {
		r.Raft().Truncate()
		done()
	})
	done()
}

func (s *Store) freeLogFiles() {
	if err := s.env.Log.Relieve(); err != nil {
		s.fail(err)
		return
	}
	s.syncer.relieving.Store(false)
	s.visitAll((*replica.Replica).LogHasRoom)
}
