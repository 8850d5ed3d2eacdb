package store

import (
	"slices"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/replica"
)

// eachPrefetched handles some inputs in order. It fetches the state of their replicas, which may
// be nil, just before. Call it on their worker.
func eachPrefetched[T any](inputs []T, replicaOf func(T) *replica.Replica, handle func(T)) {
	for len(inputs) > 0 {
		group, replicas := inputs[:min(len(inputs), prefetch.Group)], make([]*replica.Replica, 0, prefetch.Group)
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
