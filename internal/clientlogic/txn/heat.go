package txn

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
)

const (
	heatSlots = 1 << 12
	// The counts are halved after this many writes, so that most stay near heatNoise.
	heatWindow = 4 * heatSlots
	heatNoise  = 24
)

// heat estimates how often this process's transactions have lately written each key.
type heat struct {
	counts [heatSlots]atomic.Uint32
	total  atomic.Uint32
}

// score counts a leg, and says how much it would gain by being the home. Among keys that
// are not hot, the first that the caller writes wins.
func (h *heat) score(l *seampb.Leg) int {
	if len(l.Writes) == 0 || l.IsSpan() {
		return 0
	}
	if h.total.Add(1)%heatWindow == 0 {
		for i := range h.counts {
			h.counts[i].Store(h.counts[i].Load() / 2)
		}
	}
	if count := h.counts[xxhash.Sum64(l.Key)%heatSlots].Add(1); count > heatNoise {
		return MaxLegs + int(count)
	}
	return MaxLegs - int(l.Index)
}
