package preauth

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

// secured is a Listener whose connections have finished their handshakes.
type secured struct {
	*Listener
	ready  chan net.Conn
	failed func(net.Addr, error)
}

// TLS returns a listener of *tls.Conn, each of which had timeout for its handshake.
// One without a certificate keeps its place. Closing either listener closes both.
func (l *Listener) TLS(config *tls.Config, timeout time.Duration, failed func(from net.Addr, _ error)) net.Listener {
	s := secured{l, make(chan net.Conn), failed}
	go func() {
		for {
			conn, err := l.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil: // out of descriptors, most likely
				sleep.For(l.ctx, grace)
			default:
				go s.offer(conn.(*Conn), config, timeout)
			}
		}
	}()
	return s
}

func (s secured) offer(c *Conn, config *tls.Config, timeout time.Duration) {
	secure, err := c.Handshake(config, time.Now().Add(timeout))
	if err != nil {
		s.failed(c.RemoteAddr(), err)
		c.Close()
		return
	}
	c.SetDeadline(time.Time{})
	select {
	case s.ready <- secure:
		if len(secure.ConnectionState().PeerCertificates) > 0 {
			c.Admit()
		}
	case <-s.ctx.Done():
		c.Close()
	}
}

func (s secured) Accept() (net.Conn, error) {
	select {
	case conn := <-s.ready:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}
