package peers

import (
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
)

// A store's high-water mark is no earlier than any write that it has logged. A leader raises its own before
// it proposes an entry, and every batch carries the sender's to the receiver. So an acknowledged write is at or
// below the marks of a majority of its range's stores, whatever their clocks say.
type highWater struct {
	// closed is no earlier than any of the store's ranges can get by the entries that it knows of. It is kept
	// apart from the mark, or each read that raised its range to the mark would raise the mark for the next.
	closed, mark rising
}

// rising is a number that never falls.
type rising struct{ atomic.Int64 }

func (r *rising) raise(to int64) {
	for old := r.Load(); old < to && !r.CompareAndSwap(old, to); {
		old = r.Load()
	}
}

// MayClose notes that a range has reached a timestamp, or has an entry that raises it so far.
func (t *Table) MayClose(timestamp int64) { t.highWater.closed.raise(timestamp) }

// MayWrite notes that a range has an entry with so many writes. Each commits just after all that came before it,
// but one may have to skip a provisional timestamp.
func (t *Table) MayWrite(writes int) {
	h := &t.highWater
	h.mark.raise(h.closed.Add(int64(writes) + seampb.SkippedTimestamps))
}

// HighWater returns the mark.
func (t *Table) HighWater() int64 { return t.highWater.mark.Load() }
