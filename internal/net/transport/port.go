// Package transport connects nodes to each other.
//
// A Port is the node's one address. It tells clients from peers by their first
// bytes, after TLS if there is any. Peers talk to the Endpoint of the port's
// current store: each connection opens with a hello that names a lane, and then
// carries frames. Links send frames, never block, and may drop; Network
// is the store's pair of them.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/preauth"
	"github.com/seamkv/seam/internal/net/socket"
)

// openingTimeout is how long a new connection has to say what it is.
const openingTimeout = 5 * time.Second

// Port listens for TCP and UDP on one address.
type Port struct {
	tcp   *preauth.Listener
	udp   *net.UDPConn  // nil with certificates, or if the port number was taken
	certs *certs.Source // nil for plain text
	log   *slog.Logger

	// refusals limits the warnings about certificates and versions.
	refusals rate.Sometimes

	// clients is closed once the port has stopped listening, and has handed over every connection that it took.
	clients  chan *Client
	endpoint atomic.Pointer[Endpoint]

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
}

// Listen opens a port. With a source of certificates, every connection uses
// mutual TLS, and there is no UDP.
func Listen(addr string, source *certs.Source, log *slog.Logger) (*Port, error) {
	tcp, err := preauth.Listen(addr)
	if err != nil {
		return nil, err
	}
	p := &Port{tcp: tcp, certs: source, log: log, clients: make(chan *Client)}
	p.refusals.Interval = 10 * time.Second
	p.ctx, p.cancel = context.WithCancel(context.Background())

	if source == nil { // a packet's key would stay with a node whose certificate was revoked
		p.listenForPackets()
	}
	p.wg.Go(p.accept)
	return p, nil
}

func (p *Port) listenForPackets() {
	bound := p.tcp.Addr().(*net.TCPAddr)
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(bound.AddrPort()))
	if err != nil {
		p.log.Warn("gossip will use TCP alone", "port", bound.Port, "err", err)
		return
	}
	p.udp = udp
	p.wg.Go(p.readPackets)
}

// Addr returns the address that was bound.
func (p *Port) Addr() net.Addr { return p.tcp.Addr() }

// Evicted counts the connections that were closed to make room, before they had said what they were.
func (p *Port) Evicted() uint64 { return p.tcp.Evicted() }

// StopListening has new connections refused, which a proxy can safely take elsewhere. Accept returns those that had arrived, and then nil.
func (p *Port) StopListening() { p.tcp.StopListening() }

// Close stops listening. Endpoints and accepted clients are closed by their owners.
func (p *Port) Close() {
	p.cancel()
	p.tcp.Close()
	if p.udp != nil {
		p.udp.Close()
	}
	p.wg.Wait()
}

func (p *Port) accept() {
	var opening sync.WaitGroup
	defer close(p.clients)
	defer opening.Wait()
	for {
		conn, err := p.tcp.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // out of descriptors, most likely
			p.log.Warn("cannot accept a connection", "err", err)
			sleep.For(p.ctx, 100*time.Millisecond)
			continue
		}
		opening.Go(func() {
			keep := context.AfterFunc(p.ctx, func() { conn.Close() })
			defer keep()
			if err := p.dispatch(conn.(*preauth.Conn)); err != nil {
				p.log.Debug("refused a connection", "from", conn.RemoteAddr(), "err", err)
				conn.Close()
			}
		})
	}
}

// NoteFailedHandshake logs why a certificate was refused, which TLS cannot tell its holder.
func (p *Port) NoteFailedHandshake(from net.Addr, err error) {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		p.refusals.Do(func() { p.log.Warn("refused a caller's certificate", "from", from, "err", err) })
	}
}

// dispatch hands a new connection to the endpoint or to the clients' server.
func (p *Port) dispatch(stranger *preauth.Conn) error {
	out := stranger.Socket()
	raw := out.NetConn()
	socket.Tune(raw)
	deadline := time.Now().Add(openingTimeout)
	raw.SetDeadline(deadline)
	conn := net.Conn(stranger)
	var state *tls.ConnectionState
	if p.certs != nil {
		secure, err := stranger.Handshake(p.certs.Server(tls.RequireAndVerifyClientCert, "h2"), deadline)
		if err != nil {
			p.NoteFailedHandshake(raw.RemoteAddr(), err)
			return err
		}
		conn, state = secure, new(secure.ConnectionState())
	}
	head := make([]byte, len(magic))
	if _, err := io.ReadFull(conn, head); err != nil {
		return err
	}
	if stranger.Admit(); state == nil {
		conn = out
	}
	if string(head) != magic {
		raw.SetDeadline(time.Time{})
		if state != nil {
			conn = out.Join(conn)
		}
		return p.offer(&Client{Conn: conn, Opening: string(head), TLS: state})
	}
	if state != nil && certs.RoleOf(state) != certs.Node {
		return errors.New("peer traffic needs a node's certificate")
	}
	e := p.endpoint.Load()
	if e == nil {
		return errors.New("the store is not running")
	}
	return e.accept(&Conn{Conn: conn, raw: raw, out: out})
}
