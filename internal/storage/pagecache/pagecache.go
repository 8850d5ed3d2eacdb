// Package pagecache tells a read that the kernel can serve from memory from one
// that must wait for the disk.
package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// NoAccessTime is an option for a file that is opened to be read. The kernel's look at its access time is an eighth of a read from memory.
type NoAccessTime struct{}

// Read fills p from a file, and reports whether the kernel had all of it in memory. If
// it had not, p is filled only if wait is set. Where the kernel cannot be asked,
// everything counts as being in memory.
func Read(f vfs.File, p []byte, offset int64, wait bool) (cached bool, err error) {
	if !wait && absent(f.Fd(), offset, len(p)) {
		return false, nil
	}
	n, known := readCached(f.Fd(), p, offset)
	if known && (n == len(p) || !wait) {
		return n == len(p), nil
	}
	if n, err = f.ReadAt(p, offset); n == len(p) {
		err = nil // it may be io.EOF
	}
	return !known, err
}

// ReadOrBegin reports whether it has filled p. If the kernel lacks some of it in memory, it
// begins to fetch that, and a later read has less long to wait.
func ReadOrBegin(f vfs.File, p []byte, offset int64) (filled bool) {
	n, known := readCached(f.Fd(), p, offset)
	if !known {
		n, _ = f.ReadAt(p, offset) // that read will meet the error again
	}
	return n == len(p)
}
