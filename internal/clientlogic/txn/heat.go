package txn

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

const (
	heatSlots = 1 << 12
	// The counts are halved after this many writes. A key is hot if it has more than heatNoise.
	heatWindow = 4 * heatSlots
	heatNoise  = 8
	countBits  = 32
	countMask  = 1<<countBits - 1
)

// heat estimates how often this process's transactions have lately written each key. An update
// that is lost in a race does no harm.
type heat struct {
	// A slot has the top of one key's hash, and its count. Other keys wear that down, and never share
	// it: a cold key that passed for the house account would have its transaction hold the house.
	slots [heatSlots]atomic.Uint64
	total atomic.Uint32
}

// score counts a leg, and says how much it would gain by being the home. Among keys that
// are not hot, the first that the caller writes wins.
func (h *heat) score(l *seampb.Leg) int {
	if len(l.Writes) == 0 || l.IsSpan() {
		return 0
	}
	return h.scoreWrite(l.Key, int(l.Index))
}

func (h *heat) scoreWrite(key []byte, index int) int {
	if h.total.Add(1)%heatWindow == 0 {
		for i := range h.slots {
			old := h.slots[i].Load()
			h.slots[i].Store(old&^countMask | old&countMask/2)
		}
	}
	if count := h.count(xxhash.Sum64(key)); count > heatNoise {
		return MaxLegs + int(count)
	}
	return MaxLegs - index
}

func (h *heat) count(hash uint64) uint64 {
	slot := &h.slots[hash%heatSlots]
	switch old := slot.Load(); {
	case old>>countBits == hash>>countBits:
		slot.Store(old + 1)
		return old&countMask + 1
	case old&countMask <= 1:
		slot.Store(hash&^countMask | 1)
	default:
		slot.Store(old - 1)
	}
	return 1
}
