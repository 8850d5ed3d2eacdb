package oracle

import (
	"sync"

	"github.com/seamkv/seam/internal/base/prefetch"
)

const (
	stripeCount = 512
	slabSize    = 32
	// isSlot marks a cell that holds the slot of a history, instead of a value.
	isSlot = 1 << 31
)

// stripe holds the keys whose indexes are equal modulo stripeCount. Checking an
// answer costs little but its cache misses, so a key is found in arrays: one
// miss if it is at rest, and one more for its history if it is not.
type stripe struct {
	mu     sync.Mutex
	issued int64 // the last value given to a put
	cells  [Families][]uint32
	slabs  [][]history // slices, as the check of a pointer to an array would be a miss of its own
	free   []uint32
}

func (s *stripe) slot(i uint32) *history { return &s.slabs[i/slabSize][i%slabSize] }

// find returns a key's history, or if it has none, its value.
func (s *stripe) find(k Key) (*history, int64) {
	cells, i := s.cells[k.Family()], int(k.Index()/stripeCount)
	switch {
	case i >= len(cells):
		return nil, 0
	case cells[i]&isSlot != 0:
		h := s.slot(cells[i] &^ isSlot)
		prefetch.Value(h)
		return h, 0
	}
	return nil, int64(cells[i])
}

func (s *stripe) set(k Key, cell uint32) {
	cells, i := &s.cells[k.Family()], int(k.Index()/stripeCount)
	if short := i + 1 - len(*cells); short > 0 {
		*cells = append(*cells, make([]uint32, short)...)
	}
	(*cells)[i] = cell
}

// activate returns a key's history, which it starts if the key is at rest.
func (s *stripe) activate(k Key) *history {
	h, value := s.find(k)
	if h != nil {
		return h
	}
	if len(s.free) == 0 {
		for i := range slabSize {
			s.free = append(s.free, uint32(len(s.slabs)*slabSize+i))
		}
		s.slabs = append(s.slabs, make([]history, slabSize))
	}
	slot := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	s.set(k, slot|isSlot)
	h = s.slot(slot)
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
	for slot := range uint32(len(s.slabs) * slabSize) {
		if h := s.slot(slot); h.versions != nil && !yield(slot, h) {
			return
		}
	}
}
