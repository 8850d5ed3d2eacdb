// Package yield lets background work step aside for whatever waits for its core.
package yield

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

var how = os.Getenv("SEAM_YIELD")

// Core gives the caller's core to any thread that is waiting for it.
func Core() {
	switch how {
	case "none":
	case "idle":
		runtime.LockOSThread() // the thread ends with the goroutine, as it cannot leave the class
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	case "both":
		runtime.Gosched()
		fallthrough
	default:
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
}
