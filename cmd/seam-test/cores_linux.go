package main

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// usableCores returns those that this process may use, and no more than its quota or GOMAXPROCS allows.
func usableCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < min(allowed.Count(), runtime.GOMAXPROCS(0)); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

const canFill = true

// runOn runs a command in a berth. A process inherits the cores and the priority of the thread that starts it.
// That thread is never unlocked, so it serves no other goroutine afterwards.
func runOn(b berth, cmd *exec.Cmd) error {
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, core := range b.cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return err
	}
	if b.fills() {
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			return err
		}
	}
	return cmd.Run()
}
