//go:build !linux

package local

import "syscall"

// childAttributes leave a node in its parent's process group. Without a signal
// for the parent's death, that is the best chance of their ending together.
func childAttributes() *syscall.SysProcAttr { return nil }
