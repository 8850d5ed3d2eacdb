//go:build !linux

package offheap

// Make allocates a table that is valid as long as its owner is reachable.
func Make[T, Owner any](_ *Owner, n int) []T { return make([]T, n) }

// Prefault, PrefaultHuge, MakeHuge and Release are only advice.
func Prefault[T any]([]T)     {}
func PrefaultHuge[T any]([]T) {}
func MakeHuge[T any]([]T)     {}

func Release[T any]([]T) {}
