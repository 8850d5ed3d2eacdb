package lifecycle

import (
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/invariant"
)

// Progress is all of a view that a plain write changes.
type Progress struct {
	Applied uint64
	Closed  int64
	// Fresh is Closed, but no later than the clock was when it got there. One that
	// was pushed ahead says nothing of how long ago the replica had news.
	Fresh int64
	// Written is a time after which the range has no change.
	Written int64
	Sizes
}

// Sizes are a replica's estimates, in bytes. Stored is the most that a snapshot would carry, and Data the part that is not history.
type Sizes struct{ Live, Stored, Data, History int64 }

// progress moves on in place, for as long as the rest of its view stays true.
type progress struct {
	applied                     atomic.Uint64
	closed, fresh, written      atomic.Int64
	live, stored, data, history atomic.Int64
}

// Advance is Permit for a view of which nothing else has changed. Only the worker calls it.
//
// The closed timestamp moves first. So one that is read after Applied or Fresh is no earlier than theirs.
func (p *progress) Advance(to Progress) {
	if invariant.Thorough {
		invariant.Check(to.Closed >= p.Closed() && to.Applied >= p.Applied(), "a view goes back (R1)")
	}
	p.closed.Store(to.Closed)
	p.fresh.Store(to.Fresh)
	p.written.Store(to.Written)
	p.applied.Store(to.Applied)
	setSize(&p.live, to.Live)
	setSize(&p.stored, to.Stored)
	setSize(&p.data, to.Data)
	setSize(&p.history, to.History)
}

func setSize(size *atomic.Int64, to int64) {
	if size.Load() != to {
		size.Store(to)
	}
}

// Applied is the index of the last entry whose effects can be read.
func (p *progress) Applied() uint64 { return p.applied.Load() }

// Closed is the closed timestamp (R1). It may rise between two calls.
func (p *progress) Closed() int64 { return p.closed.Load() }

// Fresh is that of [Progress].
func (p *progress) Fresh() int64 { return p.fresh.Load() }

// Written is that of [Progress]. One that is read after Applied covers that entry.
func (p *progress) Written() int64 { return p.written.Load() }

// Sizes may be of different moments.
func (p *progress) Sizes() Sizes {
	return Sizes{p.live.Load(), p.stored.Load(), p.data.Load(), p.history.Load()}
}
