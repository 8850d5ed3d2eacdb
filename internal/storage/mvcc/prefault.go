package mvcc

import "runtime"

const (
	smallPage, hugePage = 4 << 10, 2 << 20
	// A ring is made ready for this many times what it has taken so far, once that
	// is minRingUse.
	ringAhead, minRingUse = 8, 128 << 10
)

// prepareMemory faults in the engine's tables ahead of the workers. It waits until
// they are in use, so that a node with little to do stays small.
func (e *Engine) prepareMemory() {
	if e.census.count.Load() >= e.opts.censusBytes()/smallPage {
		e.prefaulted.Do(func() {
			prefault(e.cache.buckets)
			prefault(e.shortcut.changed.lines)
		})
		if f := e.census.filters.Load().current; f != nil {
			f.prefaulted.Do(func() { prefault(f.words) })
			runtime.KeepAlive(f)
		}
	}
	for i := range e.cache.shards {
		e.cache.shards[i].prepareRing()
	}
}

func (s *shard) prepareRing() {
	size := uint64(len(s.ring))
	s.mu.Lock()
	used := s.end - size
	from, to := max(used, s.prepared), min(used*ringAhead, size)
	// Large steps, since the page at each end of one is made of small ones.
	due := used >= minRingUse && from < to && used*ringAhead/2 > s.prepared
	if due {
		s.prepared = to
	}
	s.mu.Unlock()
	if due {
		prefaultHuge(s.ring[from:to])
	}
}
