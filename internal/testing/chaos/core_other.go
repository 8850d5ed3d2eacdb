//go:build !linux

package chaos

import (
	"errors"
	"os/exec"
)

func cramp(cmd *exec.Cmd) { cmd.Err = errors.New("confining a process to one core needs Linux") }
