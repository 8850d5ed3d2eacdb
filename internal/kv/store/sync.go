package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// writeLog queues a batch. One sync serves all the batches that queued during the last.
func (s *Store) writeLog(b *raftlog.Batch, done func()) {
	if s.env.Log.Write(b, done) {
		s.logSyncs.busySince.Store(int64(s.runtime.Mono())) // waiting for a thread counts too
		s.runtime.Go(TaskLog, s.flushLog)
	}
	s.relieveLog()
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
	checkpointing, spare []checkpointWaiter
	// wanted is set when a sync is, checkpoint when it is to be one, and running while a task is out.
	wanted, checkpoint, running bool
	// thorough is set when it is to leave nothing deferred, and relieving from then until the log has room (relieve.go).
	thorough  bool
	relieving atomic.Bool
	syncTimes
}

type syncWaiter struct {
	worker *worker
	fn     func()
}

// A checkpointWaiter waits for the engine to keep more of its track than it had.
type checkpointWaiter struct {
	replica *replica.Replica
	track   *mvcc.Track
	had     uint64
}

func (w *worker) Checkpoint(r *replica.Replica, track *mvcc.Track) {
	y := &w.store.syncer
	y.mu.Lock()
	defer y.mu.Unlock()
	y.checkpointing = append(y.checkpointing, checkpointWaiter{r, track, min(track.Kept(), r.Raft().Log().Durable())})
}

// checkpointed takes out those whose wait is over.
func (y *syncer) checkpointed(all bool) (over []*replica.Replica) {
	y.mu.Lock()
	waiters := y.checkpointing
	y.checkpointing = y.spare
	y.mu.Unlock()
	waiters = slices.DeleteFunc(waiters, func(w checkpointWaiter) bool {
		if !all && w.track.Kept() == w.had {
			return false
		}
		over = append(over, w.replica)
		return true
	})
	y.mu.Lock()
	defer y.mu.Unlock()
	y.checkpointing, y.spare = append(waiters, y.checkpointing...), slices.Delete(y.checkpointing, 0, len(y.checkpointing))
	return over
}

func (w *worker) AfterSync(fn func()) {
	y := &w.store.syncer
	y.mu.Lock()
	y.waiting = append(y.waiting, syncWaiter{w, fn})
	y.mu.Unlock()
	w.store.syncEngine(false)
}

// syncEngine starts a sync if anybody is waiting for one.
func (s *Store) syncEngine(checkpoint bool) {
	y := &s.syncer
	y.mu.Lock()
	y.checkpoint = y.checkpoint || checkpoint && (len(y.checkpointing) > 0 || y.running)
	y.wanted = len(y.waiting) > 0 || y.checkpoint || y.thorough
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
	waiting, checkpoint, thorough := y.waiting, y.checkpoint, y.thorough
	y.waiting, y.checkpoint, y.thorough, y.wanted = nil, false, false, false
	y.mu.Unlock()

	began := s.runtime.Mono()
	y.busySince.Store(int64(began))
	kept, err := s.syncOrCheckpoint(checkpoint, thorough)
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
	s.visit(y.checkpointed(kept), (*replica.Replica).Checkpointed)
	if thorough {
		s.truncateLogs()
	}

	y.mu.Lock()
	again := y.wanted
	y.running = again
	y.mu.Unlock()
	if again {
		s.runtime.Go(TaskSync, s.runSync)
	}
}

// syncOrCheckpoint lets the engine defer what a quarter of the logs' room can repeat, unless they are short of it.
func (s *Store) syncOrCheckpoint(checkpoint, thorough bool) (kept bool, err error) {
	switch room := s.env.Settings().LogMaxBytes; {
	case thorough:
		return true, s.env.Engine.Sync()
	case !checkpoint:
		return false, s.env.Engine.SyncUndeferred()
	case s.env.Log.LiveBytes() > room/2:
		return s.env.Engine.Checkpoint(0)
	default:
		return s.env.Engine.Checkpoint(room / 4)
	}
}
