package chaos

import (
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// cores returns those that this process may use, and the last of them.
func cores() (allowed unix.CPUSet, last int, err error) {
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return allowed, 0, err
	}
	last = len(allowed)*bits.UintSize - 1
	for !allowed.IsSet(last) {
		last--
	}
	return allowed, last, nil
}

// cramp confines a command to the last of the cores that this process may use.
func cramp(cmd *exec.Cmd) {
	var last int
	if _, last, cmd.Err = cores(); cmd.Err != nil {
		return
	}
	cmd.Path, cmd.Err = exec.LookPath("taskset")
	cmd.Args = append([]string{cmd.Path, "-c", strconv.Itoa(last)}, cmd.Args...)
	cmd.Env = append(cmd.Environ(), "GOMAXPROCS=")
}

// confine is cramp for a process that is running.
func confine(pid int) (free func(), err error) {
	return restrict(pid, func(set *unix.CPUSet, last int) {
		set.Zero()
		set.Set(last)
	})
}

// shunCramped keeps this process off the core of cramped nodes, unless it has no other. It must cramp nothing meanwhile.
func shunCramped() (free func(), err error) {
	return restrict(os.Getpid(), func(set *unix.CPUSet, last int) {
		if set.Count() > 1 {
			set.Clear(last)
		}
	})
}

// restrict moves a process to some of the cores that this one may use.
func restrict(pid int, choose func(set *unix.CPUSet, last int)) (free func(), err error) {
	allowed, last, err := cores()
	move := func(to *unix.CPUSet) {
		for range 2 { // a thread may start another meanwhile
			threads, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				_ = unix.SchedSetaffinity(id, to) // it may have ended
			}
		}
	}
	if err == nil {
		chosen := allowed
		choose(&chosen, last)
		move(&chosen)
	}
	return func() { move(&allowed) }, err
}
