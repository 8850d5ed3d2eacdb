package trial

import (
	"syscall"
	_ "unsafe"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// SyncData gives up its processor at once, if switch 16 is on.
func SyncData(f interface {
	Fd() uintptr
	SyncData() error
}) error {
	if !On(16) {
		return f.SyncData()
	} else if errno := fdatasync(f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

//go:nosplit
func fdatasync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}
