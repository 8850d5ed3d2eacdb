package storeenv

import "sync/atomic"

// Floor is the timestamp at or below which a store's leaders write nothing (R70). It is safe for concurrent use.
type Floor struct{ at atomic.Int64 }

// Get returns 0 if there is none.
func (f *Floor) Get() int64 { return f.at.Load() }

// RaiseFloor is always safe. A floor is as good as committed, so the clock follows it.
func (e *Env) RaiseFloor(to int64) {
	for old := e.Floor.Get(); old < to; old = e.Floor.Get() {
		if e.Peers.Committed(to); e.Floor.at.CompareAndSwap(old, to) {
			return
		}
	}
}
