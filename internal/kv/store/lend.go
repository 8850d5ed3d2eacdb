package store

import (
	"github.com/seamkv/seam/internal/base/trial"
	"math"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// When a store gets little at a time, waking a worker costs more than its round. So the goroutine that read a
// peer's socket runs that round itself. Only one does so at a time, so a round that hangs keeps at most one link
// waiting, which a majority can do without, until the network gives that link another reader.
const (
	// shortRound is the longest that a worker's last round may have taken, for a reader to run the next.
	shortRound = 300 * time.Microsecond
	// After such a round the readers run none for lendPause times as long, so they are free to read under load.
	lendPause = 3
)

// Deliver is Receive for a socket's reader. It may return a round, which the caller must run, and which may block.
func (r *Running) Deliver(b *wire.Batch) (round func()) {
	due := r.receive(b)
	if due == nil {
		return nil
	}
	m, l := r.runtime, &r.runtime.loops[due.loop]
	if at := m.lendAt.Load(); trial.Level(trial.NoLend) == 0 && time.Duration(l.took.Load()) <= shortRound && at <= int64(m.Mono()) && m.lendAt.CompareAndSwap(at, math.MaxInt64) {
		return l.lent
	}
	m.Wake(due.loop)
	return nil
}

// runLent runs a round on a reader's goroutine, unless the loop is in one.
func (m *machine) runLent(s *Store, loop int) {
	s.visitors.Add(1)
	defer s.visitors.Add(-1)
	var took time.Duration
	if l := &m.loops[loop]; l.running.TryLock() {
		took = m.round(s, loop)
		l.running.Unlock()
	} else {
		m.Wake(loop)
	}
	m.lendAt.Store(int64(m.Mono() + lendPause*took))
}
