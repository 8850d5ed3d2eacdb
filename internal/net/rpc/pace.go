package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/gcpace"
	"github.com/seamkv/seam/internal/base/sleep"
)

// A large request is read and decoded even if it is refused, and one that is admitted is logged, sent and compacted.
// No budget bounds how often. So while the node is under pressure, its caller's sockets rest after each, and a flood
// waits in the network. journal/bugs/bug-flood-of-large-writes.md has the gain and the cost.
const (
	// freeBytes of each request cost no rest, so small ones are never paced.
	freeBytes = 4 << 10
	// Each MiB costs restFactor times as long as the pressure is above easyPressure, up to slowestMiB.
	easyPressure = 20 * time.Millisecond
	restFactor   = 16
	slowestMiB   = 500 * time.Millisecond
	// longestRest keeps a caller with many connections from owing for long after the pressure has gone.
	longestRest = time.Second
)

// A Pace is shared by all of one caller's connections.
type Pace struct {
	mu    sync.Mutex
	until time.Time
}

type paceKey struct{}

// Govern returns a connection that is not read while the caller rests, and its context.
// pressure returns how long the node's work has lately waited.
func (p *Pace) Govern(ctx context.Context, conn net.Conn, pressure func() time.Duration) (context.Context, net.Conn) {
	c := &pacedConn{conn, ctx, p, pressure}
	return context.WithValue(ctx, paceKey{}, c), c
}

// NoteRequest comes before a request is decoded. A large one waits while the heap
// is over its limit, and counts against the pace of its connection, if that has one.
func NoteRequest(ctx context.Context, bytes int) {
	if bytes <= freeBytes {
		return
	}
	gcpace.Garbage.Note(bytes) // no budget counts the copies of one that is refused
	if c, ok := ctx.Value(paceKey{}).(*pacedConn); ok {
		perMiB := min(restFactor*max(c.pressure()-easyPressure, 0), slowestMiB)
		c.pace.owe(perMiB * time.Duration(bytes-freeBytes) >> 20)
	}
}

// owe adds to the rest that is left, and returns it.
func (p *Pace) owe(more time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	left := min(max(p.until.Sub(now), 0)+more, longestRest)
	p.until = now.Add(left)
	return left
}

type pacedConn struct {
	net.Conn
	ctx      context.Context
	pace     *Pace
	pressure func() time.Duration
}

func (c *pacedConn) Read(b []byte) (int, error) {
	if rest := c.pace.owe(0); rest > 0 {
		sleep.For(c.ctx, rest)
	}
	return c.Conn.Read(b)
}

// NetConn lets package socket find the socket, but not during a rest, so that nothing is then fetched ahead.
func (c *pacedConn) NetConn() net.Conn {
	if c.pace.owe(0) > 0 {
		return nil
	}
	return c.Conn
}
