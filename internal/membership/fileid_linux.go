package membership

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// fileID returns a file's inode and time of birth, which no program that copies files can set.
// A file system that keeps no time of birth leaves that at 0.
func fileID(f vfs.File) string {
	var stat unix.Statx_t
	if f.Fd() == vfs.InvalidFd || unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d@%d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
