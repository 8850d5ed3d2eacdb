//go:build unix

package socket

import (
	"math"
	"syscall"
)

// MaxDescriptors is how many files and connections the process may have open.
func MaxDescriptors() int64 {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt32))
}
