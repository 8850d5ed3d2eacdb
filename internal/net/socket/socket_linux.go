package socket

import (
	"math"
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMinMicros is Linux's TCP_RTO_MIN_US, which came with 6.15.
	tcpRTOMinMicros = 45
	// leastTimeout is added to the measured round trip, so a long link is safe too.
	// Linux takes nothing below two ticks, and the slowest kernels tick at 100 Hz.
	leastTimeout = 20 * time.Millisecond
)

// chooseCongestionControl takes a new socket off BBR, if that is the machine's default. BBR
// paces a burst of requests at the rate that it has seen so far, and every ten seconds keeps only
// four packets in flight for 200 ms; see journal/decisions/many-ranges.md. Whether a process may
// choose CUBIC is up to the machine, and Reno is open to all.
func chooseCongestionControl(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}

// Tune has a lost packet sent again after 20 ms. The default is 200, and stalls
// everything behind that packet; see journal/runs/scale.md. An older kernel refuses,
// and the connection stays as it was.
func Tune(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRTOMinMicros, int(leastTimeout.Microseconds()))
		})
	}
}

// Unread returns how many bytes have arrived and wait to be read, or 0 if that is not known.
func Unread(conn net.Conn) (bytes int) {
	control(conn, func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return bytes
}

// HungUp reports whether the other end is known to have closed, though what it sent may still be unread.
func HungUp(conn net.Conn) (closed bool) {
	control(conn, func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		closed = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return closed
}

// control calls fn with the TCP socket under conn, if there is one.
func control(conn net.Conn, fn func(fd uintptr)) {
	type wrapper interface{ NetConn() net.Conn }
	for outer, ok := conn.(wrapper); ok; outer, ok = conn.(wrapper) {
		conn = outer.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(fn)
		}
	}
}

// EmptyBacklog has a listener ignore new connections, and waits a moment until those that the kernel has
// set up are accepted. Closing it would reset them. An ignored caller tries again in a second, and is refused then.
func EmptyBacklog(l net.Listener) {
	const flagsOffset, syn = 13, 2
	dropSYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET, K: 0},
		{Code: unix.BPF_RET, K: math.MaxUint32},
	}
	raw, err := l.(*net.TCPListener).SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(dropSYN)), Filter: &dropSYN[0]})
		for range 25 {
			time.Sleep(20 * time.Millisecond) // a handshake's round trip
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || info.Unacked == 0 {
				return
			}
		}
	})
}
