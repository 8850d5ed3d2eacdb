package local

import "syscall"

// childAttributes make a node die with its parent, and keep it out of the
// terminal's process group so that the parent alone answers Ctrl-C.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
