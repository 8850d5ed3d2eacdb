// Package socket fits TCP connections to requests that must take milliseconds.
package socket

import (
	"context"
	"net"
	"time"
)

// Patience is how much longer a new connection may take in a cluster of so many stores. They may all be dialing
// the same one, which shakes hands with each in turn. To give up, repeat or look for another way would lengthen that line.
func Patience(stores int) time.Duration {
	const each = 4 * time.Millisecond // a handshake, on a crowded machine
	return time.Duration(stores) * each
}

// Dial opens a TCP connection, and tunes it.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := (&net.Dialer{Control: chooseCongestionControl}).DialContext(ctx, "tcp", addr)
	if err == nil {
		Tune(conn)
	}
	return conn, err
}

// Listen opens a TCP port. Tune the connections that it accepts.
func Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: chooseCongestionControl}
	config.SetMultipathTCP(false) // which takes no filter
	return config.Listen(context.Background(), "tcp", addr)
}
