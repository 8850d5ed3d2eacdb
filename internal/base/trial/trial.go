// Package trial turns switches at random each period, alike in all processes, and logs what each period cost.
package trial

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

var state struct {
	_    [64]byte
	mask atomic.Uint64
	_    [64]byte
}

func number(name string) uint64 {
	n, _ := strconv.ParseUint(os.Getenv(name), 0, 64)
	return n
}

// Workers is how many a store has, or 0.
var Workers = int(number("TRIAL_WORKERS"))

// On reports whether a switch is.
func On(n int) bool { return state.mask.Load()>>n&1 != 0 }

// Counts returns requests, writes, and the sum of the writes' times.
var Counts atomic.Pointer[func() (ops, writes uint64, took time.Duration)]

func init() {
	vary, fixed, dir := number("TRIAL_VARY"), number("TRIAL_ON"), os.Getenv("TRIAL_DIR")
	if state.mask.Store(fixed); dir == "" {
		return
	}
	period := time.Duration(max(number("TRIAL_MS"), 100)) * time.Millisecond
	f, _ := os.Create(fmt.Sprintf("%s/%d", dir, os.Getpid()))
	go func() {
		for {
			n := time.Now().UnixNano()/int64(period) + 1
			time.Sleep(time.Until(time.Unix(0, n*int64(period))))
			mask := rand.New(rand.NewPCG(uint64(n), 7)).Uint64()&vary | fixed
			state.mask.Store(mask)
			if vary>>10&1 != 0 && Counts.Load() != nil {
				runtime.GOMAXPROCS(runtime.NumCPU() + 2*int(^mask>>10&1))
			}
			if counts := Counts.Load(); counts != nil {
				var u syscall.Rusage
				_ = syscall.Getrusage(0, &u)
				ops, writes, took := (*counts)()
				fmt.Fprintln(f, n, mask, u.Utime.Nano()+u.Stime.Nano(), ops, writes, int64(took), u.Nvcsw)
			}
		}
	}()
}
