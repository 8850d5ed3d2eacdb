//go:build !linux

package socket

import (
	"net"
	"syscall"
)

func chooseCongestionControl(_, _ string, _ syscall.RawConn) error { return nil }

// Tune does nothing: only Linux lets a connection choose its retransmission timeout.
func Tune(net.Conn) {}

// Unread is not known here.
func Unread(net.Conn) int { return 0 }

// HungUp is not known here.
func HungUp(net.Conn) bool { return false }

// EmptyBacklog needs Linux's socket filters.
func EmptyBacklog(net.Listener) {}
