package storeenv

import "sync/atomic"

// Marks are words of memory that outlive the store's process, though not its kernel. It is safe for concurrent use.
type Marks interface {
	// FindMark returns the word in which an earlier run left a value, or nil. It finds none after the first NewMark.
	FindMark(value uint64) *atomic.Uint64
	// NewMark returns an unused word, or nil if there is no room.
	NewMark() *atomic.Uint64
	FreeMark(*atomic.Uint64)
}
