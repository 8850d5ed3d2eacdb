package mvcc

import (
	"runtime"
	"syscall"
	"unsafe"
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
