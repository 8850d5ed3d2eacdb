package replica

import (
	"sync/atomic"
	"time"
)

// With a lease, a leader that a majority has vouched for answers current reads
// unconfirmed for a while, and those voters elect nobody meanwhile. That is right
// only if no machine's monotonic clock stops or runs a fifth slower than another's.
const (
	bindsFor  = 500 * time.Millisecond
	leasesFor = bindsFor * 4 / 5
	unbound   = -1
)

type lease struct {
	// boundUntil is a follower's promise, or unbound once it may have voted.
	boundUntil atomic.Int64
	held       atomic.Pointer[heldLease]
	// spent is the last term in which this leader asked another to take over.
	spent atomic.Uint64
}

type heldLease struct {
	term  uint64
	until time.Duration
}

// Bind makes the promise, if the replica still can. It may be called from anywhere.
func (r *Replica) Bind(now time.Duration) bool {
	for {
		until := r.lease.boundUntil.Load()
		if until == unbound || r.lease.boundUntil.CompareAndSwap(until, max(until, int64(now+bindsFor))) {
			return until != unbound
		}
	}
}

// unbind reports whether the replica is free to elect.
func (r *Replica) unbind() bool {
	until := r.lease.boundUntil.Load()
	return until < int64(r.host.Now()) && r.lease.boundUntil.CompareAndSwap(until, unbound)
}

// Extend takes a confirmation that was asked for at a time.
func (r *Replica) Extend(term uint64, asked time.Duration) {
	r.lease.held.Store(&heldLease{term, asked + leasesFor})
}

// Leased reports whether a read that was done before now needs no confirmation.
func (r *Replica) Leased(term uint64, now time.Duration) bool {
	held := r.lease.held.Load()
	return held != nil && held.term == term && now < held.until && r.lease.spent.Load() != term
}
