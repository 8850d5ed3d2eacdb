package background

import (
	"time"

	"golang.org/x/sys/unix"
)

const canLower = true

const (
	// nicer leaves the thread a quarter of a core that it shares, so it cannot starve.
	nicer = 5
	// From Linux 6.12, a thread that wakes preempts one with a longer slice.
	slice = 6 * time.Millisecond
)

// lower does nothing where the kernel refuses. It is relative to the process, so
// a second call changes nothing.
func lower() {
	if process, err := unix.SchedGetAttr(unix.Getpid(), 0); err == nil && !onMainThread() {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(process.Nice+nicer, 19), Runtime: uint64(slice)}, 0)
	}
}

// The main thread's priority stands for the process's, so it is left as it is.
func onMainThread() bool { return unix.Gettid() == unix.Getpid() }
