package socket

import (
	"syscall"
	"unsafe"
)

// directWriter writes what a socket takes without waiting. It does not tell the
// scheduler, which would hand the processor to another thread in mid-call.
type directWriter struct {
	raw syscall.RawConn
	try func(fd uintptr) bool
	p   []byte
	n   int
}

func (w *directWriter) attach(raw syscall.RawConn) {
	w.raw, w.try = raw, func(fd uintptr) bool {
		n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(w.p))), uintptr(len(w.p)))
		if errno == 0 {
			w.n = int(n)
		}
		return true
	}
}

func (w *directWriter) write(p []byte) int {
	if w.raw == nil {
		return 0
	}
	w.p, w.n = p, 0
	_ = w.raw.Write(w.try) // it fails only if it wrote nothing
	w.p = nil
	return w.n
}
