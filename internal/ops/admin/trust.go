package admin

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/internal/base/sleep"
)

const verifyEvery = 2 * time.Second

// watchful is TLS that goes on verifying an open connection, as a certificate may be revoked at any time.
type watchful struct {
	credentials.TransportCredentials
	verify func(tls.ConnectionState) error
}

func (w watchful) Clone() credentials.TransportCredentials {
	return watchful{w.TransportCredentials.Clone(), w.verify}
}

func (w watchful) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := w.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil || w.verify == nil {
		return conn, info, err
	}
	open, closed := context.WithCancel(context.Background())
	go func() {
		defer raw.Close()
		for state := info.(credentials.TLSInfo).State; w.verify(state) == nil && sleep.For(open, verifyEvery); {
		}
	}()
	return watched{conn, closed}, info, nil
}

type watched struct {
	net.Conn
	closed func()
}

func (c watched) Close() error {
	defer c.closed()
	return c.Conn.Close()
}
