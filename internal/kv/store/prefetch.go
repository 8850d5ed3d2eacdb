package store

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/replica"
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
