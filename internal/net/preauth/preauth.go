// Package preauth bounds what connections cost before they have shown a certificate:
// descriptors, memory and CPU. See journal/decisions/strangers.md.
//
// A plain limit would let strangers fill every place and so shut everybody out. A full
// Listener instead closes the connection that has kept it waiting longest, among those
// of the address that holds the most places. Whoever talks promptly gets through.
package preauth

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/socket"
)

const (
	// mostPlaces is a listener's limit, unless descriptors are scarce.
	mostPlaces = 1024
	// grace is how long a connection may keep a full listener waiting. Until one
	// has, new connections wait in the kernel's queue.
	grace = 100 * time.Millisecond
	// One in longGraceOdds has longGrace, by lot. Until its certificate comes, nothing tells a distant client
	// from a flood at its own address. So it cannot be preferred, but some attempt of its gets through.
	longGrace, longGraceOdds = 500 * time.Millisecond, 16
	// handshakeBytes is several times what a client with a chain of certificates sends.
	handshakeBytes = 32 << 10
)

var errLongHandshake = errors.New("the TLS handshake is too long")

// Listener accepts connections, each of which holds a place until it is closed or admitted.
type Listener struct {
	net.Listener
	places int
	// turns bounds the handshakes that compute at once, to leave most cores to the store.
	turns   chan struct{}
	evicted atomic.Uint64
	ctx     context.Context
	cancel  context.CancelFunc

	mu       sync.Mutex
	bySource map[netip.Addr]*source
	held     int
}

// A source is the connections of one address that hold a place.
type source struct {
	conns map[*Conn]struct{}
	// line bounds those that have a turn or are next for one, so that sources take turns in rotation.
	line chan struct{}
}

