package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/replica"
)

// index finds replicas by range and by key. Each key has at most one holder (R7):
// a replica with data, or one that is installing, which holds all that it clears.
type index struct {
	_        prefetch.Gap
	mu       sync.RWMutex
	_        prefetch.Gap
	replicas map[uint64]*replica.Replica
	// sorted is the replicas by ID, once that has been asked for. Sorting them again at each split would hold up every worker.
	sorted []*replica.Replica
	// holders is replaced under mu, and read without it.
	holders atomic.Pointer[keys.Map[*replica.Replica]]
}

type holding = keys.Piece[*replica.Replica]

func (x *index) init() {
	x.replicas = map[uint64]*replica.Replica{}
	x.holders.Store(keys.NewMap[*replica.Replica]())
}

func (x *index) add(r *replica.Replica) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.replicas[r.RangeID()] = r; x.sorted != nil {
		from, to := x.placeOf(r.RangeID())
		x.sorted = slices.Replace(x.sorted, from, to, r)
	}
}

func (x *index) remove(r *replica.Replica) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.replicas, r.RangeID())
	from, to := x.placeOf(r.RangeID())
	x.sorted = slices.Delete(x.sorted, from, to)
}

// placeOf returns the part of sorted that has a range's replica, which is empty if none is there.
func (x *index) placeOf(rangeID uint64) (from, to int) {
	at, found := slices.BinarySearchFunc(x.sorted, rangeID, func(r *replica.Replica, id uint64) int { return cmp.Compare(r.RangeID(), id) })
	if found {
		return at, at + 1
	}
	return at, at
}

func (x *index) get(rangeID uint64) *replica.Replica {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.replicas[rangeID]
}

// addressees finds the replicas that some messages are for.
func (x *index) addressees(deliveries []delivery) {
	for i := range deliveries {
		prefetch.Value(deliveries[i].Message)
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	for i := range deliveries {
		deliveries[i].to = x.replicas[deliveries[i].Range]
	}
}

func (x *index) len() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.replicas)
}

// unordered returns the replicas, for a use on which their order has no effect.
func (x *index) unordered() []*replica.Replica {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.sorted != nil {
		return slices.Clone(x.sorted)
	}
	return slices.AppendSeq(make([]*replica.Replica, 0, len(x.replicas)), maps.Values(x.replicas))
}

// all returns the replicas in the order of their ranges' IDs.
func (x *index) all() []*replica.Replica {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.sorted == nil {
		for _, id := range slices.Sorted(maps.Keys(x.replicas)) {
			x.sorted = append(x.sorted, x.replicas[id])
		}
	}
	return slices.Clone(x.sorted)
}

// holder returns the replica that holds a key, or nil.
func (x *index) holder(key []byte) *replica.Replica { return x.holders.Load().At(key) }

// overlapping returns the holdings that have keys in a span, from left to right.
func (x *index) overlapping(span keys.Span) (found []holding) {
	for p := range x.holders.Load().Overlapping(span) {
		if p.Value != nil {
			found = append(found, p)
		}
	}
	return found
}

// assign takes away some replicas' keys and makes new holdings, in one step. A
// new holding replaces the one that its replica had.
func (x *index) assign(losers []*replica.Replica, holdings ...holding) {
	x.mu.Lock()
	defer x.mu.Unlock()
	holders := x.holders.Load()
	for _, r := range losers {
		holders = release(holders, r.View().Start, r)
	}
	for _, h := range holdings {
		holders = release(holders, h.Start, h.Value).Assign(h.Span, h.Value)
	}
	x.holders.Store(holders)
}

// release frees what a replica holds from its start on, and joins that to any free
// keys beside it, so that gaps do not pile up.
func release(holders *keys.Map[*replica.Replica], start []byte, r *replica.Replica) *keys.Map[*replica.Replica] {
	if holders.At(start) != r {
		return holders
	}
	free := keys.Span{Start: start}
	if len(start) > 0 {
		if left := holders.Before(start); left.Value == nil {
			free.Start = left.Start
		}
	}
	for p := range holders.Overlapping(keys.Span{Start: start}) {
		if p.Value != nil && p.Value != r {
			break
		}
		free.End = p.End
	}
	return holders.Assign(free, nil)
}

// gaps returns the parts of a span that have no holder.
func (x *index) gaps(rest keys.Span) (gaps []keys.Span) {
	for _, h := range x.overlapping(rest) {
		if bytes.Compare(rest.Start, h.Start) < 0 {
			gaps = append(gaps, keys.Span{Start: rest.Start, End: h.Start})
		}
		if keys.CompareEnds(h.End, rest.End) >= 0 {
			return gaps
		}
		rest.Start = h.End
	}
	return append(gaps, rest)
}
