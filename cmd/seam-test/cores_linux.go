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

// runOn runs a command on some cores. A process inherits those of the thread that starts it.
// That thread is never unlocked, so it serves no other goroutine afterwards.
func runOn(cores []int, cmd *exec.Cmd) error {
	runtime.LockOSThread()
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return err
	}
	return cmd.Run()
}
