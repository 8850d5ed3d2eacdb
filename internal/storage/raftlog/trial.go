package raftlog

import (
	"os"
	"syscall"
	"time"
	"unsafe"
)

var trial = os.Getenv("SEAM_TRIAL")

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
func rawWrite(fd uintptr, b []byte, offset int64) {
	syscall.RawSyscall6(syscall.SYS_PWRITE64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(offset), 0, 0)
	syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
}

var lastSync time.Time

func spaceSyncs() {
	if trial == "spaced" {
		time.Sleep(2*time.Millisecond - time.Since(lastSync))
		lastSync = time.Now()
	}
}

// tryWrite ignores errors: it only bounds a gain.
func (s *segment) tryWrite(b []byte, offset int64) bool {
	switch fd := s.file.Fd(); trial {
	case "raw":
		rawWrite(fd, b, offset)
	case "block":
		entersyscallblock()
		rawWrite(fd, b, offset)
		exitsyscall()
	default:
		return false
	}
	return true
}
