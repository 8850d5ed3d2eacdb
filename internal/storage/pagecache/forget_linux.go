package pagecache

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Forget makes the next reads under a folder come from the disk, but for what has yet to be written to it.
func Forget(dir string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if f, err := os.Open(path); err == nil {
			ForgetFile(f)
			f.Close()
		}
		return nil
	})
}

// ForgetFile is Forget for one open file.
func ForgetFile(f interface{ Fd() uintptr }) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
	}
}
