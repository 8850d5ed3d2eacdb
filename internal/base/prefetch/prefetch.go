// Package prefetch asks the processor to load memory that is about to be used.
//
// Among thousands of ranges, the one that a request is for is in no cache, and following
// its pointers waits for memory a dozen times in a row. Requests come in batches, so the
// waits of a batch can overlap: first prefetch one object for each request, then for each
// what that object points to, and so on. It is only a hint, and changes nothing.
package prefetch

import "unsafe"

// sliceBytes is how much of a slice is fetched. The processor foresees the rest by itself.
const sliceBytes = 256

// Value fetches what p points to, unless it is nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Slice fetches the start of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), sliceBytes))
	}
}

// Whole fetches all of a short slice that will not be read in order.
func Whole[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Next fetches the place where an append to a slice would go.
func Next[T any](s []T) { Slice(s[len(s):min(len(s)+1, cap(s))]) }
