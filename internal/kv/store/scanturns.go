package store

import "sync/atomic"

// busySyncs is how often a log that serves a steady stream of writes is synced in a tick, at least.
const busySyncs = 5

// scanTurns keeps long scans from taking all the processors while there are writes. A wide scan asks many ranges at
// once, and each step of each write would wait for Go to preempt one of those, which takes 10 ms (journal/decisions/mixtures.md).
//
// A scan's first turn is free. For each later one it needs a place, and there are as many of those as workers.
type scanTurns struct {
	places  chan struct{}
	limited atomic.Bool
	// synced is the log's sequence at the last tick.
	synced uint64
}

// tick is for the control loop. A cold engine's scans may be waiting for the disk, and then need no processor.
func (t *scanTurns) tick(synced uint64, cold bool) {
	t.limited.Store(synced >= t.synced+busySyncs && !cold)
	t.synced = synced
}

// A scanTurn is one scan's.
type scanTurn struct {
	*scanTurns
	placed bool
}

// next goes behind the scans that are waiting.
func (t *scanTurn) next() {
	if t.end(); t.limited.Load() {
		t.places <- struct{}{}
		t.placed = true
	}
}

func (t *scanTurn) end() {
	if t.placed {
		<-t.places
		t.placed = false
	}
}
