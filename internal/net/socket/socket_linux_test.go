package socket

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestDialShortensTheRetransmissionTimeout(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := Dial(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var micros int
	raw.Control(func(fd uintptr) { micros, err = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRTOMinMicros) })
	if errors.Is(err, syscall.ENOPROTOOPT) {
		t.Skip("the kernel is older than 6.15")
	}
	if err != nil || int64(micros) != leastTimeout.Microseconds() {
		t.Errorf("the least timeout is %d µs (%v), want %v", micros, err, leastTimeout)
	}
}
