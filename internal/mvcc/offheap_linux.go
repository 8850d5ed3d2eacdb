package mvcc

import (
	"runtime"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minOffHeap is the smallest table that is worth a mapping of its own.
const minOffHeap = 1 << 20

// makeTable allocates a table of a type without pointers, which is valid as long
// as owner is reachable. A large one stays off the Go heap, where the collector
// would let several times its size in garbage pile up beside it, and takes
// memory only as it is used.
func makeTable[T, Owner any](owner *Owner, n int) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	if size < minOffHeap {
		return make([]T, n)
	}
	memory, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return make([]T, n)
	}
	runtime.AddCleanup(owner, func(memory []byte) { _ = syscall.Munmap(memory) }, memory)
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), n)
}

// settle has the kernel back a table with huge pages, now. Lookups then miss the TLB
// less and never fault, but the whole table takes memory.
func settle[T any](table []T) {
	size := len(table) * int(unsafe.Sizeof(table[0]))
	if size < minOffHeap {
		return
	}
	// It is only advice, which an old kernel does not know. A step holds up whoever maps memory.
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), size)
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	const hugePage = 2 << 20
	for step := range slices.Chunk(memory[min(size, int(-uintptr(unsafe.Pointer(&memory[0]))%hugePage)):], hugePage) {
		_ = unix.Madvise(step, unix.MADV_POPULATE_WRITE)
		_ = unix.Madvise(step, unix.MADV_COLLAPSE)
	}
}
