package pacedelete

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func onlyName(info os.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Nlink == 1
}

// alone reports whether a file has no name, and is open nowhere else. The
// kernel grants a write lease only in the latter case.
func alone(f *os.File) bool {
	var stat unix.Stat_t
	if unix.Fstat(int(f.Fd()), &stat) != nil || stat.Nlink != 0 {
		return false
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	return err == nil
}
