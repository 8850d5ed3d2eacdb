package rpc

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
)

const (
	// turns is how many of a connection's unary calls are read at once. A client sends
	// all its messages in slices, so without turns a thousand large ones would all be half here.
	turns = 8
	// callBytes is what an open call takes, with its goroutine.
	callBytes = 8 << 10
)

// conn is one client's connection, as grpc-go reads and writes it.
//
// grpc-go does not say how much it holds of messages that are not whole yet. Those bytes are no more than
// what was read and not decoded, and no more than what was read since the oldest such call began.
// The account is charged the lesser, so a call that never ends costs its connection ever more.
type conn struct {
	net.Conn
	s       *Server
	ctx     context.Context
	cancel  context.CancelFunc
	account *memory.Account
	turns   chan struct{}
	// These count the unary calls whose handlers are at work, and the streaming ones.
	running, streams atomic.Int32
	// intake belongs to grpc-go's reader, which also runs admit.
	intake intake

	mu sync.Mutex
	// awaited has the calls whose messages are yet to be decoded, oldest first.
	awaited list.List
	// read counts all bytes that grpc-go has taken, of which undecoded at most are still held.
	read, undecoded int64
	fetched         int64 // by intake
	charged         int64
}

func newConn(ctx context.Context, s *Server, nc net.Conn, opening string) *conn {
	c := &conn{Conn: nc, s: s, account: memory.AccountOf(ctx), turns: make(chan struct{}, turns), intake: intake{nc: nc}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.intake.keep([]byte(opening), time.Now())
	return c
}

// LocalAddr is how a call finds its connection, since grpc-go passes on nothing else of it.
func (c *conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

type localAddr struct {
	net.Addr
	conn *conn
}

func (c *conn) Close() error {
	c.cancel()
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.intake.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read, c.undecoded, c.fetched = c.read+int64(n), c.undecoded+int64(n), int64(c.intake.size)
	c.settle()
	return n, err
}

// open is about how many calls are under way.
func (c *conn) open() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.awaited.Len() + int(c.running.Load())
}

// await notes that a call's next message may begin in what was last read.
func (c *conn) await(k *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k.since, k.place = c.read, c.awaited.PushBack(k)
	c.settle()
}

// arrived notes that a call no longer waits for a message, of which so many bytes were decoded.
func (c *conn) arrived(k *call, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.place != nil {
		c.awaited.Remove(k.place)
		k.place, c.undecoded = nil, c.undecoded-int64(bytes)
		c.settle()
	}
}

// settle brings the account up to date. The caller holds mu.
func (c *conn) settle() {
	since := c.read
	for front := c.awaited.Front(); front != nil; front = c.awaited.Front() {
		k := front.Value.(*call)
		if k.Err() == nil {
			since = k.since
			break
		}
		c.awaited.Remove(front) // grpc-go ends some calls before their handlers run
		k.place = nil
	}
	c.undecoded = min(c.undecoded, c.read-since+readBuffer)
	due := max(c.undecoded-readBuffer, 0) + c.fetched + int64(c.awaited.Len())*callBytes
	if due != c.charged {
		c.account.Charge(due - c.charged)
		c.charged = due
	}
}
