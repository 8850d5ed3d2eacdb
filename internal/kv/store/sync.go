package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// syncer syncs the engine for those who wait on it (R17, R18). Ordinary writes
// do not: the log can repeat them.
type syncer struct {
	store *Store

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
	y.syncEngine(false)
}

// syncEngine starts a sync if anybody is waiting for one.
func (y *syncer) syncEngine(checkpoint bool) {
	y.mu.Lock()
	y.checkpoint = y.checkpoint || checkpoint && (len(y.checkpointing) > 0 || y.running)
	y.wanted = len(y.waiting) > 0 || y.checkpoint || y.thorough
	start := y.wanted && !y.running
	y.running = y.running || start
	y.mu.Unlock()
	if start {
		y.busySince.Store(int64(y.store.runtime.Mono()))
		y.store.runtime.Go(TaskSync, y.runSync)
	}
}

func (y *syncer) runSync() {
	y.mu.Lock()
	waiting, checkpoint, thorough := y.waiting, y.checkpoint, y.thorough
	y.waiting, y.checkpoint, y.thorough, y.wanted = nil, false, false, false
	y.mu.Unlock()

	began := y.store.runtime.Mono()
	y.busySince.Store(int64(began))
	kept, err := y.syncOrCheckpoint(checkpoint, thorough)
	now := y.store.runtime.Mono()
	y.note(asLogSync(now-began), now)
	y.busySince.Store(0)
	if err != nil {
		y.store.fail(err)
		return
	}
	for _, waiter := range waiting {
		waiter.worker.Post(waiter.fn)
	}
	y.store.visit(y.checkpointed(kept), (*replica.Replica).Checkpointed)
	if thorough {
		y.truncateLogs()
	}

	y.mu.Lock()
	again := y.wanted
	y.running = again
	y.mu.Unlock()
	if again {
		y.store.runtime.Go(TaskSync, y.runSync)
	}
}

// syncOrCheckpoint lets the engine defer what a quarter of the logs' room can repeat, unless they are short of it.
func (y *syncer) syncOrCheckpoint(checkpoint, thorough bool) (kept bool, err error) {
	switch room := y.store.env.Settings().LogMaxBytes; {
	case thorough:
		return true, y.store.env.Engine.Sync()
	case !checkpoint:
		return false, y.store.env.Engine.SyncUndeferred()
	case y.store.env.Log.LiveBytes() > room/2:
		return y.store.env.Engine.Checkpoint(0)
	default:
		return y.store.env.Engine.Checkpoint(room / 4)
	}
}
