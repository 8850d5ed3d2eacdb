package transport

import (
	"crypto/tls"
	"net"
)

// Client is a connection that is not from a peer.
type Client struct {
	net.Conn
	// Opening is the first bytes, which have been read to tell.
	Opening string
	// TLS is nil in plain text.
	TLS *tls.ConnectionState
}

// Accept returns the next client, or nil once the port is closed.
func (p *Port) Accept() *Client {
	select {
	case c := <-p.clients:
		return c
	case <-p.ctx.Done():
		return nil
	}
}

func (p *Port) offer(c *Client) error {
	select {
	case p.clients <- c:
		return nil
	case <-p.ctx.Done():
		return net.ErrClosed
	}
}
