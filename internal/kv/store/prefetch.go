package store

import (
	"iter"
	"slices"

	"github.com/seamkv/seam/internal/kv/replica"
)

// prefetchGroup is how many replicas are fetched at a time: enough to keep the memory
// busy, and few enough to stay in the nearest cache until their turn.
const prefetchGroup = 16

// prefetched yields some inputs in order. It fetches the state of their replicas, which may
// be nil, just before. Call it on their worker.
func prefetched[T any](inputs []T, replicaOf func(*T) *replica.Replica) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for group := range slices.Chunk(inputs, prefetchGroup) {
			replicas := make([]*replica.Replica, 0, prefetchGroup)
			for i := range group {
				if r := replicaOf(&group[i]); r != nil && !slices.Contains(replicas, r) {
					replicas = append(replicas, r)
				}
			}
			for depth := range replica.PrefetchDepth {
				for _, r := range replicas {
					r.Prefetch(depth)
				}
			}
			for i := range group {
				if !yield(&group[i]) {
					return
				}
			}
		}
	}
}

// readers yields the reads among some calls, each with the replica that holds its key. It fetches
// what their gates will look at just before.
func (s *Store) readers(calls []replica.Call) iter.Seq2[replica.Call, *replica.Replica] {
	return func(yield func(replica.Call, *replica.Replica) bool) {
		for group := range slices.Chunk(calls, prefetchGroup) {
			var holders [prefetchGroup]*replica.Replica
			for i, c := range group {
				if c.Request.Read != nil {
					holders[i] = s.holderFor(c)
				}
			}
			for depth := range replica.ReadPrefetchDepth {
				for _, r := range holders[:len(group)] {
					if r != nil {
						r.PrefetchForRead(depth)
					}
				}
			}
			for i, c := range group {
				if holders[i] != nil && !yield(c, holders[i]) {
					return
				}
			}
		}
	}
}
