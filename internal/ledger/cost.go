package ledger

import (
	"runtime/metrics"
	"syscall"
	"time"
)

// Cost is what a process has used. Its garbage matters apart from its CPU, since
// an application does not put off its collections as the driver does.
type Cost struct {
	CPUSeconds     float64 `json:"cpu_s"`
	AllocatedBytes uint64  `json:"allocated_bytes"`
}

// since returns what this process has used beyond an earlier cost.
func (c Cost) since() Cost {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(allocated)
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return Cost{cpu.Seconds() - c.CPUSeconds, allocated[0].Value.Uint64() - c.AllocatedBytes}
}
