//go:build !linux

package pointread

// makeTable allocates a table that is valid as long as its owner is reachable.
func makeTable[T, Owner any](_ *Owner, n int) []T { return make([]T, n) }

func prefault[T any]([]T)     {}
func prefaultHuge[T any]([]T) {}

func release[T any]([]T) {}
