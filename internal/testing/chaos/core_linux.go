package chaos

import (
	"math/bits"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// cramp confines a command to the last of the cores that this process may use.
func cramp(cmd *exec.Cmd) {
	var allowed unix.CPUSet
	if cmd.Err = unix.SchedGetaffinity(0, &allowed); cmd.Err != nil {
		return
	}
	last := len(allowed)*bits.UintSize - 1
	for !allowed.IsSet(last) {
		last--
	}
	cmd.Path, cmd.Err = exec.LookPath("taskset")
	cmd.Args = append([]string{cmd.Path, "-c", strconv.Itoa(last)}, cmd.Args...)
	cmd.Env = append(cmd.Environ(), "GOMAXPROCS=")
}
