//go:build linux || darwin

package scratch

import (
	"os"
	"syscall"
)

// freeBytes returns the room of a file's disk, or 0 if that is unknown.
func freeBytes(f *os.File) int64 {
	var fs syscall.Statfs_t
	if syscall.Fstatfs(int(f.Fd()), &fs) != nil {
		return 0
	}
	return int64(fs.Bavail) * int64(fs.Bsize)
}
