package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/net/transport"
)

const (
	readBuffer = 32 << 10
	// openingTime is how long a client has to name its version.
	openingTime = 5 * time.Second
	// frameTime is how long it may leave a frame unread.
	frameTime = 45 * time.Second
	// lingerTime is how long it has to hang up after a farewell. If the node did so
	// first, a reset could destroy responses that the client has yet to read.
	lingerTime = time.Second
)

// fromKey is in a connection's context, with the client's address.
type fromKey struct{}

// Serve takes a port's clients until it is closed. The Go client speaks in frames,
// and all others gRPC.
func (s *Server) Serve(port *transport.Port) {
	for c := port.Accept(); c != nil; c = port.Accept() {
		s.accepting.Lock()
		if s.closing.Err() != nil {
			c.Close()
		} else if !s.take(c) {
			s.turnAway(c)
		}
		s.accepting.Unlock()
	}
}

// take starts to serve a client, unless there is no place for it.
func (s *Server) take(c *transport.Client) bool {
	ctx, leave := s.Seat(c.RemoteAddr(), c.TLS)
	if ctx == nil {
		return false
	}
	s.conns.Go(func() {
		defer leave()
		s.serveClient(ctx, c)
	})
	return true
}

// Seat gives a caller's connection, at either port, a place in the pool. It returns the context of
// the connection's calls, or nil if there is no place. The context ends when the connection must: to
// make room, or since its certificate is no longer trusted. leave gives the place up.
func (s *Server) Seat(from net.Addr, state *tls.ConnectionState) (_ context.Context, leave func()) {
	grant := certs.GrantOf(state)
	ctx, drop := context.WithCancel(s.lifetime)
	account := s.pool.Open(clientOf(from, state), grant.Role == certs.Node || grant.Role == certs.Admin, drop, time.Now())
	if account == nil {
		drop()
		s.metrics.TurnedAway.Add(1)
		s.noteOverload()
		s.turnedAway.Do(func() {
			s.cfg.Logger.Warn("turned a client away: "+tooManyConnections, "from", from, "connections", s.cfg.Memory.Connections)
		})
		return nil, nil
	}
	if s.cfg.Certs == nil {
		grant = certs.Grant{Role: certs.Admin, Name: "anyone"}
	} else {
		grant = s.cfg.Certs.Admit(state, s.cfg.LatestTime)
		context.AfterFunc(ctx, s.cfg.Certs.Watch(state, drop))
	}
	grant.Host = host{s, &seampb.Actor{Name: grant.Name, Addr: from.String()}}
	ctx = context.WithValue(certs.WithGrant(ctx, &grant), fromKey{}, from.String())
	who := s.callers.enter(serialOf(state), grant.Unlimited())
	ctx = rpc.WithDecoders(rpc.WithShedder(context.WithValue(ctx, callerKey{}, who), &who.shedder), who.decoders)
	ctx = rpc.WithTurns(ctx, who.processors)
	s.metrics.Connections.Add(1)
	return memory.WithAccount(ctx, account), func() {
		drop()
		account.Close()
		s.callers.leave(who, time.Now())
		s.metrics.Connections.Add(-1)
	}
}

// clientOf names whoever is behind a connection, as well as can be told: a certificate on a machine.
func clientOf(from net.Addr, state *tls.ConnectionState) string {
	host, _, _ := net.SplitHostPort(from.String())
	return memory.Client(serialOf(state), host)
}

func (s *Server) serveClient(ctx context.Context, c *transport.Client) {
	if g := certs.GrantIn(ctx); g.InDoubt() {
		c.Conn = screenedConn{c.Conn, ctx, g}
	}
	if who := s.callerIn(ctx); !who.unlimited {
		ctx, c.Conn = who.pace.Govern(ctx, c.Conn, s.pressure)
	}
	switch c.Opening {
	case frame.ClientMagic:
		s.serveFrames(ctx, c)
	case "GET ", "HEAD", "POST":
		refuseHTTP1(c)
	default:
		s.rpc.Serve(ctx, s.closing, c.Conn, c.Opening)
	}
}

func (s *Server) pressure() (wait time.Duration) {
	s.withStore(func(st Store) { wait = st.Pressure() })
	return wait
}

// refuseHTTP1 answers HTTP/1, which only somebody at the wrong port speaks.
func refuseHTTP1(c *transport.Client) {
	const text = "This is a Seam node's --listen port, for gRPC. The console, /metrics and /healthz are on its --http port.\n"
	defer c.Close()
	c.SetDeadline(time.Now().Add(lingerTime))
	fmt.Fprintf(c, "HTTP/1.1 421 Misdirected Request\r\nContent-Type: text/plain\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", len(text), text)
	io.Copy(io.Discard, c)
}
