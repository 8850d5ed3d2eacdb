//go:build !linux

package mvcc

// makeTable allocates a large table that is read at random.
func makeTable[T any](n int) []T { return make([]T, n) }
