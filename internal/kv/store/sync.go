package store

import (
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// writeLog queues a batch. One sync serves all the batches that queued during the last.
func (s *Store) writeLog(b *raftlog.Batch, done func()) {
	if s.env.Log.Write(b, done) {
		s.logSyncs.busySince.Store(int64(s.runtime.Mono())) // waiting for a thread counts too
		s.runtime.Go(TaskLog, s.flushLog)
	}
}

func (s *Store) flushLog() {
	s.logSyncs.busySince.CompareAndSwap(0, int64(s.runtime.Mono()))
	err := s.env.Log.Flush()
	s.logSyncs.busySince.Store(0)
	if err != nil {
		s.fail(err)
	}
}

func (s *Store) logSynced(sequence uint64) {
	s.testify(sequence)
	if since := s.logSyncs.busySince.Load(); since != 0 {
		now := int64(s.runtime.Mono())
		s.logSyncs.busySince.CompareAndSwap(since, now)
		s.env.Peers.NoteSync(time.Duration(now - since))
		s.logSyncs.note(time.Duration(now-since), time.Duration(now))
	}
}

// syncer syncs the engine for those who wait on it (R17, R18). Ordinary writes
// do not: the log can repeat them.
type syncer struct {
	mu      sync.Mutex
	waiting []syncWaiter
	// checkpointing replicas wait too, but are in no hurry.
	checkpointing []*replica.Replica
	// wanted is set when somebody is in a hurry, and running while a task is out.
	wanted, running bool
	syncTimes
}

type syncWaiter struct {
	worker *worker
	fn     func()
}

func (w *worker) Checkpoint(r *replica.Replica) {
	y := &w.store.syncer
	y.mu.Lock()
	defer y.mu.Unlock()
	y.checkpointing = append(y.checkpointing, r)
}

func (w *worker) AfterSync(fn func()) {
	y := &w.store.syncer
	y.mu.Lock()
	y.waiting = append(y.waiting, syncWaiter{w, fn})
	y.mu.Unlock()
	w.store.syncEngine()
}

// syncEngine starts a sync if anybody is waiting for one.
func (s *Store) syncEngine() {
	y := &s.syncer
	y.mu.Lock()
	y.wanted = len(y.waiting)+len(y.checkpointing) > 0
	start := y.wanted && !y.running
	y.running = y.running || start
	y.mu.Unlock()
	if start {
		y.busySince.Store(int64(s.runtime.Mono()))
		s.runtime.Go(TaskSync, s.runSync)
	}
}

func (s *Store) runSync() {
	y := &s.syncer
	y.mu.Lock()
	waiting, checkpointing := y.waiting, y.checkpointing
	y.waiting, y.checkpointing, y.wanted = nil, nil, false
	y.mu.Unlock()

	began := s.runtime.Mono()
	y.busySince.Store(int64(began))
	err := s.env.Engine.Sync()
	now := s.runtime.Mono()
	y.note(asLogSync(now-began), now)
	y.busySince.Store(0)
	if err != nil {
		s.fail(err)
		return
	}
	for _, waiter := range waiting {
		waiter.worker.Post(waiter.fn)
	}
	s.visit(checkpointing, (*replica.Replica).Checkpointed)

	y.mu.Lock()
	again := y.wanted
	y.running = again
	y.mu.Unlock()
	if again {
		s.runtime.Go(TaskSync, s.runSync)
	}
}
