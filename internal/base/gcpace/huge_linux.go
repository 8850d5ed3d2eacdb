package gcpace

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// A smaller heap has no memory to spare for huge pages, and a larger one gains no more.
	leastHuge, mostHuge = 512 << 20, 4 << 30
)

// A region is the huge pages that the heap will grow into. They are no pointers, since the runtime owns that memory.
type region []uintptr

// hugeRegion asks for huge pages under the next so many bytes of the heap. That takes no memory yet.
//
// The runtime maps its heap once, and then uses the lowest free addresses. So advice on a block that is
// dropped at once stays with whatever takes its place. Nor must the heap be mapped as it grows, which stops all who allocate.
func hugeRegion(bytes uint64) (r region) {
	size := int(min(bytes, mostHuge, uint64(^uintptr(0)/16)))
	if size < leastHuge {
		return nil
	}
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(trial) != nil { // the runtime would not survive a refusal
		return nil
	}
	defer debug.FreeOSMemory()
	var block strings.Builder // which, unlike make, does not touch its memory
	block.Grow(size)
	block.WriteByte(0)
	start := uintptr(unsafe.Pointer(unsafe.StringData(block.String())))
	advise(start, uintptr(size), unix.MADV_HUGEPAGE)
	for page := start + -start%hugePage; page+hugePage <= start+uintptr(size); page += hugePage {
		r = append(r, page)
	}
	return r
}

// prefault gives a part of the region its memory now. A virtual machine may take 5 ms over a new huge page.
func (r region) prefault(from, to uint64) {
	for i := from / hugePage; i < min(to/hugePage+2, uint64(len(r))); i++ {
		advise(r[i], hugePage, unix.MADV_POPULATE_WRITE)
	}
}

// advise changes no byte, and an old kernel ignores it.
func advise(start, size, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, size, advice)
}
