package oracle

import (
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/prefetch"
)

const (
	stripeCount = 512
	// A stripe takes slots by the slab.
	slabSize = 32
	// isSlot marks a cell that holds the slot of a history, instead of a value.
	isSlot = 1 << 31
	// A page of a table has so many elements.
	pageSize = 1 << 14
)

// A table is an array that grows by the page, and is read without a lock.
type table[T any] struct {
	growing sync.Mutex
	pages   atomic.Pointer[[][]T]
}

// peek returns nil if the table has not grown so far.
func (t *table[T]) peek(i int64) *T {
	if pages := t.pages.Load(); pages != nil && i/pageSize < int64(len(*pages)) {
		return &(*pages)[i/pageSize][i%pageSize]
	}
	return nil
}

func (t *table[T]) at(i int64) *T {
	if p := t.peek(i); p != nil {
		return p
	}
	t.growing.Lock()
	defer t.growing.Unlock()
	for t.peek(i) == nil {
		var pages [][]T
		if old := t.pages.Load(); old != nil {
			pages = *old
		}
		t.pages.Store(new(append(pages, make([]T, pageSize))))
	}
	return t.peek(i)
}

// tables are all the stripes'. Checking an answer costs little but its cache misses, so a key is found in arrays: one
// miss if it is at rest, and one more for its history if it is not. Where those are can be found with no lock, to fetch them early.
type tables struct {
	cells     [Families]table[atomic.Uint32]
	histories table[history]
	slots     atomic.Uint32
}

// find returns a key's history, or if it has none, its value.
func (t *tables) find(k Key) (*history, int64) {
	var cell uint32
	if p := t.cells[k.Family()].peek(k.Index()); p != nil {
		cell = p.Load()
	}
	if cell&isSlot != 0 {
		return t.slot(cell &^ isSlot), 0
	}
	return nil, int64(cell)
}

func (t *tables) slot(i uint32) *history { return t.histories.at(int64(i)) }

func (t *tables) set(k Key, cell uint32) { t.cells[k.Family()].at(k.Index()).Store(cell) }

// A Hint is where a key's history has lately been. No verdict depends on it.
type Hint struct{ history *history }

// Hint waits for memory, unless Prefetch has come before.
func (o *Oracle) Hint(k Key) Hint {
	h, _ := o.find(k)
	return Hint{h}
}

// Prefetch fetches what the next call about a key will use. The hint may be zero.
func (o *Oracle) Prefetch(k Key, hint Hint) {
	prefetch.Value(&o.stripes[k.Index()%stripeCount])
	prefetch.Value(o.cells[k.Family()].peek(k.Index()))
	prefetch.Value(hint.history)
}

// stripe guards the keys whose indexes are equal modulo stripeCount.
type stripe struct {
	mu sync.Mutex
	*tables
	issued int64 // the last value given to a put
	free   []uint32
	slabs  []uint32 // the first slot of each
}

// activate returns a key's history, which it starts if the key is at rest.
func (s *stripe) activate(k Key) *history {
	h, value := s.find(k)
	if h != nil {
		return h
	}
	if len(s.free) == 0 {
		first := s.slots.Add(slabSize) - slabSize
		for i := range uint32(slabSize) {
			s.free = append(s.free, first+i)
		}
		s.slabs = append(s.slabs, first)
	}
	slot := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	h = s.slot(slot)
	s.set(k, slot|isSlot)
	h.key, h.versions = k, append(h.inline[:0], version{value: value})
	return h
}

// retire puts a key to rest, unless its value is too large for a cell.
func (s *stripe) retire(slot uint32) {
	h := s.slot(slot)
	if value := h.newest().value; 0 <= value && value < isSlot {
		s.set(h.key, uint32(value))
		*h = history{}
		s.free = append(s.free, slot)
	}
}

// active yields the histories that are in use, with their slots.
func (s *stripe) active(yield func(uint32, *history) bool) {
	for _, first := range s.slabs {
		for slot := first; slot < first+slabSize; slot++ {
			if h := s.slot(slot); h.versions != nil && !yield(slot, h) {
				return
			}
		}
	}
}
