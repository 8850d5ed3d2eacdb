package peers

import "sync/atomic"

// A store's high-water mark is no earlier than any write that it has logged. A leader raises its own before
// it proposes an entry, and every batch carries the sender's to the receiver. So an acknowledged write is at or
// below the marks of a majority of its range's stores, whatever their clocks say.
type highWater struct {
	// closed is the latest closed timestamp of the store's ranges. It is kept apart from the
	// mark, or each read that raised its range to the mark would raise the mark for the next.
	closed, mark rising
}

// rising is a number that never falls.
type rising struct{ atomic.Int64 }

func (r *rising) raise(to int64) {
	for old := r.Load(); old < to && !r.CompareAndSwap(old, to); {
		old = r.Load()
	}
}

// MayClose notes that a range has reached a timestamp.
func (t *Table) MayClose(timestamp int64) { t.highWater.closed.raise(timestamp) }

// Closed returns the latest of those.
func (t *Table) Closed() int64 { return t.highWater.closed.Load() }

// MayWrite notes that a range's log has a write that may commit as late as a timestamp.
func (t *Table) MayWrite(timestamp int64) { t.highWater.mark.raise(timestamp) }

// HighWater returns the mark.
func (t *Table) HighWater() int64 { return t.highWater.mark.Load() }
