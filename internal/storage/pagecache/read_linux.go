package pagecache

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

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
