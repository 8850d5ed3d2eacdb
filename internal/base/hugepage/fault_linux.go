package hugepage

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Fault gives the page at an address its memory, and changes no byte. It must be writable, and may be in use.
//
// A virtual machine may take 5 ms over a new huge page. Asked by madvise, the kernel would lock the process's map for as
// long, and stop every thread that allocates. A fault locks only the one mapping (journal/decisions/pauses.md).
func Fault(page uintptr) {
	touch(page)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, Size, unix.MADV_POPULATE_WRITE) // in case it got a small one
	runtime.Gosched()
}

// touch has no safe point, so the collector never sees a pointer into memory that may be free.
//
//go:nosplit
//go:nocheckptr
func touch(address uintptr) { atomic.AddUint32((*uint32)(unsafe.Add(nil, address)), 0) }
