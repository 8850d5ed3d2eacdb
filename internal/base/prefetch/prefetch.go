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

// A Gap keeps the fields before it and after it on different cache lines. It belongs between what requests write
// and what they only read, which other processors would otherwise have to fetch again after each write.
type Gap [64]byte

// Value fetches what p points to, unless it is nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Between fetches the fields of one struct, from one through another.
func Between[A, B any](first *A, last *B) {
	lines(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))+unsafe.Sizeof(*last)-uintptr(unsafe.Pointer(first)))
}

// Closure fetches the start of what a function has captured.
func Closure[A, B any](f func(A, B)) { lines(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }

// Behind fetches the start of what an interface holds.
func Behind(v any) { lines((*[2]unsafe.Pointer)(unsafe.Pointer(&v))[1], 96) }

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

// Group is how many items are fetched for at a time: enough to keep the memory
// busy, and few enough to stay in the nearest cache until their turn.
const Group = 16

// Each handles items in order. Just before, it has fetch called for a few of them at depth 0, then at depth 1, and so on.
func Each[T any](items []T, depths int, fetch func(item *T, depth int), handle func(*T)) {
	for len(items) > 0 {
		group := items[:min(len(items), Group)]
		for depth := range depths {
			for i := range group {
				fetch(&group[i], depth)
			}
		}
		for i := range group {
			handle(&group[i])
		}
		items = items[len(group):]
	}
}
