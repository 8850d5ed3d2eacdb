package pointread

import "github.com/seamkv/seam/internal/storage/offheap"

const (
	// A ring is made ready for this many times what it has taken so far, once that
	// is minRingUse.
	ringAhead, minRingUse = 8, 128 << 10
)

// Memory is taken only as it is used, and without these calls it is workers that wait for it.

// PrefaultIndex faults in the cache's hash table.
func (c *Cache) PrefaultIndex() { offheap.MakeHuge(c.buckets) }

// InUse reports whether the cache has taken in enough to have touched much of its hash table.
func (c *Cache) InUse() bool {
	s := &c.shards[0]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end-uint64(len(s.ring)) >= minRingUse
}

// PrefaultRings faults in what the cache will fill next.
func (c *Cache) PrefaultRings() {
	for i := range c.shards {
		c.shards[i].prepareRing()
	}
}

func (s *shard) prepareRing() {
	size := uint64(len(s.ring))
	s.mu.Lock()
	used := s.end - size
	from, to := max(used, s.prepared), min(used*ringAhead, s.lap)
	// Large steps, since the page at each end of one is made of small ones.
	due := used >= minRingUse && from < to && used*ringAhead/2 > s.prepared
	if due {
		s.prepared = to
	}
	s.mu.Unlock()
	if due {
		offheap.PrefaultHuge(s.ring[from:to])
	}
}
