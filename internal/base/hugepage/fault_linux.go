package hugepage

import (
	"runtime"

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
