package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// ReadOnce is f.ReadAt for bulk work. What it has to fetch from the disk does not stay in
// the kernel's cache, and so pushes nothing out. Linux can do that since 6.14.
func ReadOnce(f vfs.File, p []byte, offset int64) (int, error) {
	if watched, ok := f.(watchedFile); ok {
		defer watched.watch.begin().Add(-1)
	}
	if readUncached(f.Fd(), p, offset) == len(p) {
		return len(p), nil
	}
	return f.ReadAt(p, offset)
}
