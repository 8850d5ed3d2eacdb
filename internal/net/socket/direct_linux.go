//go:build !race

package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// A call on a socket never waits, so these do not tell Go's scheduler of it. That would hand the processor
// to another thread in mid-call and, in a process that is often idle, wake the runtime's monitor each time.

// directWriter writes what a socket takes at once.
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

type directReader struct {
	raw   syscall.RawConn
	try   func(fd uintptr) bool
	p     []byte
	n     int
	errno syscall.Errno
}

func (r *directReader) attach(raw syscall.RawConn) {
	r.raw, r.try = raw, func(fd uintptr) bool {
		n, errno := uintptr(0), syscall.EINTR
		for errno == syscall.EINTR {
			n, _, errno = syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(r.p))), uintptr(len(r.p)))
		}
		r.n, r.errno = int(n), errno
		return errno != syscall.EAGAIN
	}
}

// read is conn's Read.
func (r *directReader) read(conn net.Conn, p []byte) (int, error) {
	if r.raw == nil || len(p) == 0 {
		return conn.Read(p)
	}
	r.p = p
	err := r.raw.Read(r.try)
	switch r.p = nil; {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: conn.LocalAddr(), Addr: conn.RemoteAddr(), Err: os.NewSyscallError("read", r.errno)}
	case r.n == 0:
		return 0, io.EOF
	}
	return r.n, nil
}
