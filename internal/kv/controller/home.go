package controller

import (
	"time"

	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A session whose home is lost keeps its keys locked in every range (R25), and a busy one is sure to have a fee account among them.
// One coordinator has its home in the first range. Once the load has spread, the others' homes also take five replicas wherever that would.
// No answer depends on that. journal/decisions/second-failures.md has the gain and the cost.

const (
	// A home grows once it has decided batches with add locks for homeAfter, with no gap of homeGap.
	homeAfter, homeGap = 10 * time.Second, 3 * reconcileInterval
	// It shrinks once it has decided none for homeMemory times range.merge-after, so that a dip in the load costs no copies.
	homeMemory = 8
)

// A homeWatch follows the batches that a range keeps.
type homeWatch struct {
	// batches is the sum of their numbers, which changes with each Commit.
	batches int64
	// busySince and busyAt bound the latest spell of Commits.
	busySince, busyAt time.Duration
	grown             bool
}

// look reports whether the range should have five replicas. One that has them already need not wait, as after a change of leader.
func (h *homeWatch) look(table *locks.Table, hasFive bool, now, mergeAfter time.Duration) bool {
	var batches int64
	for r := range table.Each(locks.Batch) {
		if hasAdds(r) {
			batches += r.Number
		}
	}
	if batches != 0 && batches != h.batches {
		if h.busyAt == 0 || now > h.busyAt+homeGap {
			h.busySince = now
		}
		h.busyAt, h.grown = now, h.grown || hasFive || now >= h.busySince+homeAfter
	}
	h.batches, h.grown = batches, h.grown && now < h.busyAt+max(homeMemory*mergeAfter, homeGap)
	return h.grown
}

func hasAdds(batch *locks.Record) bool {
	for p := range steps.Parts(batch.List) {
		for c := range p.Each() {
			if c.Kind == steps.Add {
				return true
			}
		}
	}
	return false
}
