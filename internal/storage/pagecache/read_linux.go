package pagecache

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// absent reports whether the kernel lacks some of a file's pages, which Linux tells since 6.5. A read
// would tell too, but would also start the disk on them, which takes its thread some 40 µs.
func absent(fd uintptr, offset int64, length int) bool {
	var stat unix.Cachestat_t
	page := int64(unix.Getpagesize())
	pages := (offset+int64(length)+page-1)/page - offset/page
	if fd == vfs.InvalidFd || length == 0 || unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &stat, 0) != nil {
		return false
	}
	if stat.Cache > 0 && !seesPages.Load() {
		seesPages.Store(true)
	}
	return int64(stat.Cache) < pages && seesPages.Load()
}

// seesPages is set once the kernel has called some page cached. On overlayfs it never does.
var seesPages atomic.Bool

// readCached reads as much as the kernel has in memory. Any error but the want of
// that is left for an ordinary read to meet, since those are watched for damage.
func readCached(fd uintptr, p []byte, offset int64) (n int, known bool) {
	if fd == vfs.InvalidFd {
		return 0, false
	}
	n, err := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_NOWAIT)
	return max(n, 0), err == nil || errors.Is(err, unix.EAGAIN)
}

// readUncached returns how much it has read. It too leaves errors for an ordinary read.
func readUncached(fd uintptr, p []byte, offset int64) int {
	if fd == vfs.InvalidFd {
		return 0
	}
	n, _ := unix.Preadv2(int(fd), [][]byte{p}, offset, unix.RWF_DONTCACHE)
	return n
}
