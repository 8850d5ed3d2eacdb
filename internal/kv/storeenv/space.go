package storeenv

import (
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Space is how much room a store's disk has. It must never run out altogether,
// because deleting data takes some too.
type Space int32

const (
	// Ample is room enough.
	Ample Space = iota
	// Full stores transfer their leaderships to those that are not, and get no new replicas.
	// A range takes no more data if its leader's store is full, or a majority's.
	Full
	// Exhausted stores are full, and also fall behind rather than store more data. Their
	// replicas are rebuilt where there is room. A range that cannot commit without one takes
	// no more data, and presses on it what is in the log already: deletes, reads and
	// repair would all wait behind that.
	Exhausted
	// Spent stores are exhausted, and even when they are pressed take no data beyond their leeway.
	Spent
)

// Reserve is the free space below which a disk counts as Full. Deletes, and the
// compactions that turn them into free space, need room to work in.
func Reserve(diskBytes uint64) uint64 { return min(diskBytes/8, 1<<30) }

// LastReserve is the free space below which a disk counts as Spent.
func LastReserve(diskBytes uint64) uint64 { return Reserve(diskBytes) / 8 }

// SetSpace may be called from anywhere.
func (e *Env) SetSpace(s Space) {
	if e.space.Store(int32(s)); s < Spent {
		e.leeway.used.Store(0)
	}
}

// leeway is for the entries that were on their way when the disk became Spent. It is too little to keep deletes from working.
type leeway struct{ bytes, used atomic.Int64 }

// SetFree sizes the leeway.
func (e *Env) SetFree(free, diskBytes uint64) {
	e.leeway.bytes.Store(int64(min(free, LastReserve(diskBytes)) / 4))
}

// TakeLeeway reports whether so many bytes of it were left.
func (e *Env) TakeLeeway(bytes int) bool {
	fits := e.leeway.used.Add(int64(bytes)) <= e.leeway.bytes.Load()
	if !fits {
		e.leeway.used.Add(-int64(bytes))
	}
	return fits
}

// Space may be called from anywhere.
func (e *Env) Space() Space { return Space(e.space.Load()) }

// TakesData reports whether the store accepts entries and snapshots that add data.
func (e *Env) TakesData(pressed bool) bool {
	return e.Space() < Exhausted || pressed && e.Space() < Spent
}

// AddsData is false for the writes that a full disk still takes.
func AddsData(w *seampb.Write) bool {
	if step := w.GetStep(); step != nil {
		for l := range steps.Locks(step.Locks) {
			if l.Flags&^steps.Flags(step.Refused)&steps.Grows != 0 {
				return true
			}
		}
		return false
	}
	m := w.GetMutation()
	return !w.GetAsks() && m.GetKind() != seampb.Mutation_DELETE_SPAN && (m.GetKind() != seampb.Mutation_DELETE || m.Otherwise != nil)
}
