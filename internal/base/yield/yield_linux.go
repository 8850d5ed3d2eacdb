package yield

import "golang.org/x/sys/unix"

// core tells Go's scheduler of the call, so that a long wait keeps neither a processor nor the collector waiting.
func core() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
