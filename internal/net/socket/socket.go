// Package socket fits TCP connections to requests that must take milliseconds.
package socket

import (
	"context"
	"net"
)

// Dial opens a TCP connection, and tunes it.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err == nil {
		Tune(conn)
	}
	return conn, err
}
