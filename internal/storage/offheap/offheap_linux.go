// Package offheap holds large tables outside the Go heap.
package offheap

import (
	"os"
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/seamkv/seam/internal/base/hugepage"
)

// minOffHeap is the smallest table that is worth a mapping of its own.
const minOffHeap = 1 << 20

const hugePage = hugepage.Size

// Make allocates a table of a type without pointers, which is valid as long
// as owner is reachable. A large one stays off the Go heap, where the collector
// would let several times its size in garbage pile up beside it, and takes
// memory only as it is used.
func Make[T, Owner any](owner *Owner, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if size < minOffHeap {
		return make([]T, n)
	}
	memory, err := syscall.Mmap(-1, 0, (size+hugePage-1)/hugePage*hugePage, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE) // which aligns it
	if err != nil {
		return make([]T, n)
	}
	runtime.AddCleanup(owner, func(memory []byte) { _ = syscall.Munmap(memory) }, memory)
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), n)
}

// Prefault gives a table its memory now, so that no worker has to wait for that. It
// is only advice, which an old kernel does not take.
func Prefault[T any](table []T) { advise(table, os.Getpagesize(), unix.MADV_POPULATE_WRITE) }

// MakeHuge is PrefaultHuge for a table that is in use. Each huge page is made aside, and then takes the place of the small ones.
func MakeHuge[T any](table []T) {
	Prefault(table)
	advise(table, hugePage, unix.MADV_COLLAPSE)
}

// PrefaultHuge is Prefault with huge pages, for a part of a table that is not yet
// in use. Whoever touched one while it was being made would wait for all of it.
func PrefaultHuge[T any](table []T) {
	for page := range slices.Chunk(wholePages(table, hugePage), hugePage) {
		_ = unix.Madvise(page, unix.MADV_HUGEPAGE)
		hugepage.Fault(uintptr(unsafe.Pointer(&page[0])))
	}
	Prefault(table)
}

// Release gives back a part of a table, which then holds anything.
func Release[T any](table []T) { advise(table, os.Getpagesize(), unix.MADV_DONTNEED) }

// advise covers the whole pages within a table, in steps: one holds up whoever maps memory.
func advise[T any](table []T, page, advice int) {
	for step := range slices.Chunk(wholePages(table, page), max(page, 256<<10)) {
		_ = unix.Madvise(step, advice)
	}
}

func wholePages[T any](table []T, page int) []byte {
	start := unsafe.Pointer(unsafe.SliceData(table))
	memory := unsafe.Slice((*byte)(start), len(table)*int(unsafe.Sizeof(*new(T))))
	memory = memory[min(int(-uintptr(start)%uintptr(page)), len(memory)):]
	return memory[:len(memory)/page*page]
}
