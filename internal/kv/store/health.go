package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// A store is sick once something has taken this long. It then loses its leaders, if other disks are quicker.
const (
	logStall    = 1500 * time.Millisecond
	engineStall = 4 * time.Second
)

// syncTimes times one kind of sync. It is safe for concurrent use.
type syncTimes struct {
	// busySince is when the current one began, or 0.
	busySince atomic.Int64

	mu     sync.Mutex
	recent peers.RecentSyncs
}

func (t *syncTimes) note(took, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recent.Note(took, now)
}

func (t *syncTimes) usual(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.recent.Usual(now)
}

// asLogSync makes a sync of the engine, which has far more to write, comparable with one of the log.
func asLogSync(took time.Duration) time.Duration { return max(took-(engineStall-logStall), 0) }

// age is how long something has been busy, if it is.
func (c *control) age(busySince int64) time.Duration {
	if busySince == 0 {
		return 0
	}
	return max(c.now-time.Duration(busySince), 0)
}

// health judges the store, and tells its peers' table how long the disk takes.
func (c *control) health() peers.Health {
	s := c.store
	slack := s.env.Peers.Slack(s.env.Store) // a wait for the CPU is not the disk's fault
	if c.stalled.Load() {
		slack = min(slack, c.slack) // but a later one does not mend it
	}
	c.slack = slack
	disk := peers.DiskTimes{
		Stall: max(c.age(s.logWriter.busySince.Load()), asLogSync(c.age(s.syncer.busySince.Load()))),
		Usual: max(s.logWriter.usual(c.now), s.syncer.usual(c.now)),
	}
	sick, limit := disk.Stall > logStall+slack, engineStall
	if sick {
		limit = logStall
	}
	stuckFor := time.Duration(s.reads.Poll()) * peers.Interval
	// A fetch of many reads is slow, and not stuck, while one follows another.
	fetching := max(c.age(s.callFetches.busySince()), c.age(s.replicaFetches.busySince()))
	stuckFor = max(stuckFor, min(fetching, time.Duration(s.reads.Idle())*peers.Interval))
	for _, w := range s.workers {
		stuckFor = max(stuckFor, c.age(w.busySince.Load()))
	}
	hung := stuckFor > limit+slack
	if hung {
		disk.Stall = max(disk.Stall, stuckFor)
	}
	s.env.Peers.NoteDisk(disk)
	c.hung.Store(hung)
	c.stalled.Store(sick || hung)
	switch {
	case sick || hung:
		return peers.Sick
	case s.env.Space() >= storeenv.Exhausted:
		return peers.Exhausted
	}
	return peers.Healthy
}

// Stalled reports whether the disk has stopped answering.
func (s *Store) Stalled() bool { return s.control.stalled.Load() }

// Hung reports whether a worker, a fetch or a read of a table is stuck, and with it the requests that it holds.
// Their senders had better try elsewhere.
func (s *Store) Hung() bool { return s.control.hung.Load() }
