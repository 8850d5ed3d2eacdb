package pointread

import (
	"github.com/seamkv/seam/internal/base/hugepage"
	"github.com/seamkv/seam/internal/storage/offheap"
)

const (
	// Once a ring has taken minRingUse, it is made ready for callsAhead calls at its present pace, and two huge pages
	// more. But that is never over mostAhead times what it has taken. A new page may cost a virtual machine 5 ms.
	minRingUse, callsAhead, mostAhead = 128 << 10, 3, 7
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

// PrefaultRings faults in what the cache will fill next. Call it about once a second.
func (c *Cache) PrefaultRings() {
	for i := range c.shards {
		s := &c.shards[i]
		offheap.PrefaultHuge(s.claimAhead(uint64(i * len(s.ring))))
	}
}

// claimAhead returns the part of the ring that is due to be faulted in, given where the ring lies among all of them.
func (s *shard) claimAhead(offset uint64) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := s.end - uint64(len(s.ring))
	ahead := min(callsAhead*(used-s.usedBefore)+2*hugepage.Size, mostAhead*used)
	if beyond := (offset + used + ahead) % hugepage.Size; beyond <= ahead/2 { // a page that is begun is made of small ones
		ahead -= beyond
	}
	from, to := max(used, s.prepared), min(used+ahead, s.lap)
	s.usedBefore = used
	if used < minRingUse || from >= to {
		return nil
	}
	s.prepared = to
	return s.ring[from:to]
}
