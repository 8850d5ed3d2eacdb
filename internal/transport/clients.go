package transport

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// clientListener is the share of a port's connections that goes to gRPC.
type clientListener struct {
	addr   net.Addr
	conns  chan net.Conn
	ctx    context.Context
	cancel context.CancelFunc
}

func newClientListener(ctx context.Context, addr net.Addr) *clientListener {
	l := &clientListener{addr: addr, conns: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l
}

func (l *clientListener) offer(conn net.Conn) error {
	select {
	case l.conns <- conn:
		return nil
	case <-l.ctx.Done():
		return net.ErrClosed
	}
}

func (l *clientListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *clientListener) Close() error   { l.cancel(); return nil }
func (l *clientListener) Addr() net.Addr { return l.addr }

// clientConn gives back the bytes that were read to tell it from a peer.
type clientConn struct {
	net.Conn
	head []byte
	tls  *tls.ConnectionState
}

func (c *clientConn) Read(p []byte) (int, error) {
	if len(c.head) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.head)
	c.head = c.head[n:]
	return n, nil
}

// Credentials tells a gRPC server about the TLS handshake that the port has
// already made, as a credentials.TLSInfo.
func Credentials() credentials.TransportCredentials {
	return portCredentials{insecure.NewCredentials()}
}

type portCredentials struct {
	credentials.TransportCredentials
}

func (p portCredentials) Clone() credentials.TransportCredentials { return p }

func (p portCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if c, ok := conn.(*clientConn); ok && c.tls != nil {
		level := credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}
		return conn, credentials.TLSInfo{State: *c.tls, CommonAuthInfo: level}, nil
	}
	return p.TransportCredentials.ServerHandshake(conn)
}
