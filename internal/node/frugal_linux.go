package node

import (
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"
	"unsafe"
)

// With SEAM_PROCESSORS set, a node runs on that many processors, so that fewer threads wake to look for work.
// One more is held by a goroutine that naps, so that the runtime's monitor never sleeps, and so backs off to 10 ms.
func beFrugal() {
	n, _ := strconv.Atoi(os.Getenv("SEAM_PROCESSORS"))
	if n <= 0 {
		return
	}
	runtime.GOMAXPROCS(n + 1)
	go func() {
		for nap := syscall.NsecToTimespec(int64(50 * time.Millisecond)); ; runtime.Gosched() {
			syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0)
		}
	}()
}
