package socket

import (
	"net"
	"sync"
	"sync/atomic"
)

// Conn is a connection that can be made eager: its Write then never waits. What the
// kernel does not take at once is kept, and sent by a goroutine that lasts as long.
// So whoever has something to say writes it, and no other thread must wake first.
//
// One goroutine at a time may read.
type Conn struct {
	net.Conn
	eager atomic.Bool
	// unsent counts the backlog, and the part of it that is being written.
	unsent   atomic.Int64
	reader   directReader
	received atomic.Int64
	// These are the reader's. Read does not wait while hasty is set, and filled says that the last may have left bytes behind.
	hasty, filled bool

	mu      sync.Mutex
	direct  directWriter
	backlog [][]byte
	err     error
}

// Wrap returns a connection that behaves as conn does, until MakeEager.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	if s, ok := conn.(*net.TCPConn); ok { // nothing may go past the Read and Write of a type that only embeds one
		if raw, err := s.SyscallConn(); err == nil {
			c.reader.attach(raw)
			c.direct.attach(raw)
		}
	}
	return c
}

// NetConn returns the connection that was wrapped.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// MakeEager must not be called during a Write. The caller must bound Unsent from
// then on, and Close discards it.
func (c *Conn) MakeEager() { c.eager.Store(true) }

// Unsent is how many written bytes the kernel has not taken yet.
func (c *Conn) Unsent() int { return int(c.unsent.Load()) }

// Received is how many bytes have been read.
func (c *Conn) Received() int64 { return c.received.Load() }

func (c *Conn) Read(p []byte) (int, error) {
	if c.hasty && (!c.filled || Unread(c.Conn) == 0) {
		return 0, errNothingYet
	}
	n, err := c.reader.read(c.Conn, p)
	c.filled = n == len(p)
	c.received.Add(int64(max(n, 0)))
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.eager.Load() {
		n := c.direct.write(p)
		if n == len(p) {
			return n, nil
		}
		more, err := c.Conn.Write(p[n:])
		return n + more, err
	}
	if c.err != nil {
		return 0, c.err
	}
	rest, draining := p, c.Unsent() > 0
	if !draining {
		rest = p[c.direct.write(p):]
	}
	if len(rest) > 0 {
		c.keep(rest)
		c.unsent.Add(int64(len(rest)))
		if !draining {
			go c.drain()
		}
	}
	return len(p), nil
}

// pieceBytes is the least size of a piece of the backlog. A single one would be copied as it grew, and hold up the writers for as long.
const pieceBytes = 16 << 10

func (c *Conn) keep(p []byte) {
	if n := len(c.backlog); n > 0 {
		last := c.backlog[n-1]
		fits := min(len(p), cap(last)-len(last))
		c.backlog[n-1], p = append(last, p[:fits]...), p[fits:]
	}
	if len(p) > 0 {
		c.backlog = append(c.backlog, append(make([]byte, 0, max(len(p), pieceBytes)), p...))
	}
}

// drain also meets the errors, which a direct write only takes for a full buffer.
func (c *Conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.backlog) > 0 && c.err == nil {
		taken := c.backlog[0]
		c.backlog[0], c.backlog = nil, c.backlog[1:]
		c.mu.Unlock()
		_, err := c.Conn.Write(taken)
		c.mu.Lock()
		c.err = err
		c.unsent.Add(-int64(len(taken)))
	}
	c.backlog = nil
}
