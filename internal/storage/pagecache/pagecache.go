// Package pagecache tells a read that the kernel can serve from memory from one
// that must wait for the disk.
package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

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
