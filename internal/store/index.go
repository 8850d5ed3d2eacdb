package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/seamkv/seam/internal/keys"
	"github.com/seamkv/seam/internal/replica"
)

// index finds replicas by range and by key. Each key has at most one holder (R7):
// a replica with data, or one that is installing, which holds all that it clears.
type index struct {
	mu       sync.RWMutex
	replicas map[uint64]*replica.Replica
	holdings *btree.BTreeG[holding]
}

type holding struct {
	span    keys.Span
	replica *replica.Replica
}

func (x *index) init() {
	x.replicas = map[uint64]*replica.Replica{}
	x.holdings = btree.NewG(16, func(a, b holding) bool { return bytes.Compare(a.span.Start, b.span.Start) < 0 })
}

func (x *index) add(r *replica.Replica) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.replicas[r.RangeID()] = r
}

func (x *index) remove(r *replica.Replica) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.replicas, r.RangeID())
}

func (x *index) get(rangeID uint64) *replica.Replica {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.replicas[rangeID]
}

func (x *index) len() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.replicas)
}

// all returns the replicas in the order of their ranges' IDs.
func (x *index) all() []*replica.Replica {
	x.mu.RLock()
	all := slices.Collect(maps.Values(x.replicas))
	x.mu.RUnlock()
	slices.SortFunc(all, func(a, b *replica.Replica) int { return cmp.Compare(a.RangeID(), b.RangeID()) })
	return all
}

// holder returns the replica that holds a key, or nil.
func (x *index) holder(key []byte) *replica.Replica {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.at(key).replica
}

func (x *index) at(key []byte) (found holding) {
	x.holdings.DescendLessOrEqual(holding{span: keys.Span{Start: key}}, func(h holding) bool {
		if keys.Before(key, h.span.End) {
			found = h
		}
		return false
	})
	return found
}

// overlapping returns the holdings that have keys in a span, from left to right.
func (x *index) overlapping(span keys.Span) (found []holding) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if first := x.at(span.Start); first.replica != nil {
		span.Start = first.span.Start
	}
	x.holdings.AscendGreaterOrEqual(holding{span: span}, func(h holding) bool {
		inside := keys.Before(h.span.Start, span.End)
		if inside {
			found = append(found, h)
		}
		return inside
	})
	return found
}

// assign takes away some replicas' keys and makes new holdings, in one step. A
// new holding replaces the one with the same start.
func (x *index) assign(losers []*replica.Replica, holdings ...holding) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, r := range losers {
		if h := x.at(r.View().Start); h.replica == r {
			x.holdings.Delete(h)
		}
	}
	for _, h := range holdings {
		x.holdings.ReplaceOrInsert(h)
	}
}
