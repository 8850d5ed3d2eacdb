//go:build !linux || race

package socket

import (
	"net"
	"syscall"
)

// The race detector needs the ordinary calls too, which tell it that a read follows a write.

// directWriter leaves everything to the goroutine.
type directWriter struct{}

func (directWriter) attach(syscall.RawConn) {}
func (directWriter) write([]byte) int       { return 0 }

type directReader struct{}

func (directReader) attach(syscall.RawConn)                    {}
func (directReader) read(conn net.Conn, p []byte) (int, error) { return conn.Read(p) }
