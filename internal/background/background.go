// Package background runs long work on threads that the kernel sets aside whenever
// a request's thread wakes. Go's own scheduler has no priorities, and a request
// passes through several threads, each of which could wait behind a compaction.
package background

import (
	"runtime"
	"sync/atomic"
	"time"
)

// linger is how long a thread waits for more work before it ends.
const linger = 10 * time.Second

var (
	enabled atomic.Bool
	idle    = make(chan func())
)

// Enable is for a process that is one node. Until then, all work has the same priority.
func Enable() { enabled.Store(canLower) }

// Enter makes the rest of the calling goroutine background work. Its thread ends
// with it, because a priority cannot be raised again.
func Enter() {
	if enabled.Load() {
		runtime.LockOSThread()
		lower()
	}
}

// Go runs fn as background work.
func Go(fn func()) {
	if !enabled.Load() {
		go fn()
		return
	}
	select {
	case idle <- fn:
	default:
		go serve(fn)
	}
}

func serve(fn func()) {
	if Enter(); onMainThread() {
		go serve(fn) // no goroutine gets that thread again
		return
	}
	for {
		fn()
		select {
		case fn = <-idle:
		case <-time.After(linger):
			return
		}
	}
}
