package gcpace

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/seamkv/seam/internal/base/hugepage"
)

const (
	hugePage = hugepage.Size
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
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, uintptr(size), unix.MADV_HUGEPAGE) // an old kernel ignores it
	for page := start + -start%hugePage; page+hugePage <= start+uintptr(size); page += hugePage {
		r = append(r, page)
	}
	return r
}

// prefault gives a part of the region its memory now.
func (r region) prefault(from, to uint64) {
	for i := from / hugePage; i < min(to/hugePage+2, uint64(len(r))); i++ {
		hugepage.Fault(r[i])
	}
}
