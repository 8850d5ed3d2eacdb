//go:build !linux

package chaos

import (
	"errors"
	"os/exec"
)

var errNoAffinity = errors.New("confining a process to one core needs Linux")

func cramp(cmd *exec.Cmd) { cmd.Err = errNoAffinity }

func confine(int) (free func(), err error) { return nil, errNoAffinity }

func shunCramped() (free func(), err error) { return func() {}, nil }
