package rpc

import (
	"bytes"
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/seamkv/seam/internal/base/memory"
)

const (
	// These three are HTTP/2's defaults.
	frameSize     = 16 << 10
	initialWindow = 64<<10 - 1
	tableSize     = 4 << 10

	// openingTime is how long a client has to send its preface and settings.
	openingTime = 5 * time.Second
	// lingerTime is how long it has to close a connection that is finished. If the
	// server closed first, a reset could destroy responses that it has yet to read.
	lingerTime = time.Second
	// pongEvery spaces the answers to pings. gRPC's clients measure bandwidth with a
	// new ping as soon as the last is answered, which doubles the packets of a call.
	pongEvery = 20 * time.Millisecond
	// gaugeTime delays the answer to gaugePing. grpc-go makes its window twice what came
	// before the answer, but only at a record rate. After one prompt answer it would stay
	// at about 128 KiB, which a busy node that is slow to see it returned cannot live on.
	gaugeTime = 250 * time.Millisecond
)

var drainPing, keepalivePing = [8]byte{'d'}, [8]byte{'k'}

// gaugePing is what grpc-go measures bandwidth with.
var gaugePing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

// conn is one client. Its reader starts calls, anyone may queue frames without
// waiting, and its writer sends all that has gathered.
type conn struct {
	s       *Server
	shedder *Shedder
	nc      net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
	wake    chan struct{} // for the writer
	heard   atomic.Bool   // since the last look at the keepalive

	mu   sync.Mutex
	room sync.Cond // out has shrunk, or the connection has closed

	calls   map[uint32]*Call // the open streams
	lastID  uint32
	running int // calls whose handlers have not ended
	ledger  ledger
	taken   int // credit that the client is owed

	streaming int // the part of running that is not unary
	// deaf is set from the loss of a response until the client has caught up. Its new
	// calls are refused meanwhile, rather than worked on for nothing.
	deaf bool

	out           bytes.Buffer
	frames        *http2.Framer // writes to out
	writing       int           // the size of the last write, which only the writer sets
	block         bytes.Buffer
	headers       *hpack.Encoder // writes to block
	usual         usualBlocks
	window        int64
	initialWindow int64
	blocked       []*Call // those with a backlog, in turn

	ping     *[8]byte // not yet answered
	lastPong time.Time
	silences int // in a row, of a keepalive each
	watchdog *time.Timer

	// lastTaken is set by the final GOAWAY: later streams are ignored.
	lastTaken uint32
	draining  bool
	closed    bool
}

func newConn(ctx context.Context, s *Server, nc net.Conn) *conn {
	c := &conn{
		s: s, shedder: s.shedderIn(ctx), nc: nc, wake: make(chan struct{}, 1), calls: map[uint32]*Call{},
		window: initialWindow, initialWindow: initialWindow, lastTaken: math.MaxUint32,
		ledger: ledger{account: memory.AccountOf(ctx)},
	}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.room.L = &c.mu
	c.frames, c.headers = http2.NewFramer(&c.out, nil), hpack.NewEncoder(&c.block)
	c.mu.Lock()
	defer c.unlock()
	c.watchdog = time.AfterFunc(s.keepalive, c.keepAlive)
	c.frames.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: window},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	c.frames.WriteWindowUpdate(0, window-initialWindow)
	return c
}

// unlock releases mu, and wakes the writer if there is work for it.
func (c *conn) unlock() {
	work := c.out.Len() > 0 || c.finished()
	c.mu.Unlock()
	if work {
		c.wakeWriter()
	}
}

func (c *conn) wakeWriter() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// finished reports whether there will be nothing more to send. It runs under mu.
func (c *conn) finished() bool { return c.lastTaken != math.MaxUint32 && len(c.calls) == 0 }

// close drops the connection and cancels its calls.
func (c *conn) close() {
	c.mu.Lock()
	c.closed = true
	c.watchdog.Stop()
	for _, call := range c.calls {
		call.close()
	}
	c.room.Broadcast()
	c.mu.Unlock()
	c.cancel()
	c.nc.SetDeadline(time.Now()) // TLS's farewell must not wait for a write
	c.nc.Close()
}

// drain begins a graceful end. Streams that are on their way are still taken: the
// answer to the ping shows that the client has heard, and then goAway names the last.
func (c *conn) drain() {
	c.mu.Lock()
	defer c.unlock()
	if c.lastTaken == math.MaxUint32 {
		c.draining = true
		c.frames.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		c.frames.WritePing(false, drainPing)
	}
}

// goAway runs under mu.
func (c *conn) goAway(code http2.ErrCode) {
	c.draining, c.lastTaken = false, min(c.lastTaken, c.lastID)
	c.frames.WriteGoAway(c.lastTaken, code, nil)
}

// fail ends a connection whose client broke the protocol, and tells it how.
func (c *conn) fail(code http2.ErrCode) {
	c.mu.Lock()
	defer c.unlock()
	c.goAway(code)
	for _, call := range c.calls {
		call.close()
	}
	time.AfterFunc(lingerTime, c.cancel)
}

func (c *conn) keepAlive() {
	c.mu.Lock()
	defer c.unlock()
	switch silent := !c.heard.Swap(false); {
	case c.closed, silent && c.silences > 0 && (len(c.calls) > 0 || c.silences == idleSilences):
		c.cancel()
		return
	case silent:
		if c.silences++; c.silences == 1 {
			c.frames.WritePing(false, keepalivePing)
		}
	default:
		c.silences = 0
	}
	c.watchdog.Reset(c.s.keepalive)
}

// takePing runs under mu.
func (c *conn) takePing(f *http2.PingFrame) {
	if f.IsAck() {
		if c.draining && f.Data == drainPing {
			c.goAway(http2.ErrCodeNo)
		}
		return
	}
	waiting := c.ping != nil
	c.pong()
	c.ping = new(f.Data)
	wait := pongEvery - time.Since(c.lastPong)
	if f.Data == gaugePing {
		wait = gaugeTime
	}
	if wait <= 0 {
		c.pong()
	} else if !waiting {
		time.AfterFunc(wait, func() {
			c.mu.Lock()
			defer c.unlock()
			c.pong()
		})
	}
}

func (c *conn) pong() {
	if c.ping != nil {
		c.frames.WritePing(true, *c.ping)
		c.ping, c.lastPong = nil, time.Now()
	}
}