// Listen opens a TCP port.
func Listen(addr string) (*Listener, error) {
	tcp, err := socket.Listen(addr)
	if err != nil {
		return nil, err
	}
	l := &Listener{
		Listener: tcp, places: int(min(mostPlaces, socket.MaxDescriptors()/8)),
		turns: make(chan struct{}, max(runtime.GOMAXPROCS(0)/3, 1)), bySource: map[netip.Addr]*source{},
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

// StopListening is Close, but resets no connection, and lets the handshakes under way finish.
func (l *Listener) StopListening() {
	socket.EmptyBacklog(l.Listener)
	l.Listener.Close()
}

// Close stops listening, and leaves the connections open.
func (l *Listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// Evicted counts the connections that were closed to make room.
func (l *Listener) Evicted() uint64 { return l.evicted.Load() }

// Accept returns a *Conn. Only one goroutine may call it.
func (l *Listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for !l.makeRoom() {
		if !sleep.For(l.ctx, time.Millisecond) {
			raw.Close()
			return nil, net.ErrClosed
		}
	}
	c := &Conn{Conn: socket.Wrap(raw), listener: l, from: sourceOf(raw.RemoteAddr()), grace: grace}
	if rand.N(longGraceOdds) == 0 {
		c.grace = longGrace
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySource[c.from] == nil {
		l.bySource[c.from] = &source{conns: map[*Conn]struct{}{}, line: make(chan struct{}, cap(l.turns))}
	}
	c.source = l.bySource[c.from]
	c.source.conns[c] = struct{}{}
	l.held++
	return c, nil
}

// sourceOf takes an IPv6 network for one source, as one host may use all of its addresses.
func sourceOf(addr net.Addr) netip.Addr {
	ip := addr.(*net.TCPAddr).AddrPort().Addr().Unmap()
	network, _ := ip.Prefix(min(ip.BitLen(), 64))
	return network.Addr()
}

// makeRoom reports whether there is a free place, after an eviction if need be.
func (l *Listener) makeRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held < l.places {
		return true
	}
	most := 0
	for _, s := range l.bySource {
		most = max(most, len(s.conns))
	}
	var slowest *Conn
	longest, now := time.Duration(0), time.Now()
	for _, s := range l.bySource {
		if len(s.conns) < most {
			continue
		}
		for c := range s.conns {
			if waited := c.waitedBy(now); waited >= max(longest, c.grace) {
				slowest, longest = c, waited
			}
		}
	}
	if slowest == nil {
		return false
	}
	l.evicted.Add(1)
	l.release(slowest)
	slowest.Conn.Close()
	return true
}

// release frees a connection's place. The caller holds mu.
func (l *Listener) release(c *Conn) {
	if c.released.Swap(true) {
		return
	}
	l.held--
	if delete(c.source.conns, c); len(c.source.conns) == 0 {
		delete(l.bySource, c.from)
	}
}

// Conn is a connection that may be closed to make room, until it is admitted.
type Conn struct {
	net.Conn
	listener *Listener
	from     netip.Addr
	source   *source
	grace    time.Duration
	released atomic.Bool

	// waited sums the reads and writes that have ended. Some of them, blocked, are
	// under way since blockedAt. The listener's lock guards these.
	waited    time.Duration
	blocked   int
	blockedAt time.Time

	// These belong to the goroutine that is in Handshake. handshake is nil at any other time.
	handshake context.Context
	hasTurn   bool
	received  int
}

// NetConn returns the connection that this one wraps.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Socket is NetConn, as a connection that can be made eager.
func (c *Conn) Socket() *socket.Conn { return c.Conn.(*socket.Conn) }

// Admit gives up the connection's place: from now on it is never evicted.
func (c *Conn) Admit() {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.listener.release(c)
}

// Close closes the connection, and frees its place.
func (c *Conn) Close() error {
	c.Admit()
	return c.Conn.Close()
}

// Handshake is the server's side of TLS, and ends by the deadline, which the connection keeps.
// It keeps its place too, whatever certificate it shows, until the caller has another bound for it.
func (c *Conn) Handshake(config *tls.Config, deadline time.Time) (*tls.Conn, error) {
	ctx, cancel := context.WithDeadline(c.listener.ctx, deadline)
	defer cancel()
	c.SetDeadline(deadline)
	secure := tls.Server(c, config)
	c.handshake = ctx
	err := secure.Handshake()
	c.endTurn()
	c.handshake = nil
	return secure, err
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.handshake == nil {
		return c.await(c.Conn.Read, p)
	}
	c.endTurn()
	n, err := c.await(c.Conn.Read, p)
	if c.received += n; c.received > handshakeBytes {
		return 0, errLongHandshake
	}
	if err == nil && !c.awaitTurn() {
		return 0, os.ErrDeadlineExceeded
	}
	if first := c.received == n; first && socket.HungUp(c.Conn) { // or a long line would serve only those who have left it
		return 0, io.EOF
	}
	return n, err
}

// awaitTurn reports whether the handshake got a turn in time.
func (c *Conn) awaitTurn() bool {
	select {
	case c.source.line <- struct{}{}:
	case <-c.handshake.Done():
		return false
	}
	select {
	case c.listener.turns <- struct{}{}:
		c.hasTurn = true
	case <-c.handshake.Done():
		<-c.source.line
	}
	return c.hasTurn
}

func (c *Conn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.await(c.Conn.Write, p)
}

// endTurn comes before every wait for the client, so a turn is only ever held for computing.
func (c *Conn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.listener.turns
		<-c.source.line
	}
}

// await does a read or a write, and counts its time against the connection.
func (c *Conn) await(transfer func([]byte) (int, error), p []byte) (int, error) {
	if !c.released.Load() {
		c.block(+1)
		defer c.block(-1)
	}
	return transfer(p)
}

func (c *Conn) block(change int) {
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	now := time.Now()
	c.waited, c.blockedAt = c.waitedBy(now), now
	c.blocked += change
}

func (c *Conn) waitedBy(now time.Time) time.Duration {
	if c.blocked == 0 {
		return c.waited
	}
	return c.waited + now.Sub(c.blockedAt)
}
