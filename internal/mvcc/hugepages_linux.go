package mvcc

import (
	"os"
	"syscall"
	"unsafe"
)

// makeTable allocates a large table that is read at random. It asks for huge
// pages, without which most lookups also miss the TLB. That is only advice.
func makeTable[T any](n int) []T {
	table := make([]T, n)
	start, size := unsafe.Pointer(&table[0]), uintptr(n)*unsafe.Sizeof(table[0])
	if page := uintptr(os.Getpagesize()); size >= 4<<20 && uintptr(start)%page == 0 {
		_ = syscall.Madvise(unsafe.Slice((*byte)(start), size-size%page), syscall.MADV_HUGEPAGE)
	}
	return table
}
