//go:build !linux

package socket

import "syscall"

// directWriter leaves everything to the goroutine.
type directWriter struct{}

func (directWriter) attach(syscall.RawConn) {}
func (directWriter) write([]byte) int       { return 0 }
