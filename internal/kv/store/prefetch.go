package store

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// prefetchGroup is how many replicas are fetched at a time: enough to keep the memory
// busy, and few enough to stay in the nearest cache until their turn.
const prefetchGroup = 16

// eachPrefetched handles some inputs in order. It fetches the state of their replicas, which may
// be nil, just before. Call it on their worker.
func eachPrefetched[T any](inputs []T, replicaOf func(T) *replica.Replica, handle func(T)) {
	for len(inputs) > 0 {
		group, replicas := inputs[:min(len(inputs), prefetchGroup)], make([]*replica.Replica, 0, prefetchGroup)
		for _, input := range group {
			if r := replicaOf(input); r != nil && !slices.Contains(replicas, r) {
				replicas = append(replicas, r)
			}
		}
		for depth := range replica.PrefetchDepth {
			for _, r := range replicas {
				r.Prefetch(depth)
			}
		}
		for _, input := range group {
			handle(input)
		}
		inputs = inputs[len(group):]
	}
}

// eachRead handles some reads, each with the replica that holds its key. It fetches
// what their gates will look at just before.
func (s *Store) eachRead(calls []admission.Call, handle func(admission.Call, *replica.Replica)) {
	for len(calls) > 0 {
		group, holders := calls[:min(len(calls), prefetchGroup)], [prefetchGroup]*replica.Replica{}
		for i, c := range group {
			holders[i] = s.holderFor(c)
		}
		for depth := range replica.ReadPrefetchDepth {
			for _, r := range holders[:len(group)] {
				if r != nil {
					r.PrefetchForRead(depth)
				}
			}
		}
		for i, c := range group {
			if holders[i] != nil {
				handle(c, holders[i])
			}
		}
		calls = calls[len(group):]
	}
}
