package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/frame"
)

// A link's receiver says how many bytes it has read, ackDelay after reading
// any. A sender that is owed such a receipt and gets none for stallTimeout
// drops the connection and dials again. Left alone, TCP would double its pauses
// for as long as a partition lasted, and stay silent about as long after it.
const (
	ackDelay     = 200 * time.Millisecond
	stallTimeout = ackDelay + 600*time.Millisecond
	redialPause  = 50 * time.Millisecond

	// maxQueued is the backlog for one peer beyond which frames are dropped.
	maxQueued = 16 << 20
	// maxSpare is the largest buffer that a link keeps for reuse.
	maxSpare   = 2 << 20
	readBuffer = 64 << 10
)

// Links sends and receives the frames of one lane. A frame arrives at most once,
// and in order unless a connection was replaced.
type Links struct {
	e    *Endpoint
	lane Lane
	idle time.Duration
	// judge may be nil.
	judge Judge

	links sync.Map // store ID to *link

	sent, dropped, dials, open, bad atomic.Int64
}

// A Judge decides which stores are alive, and shares its evidence with the links.
type Judge interface {
	// Slack is how much longer than usual to wait for a store.
	Slack(store uint64) time.Duration
	// Refused is told that a store's address turns connections away.
	Refused(store uint64)
}

// Stats counts a lane's outgoing traffic, and the incoming frames that ended their connection.
type Stats struct {
	SentBytes, DroppedBytes, Dials, Connections, BadFrames int64
}

// NewLinks opens a lane. Connections close when they have been unused for idle.
// Incoming frames go to receive, from one goroutine for each peer, and are valid
// only during the call; an error ends the connection.
func (e *Endpoint) NewLinks(lane Lane, idle time.Duration, receive func(from uint64, frame []byte) error) *Links {
	return (&Links{e: e, lane: lane, idle: idle}).listen(receive)
}

func (ls *Links) listen(receive func(from uint64, frame []byte) error) *Links {
	e, lane := ls.e, ls.lane
	e.Handle(lane, func(c *Conn) {
		if err := ls.serve(c, receive); err != nil {
			ls.bad.Add(1)
			e.port.log.Warn("bad frame from a peer", "peer", c.Peer.Addr, "lane", lane, "err", err)
		}
	})
	return ls
}

// Stats returns the lane's counters.
func (ls *Links) Stats() Stats {
	return Stats{ls.sent.Load(), ls.dropped.Load(), ls.dials.Load(), ls.open.Load(), ls.bad.Load()}
}

// Send sends m to a store, or drops it. It encodes m before it returns, and never waits.
func (ls *Links) Send(to uint64, m frame.Message) {
	found, ok := ls.links.Load(to)
	if !ok {
		found, _ = ls.links.LoadOrStore(to, &link{Links: ls, to: to})
	}
	found.(*link).enqueue(m)
}

// link is the way to one peer. Its keeper runs while it has a connection or a backlog.
type link struct {
	*Links
	to uint64
	// refusals counts the dials in a row that were turned away. It is the keeper's.
	refusals int

	mu           sync.Mutex
	conn         *watchedConn
	queue, spare []byte // whole frames
	// writing is set while somebody is in flush.
	running, writing bool
}

func (l *link) enqueue(m frame.Message) {
	size := m.SizeVT()
	l.mu.Lock()
	defer l.mu.Unlock()
	backlog := len(l.queue)
	if l.conn != nil {
		backlog += l.conn.out.Unsent()
	}
	if backlog >= maxQueued || size > maxFrame {
		l.dropped.Add(int64(size))
		return
	}
	l.queue = frame.Append(l.queue, m, size)
	if !l.running {
		l.running = l.e.spawn(l.run)
	}
	l.flush()
}

// flush writes the queue, unless another caller is at it and will. The connection
// is eager, so this never waits. The caller holds mu.
func (l *link) flush() {
	if l.writing {
		return
	}
	l.writing = true
	for l.conn != nil && len(l.queue) > 0 {
		conn, frames := l.conn, l.queue
		l.queue, l.spare = l.spare[:0], nil
		l.mu.Unlock()
		if err := conn.write(frames); err != nil {
			l.dropped.Add(int64(len(frames)))
		} else {
			l.sent.Add(int64(len(frames)))
		}
		l.mu.Lock()
		if cap(frames) <= maxSpare {
			l.spare = frames
		}
	}
	l.writing = false
}

func (l *link) dropQueue() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropped.Add(int64(len(l.queue)))
	l.queue = nil
}

// retire ends the keeper's run unless there is a backlog.
func (l *link) retire() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) > 0 && l.e.ctx.Err() == nil {
		return false
	}
	l.queue, l.spare, l.running = nil, nil, false
	return true
}

// run dials again after a hang-up even with nothing to send, so that all the peers
// of a dead process learn of it at once.
func (l *link) run() {
	for hungUp := false; hungUp && l.judge != nil || !l.retire(); {
		l.dials.Add(1)
		began := time.Now()
		conn, err := l.e.Redial(l.e.ctx, l.lane, l.to)
		l.noteDial(err)
		if err != nil {
			l.dropQueue()
			hungUp = l.refusals == 1
			sleep.For(l.e.ctx, redialPause)
			continue
		}
		// A slow opening suggests a long round trip.
		stall := stallTimeout + min(2*time.Since(began), stallTimeout)
		c := &watchedConn{Conn: conn, idle: l.idle, stall: stall, slack: l.slack}
		l.use(c)
		hungUp = c.hungUp()
	}
}

func isHangUp(err error) bool { return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) }

// noteDial tells the judge of a refusal. A hang-up is one too, if it happens twice:
// that is how a proxy says that nothing is behind it.
func (l *link) noteDial(err error) {
	refused := errors.Is(err, syscall.ECONNREFUSED)
	if !refused && !isHangUp(err) {
		l.refusals = 0
		return
	}
	if l.refusals++; l.judge != nil && (refused || l.refusals > 1) {
		l.judge.Refused(l.to)
	}
}

func (l *link) slack() time.Duration {
	if l.judge == nil {
		return 0
	}
	return l.judge.Slack(l.to)
}

// use lets senders write to a connection until it ends.
func (l *link) use(c *watchedConn) {
	l.open.Add(1)
	defer l.open.Add(-1)
	c.out.MakeEager()
	l.setConn(c)
	c.watch()
	l.dropped.Add(int64(c.out.Unsent()))
	l.setConn(nil)
}

func (l *link) setConn(c *watchedConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn = c
	l.flush()
}

// watchedConn is a sender's connection. Its read deadline is when it will count
// as stalled if a receipt is owed, and as idle if not.
type watchedConn struct {
	*Conn
	idle, stall time.Duration
	slack       func() time.Duration
	// ended is why watch returned.
	ended error

	mu   sync.Mutex
	sent uint64
	owed bool
}

func (c *watchedConn) write(buf []byte) error {
	c.mu.Lock()
	c.sent += uint64(len(buf))
	if !c.owed {
		c.owed = true
		c.SetReadDeadline(time.Now().Add(c.stall + c.slack()))
	}
	c.mu.Unlock()
	_, err := c.Write(buf)
	return err
}

// hungUp reports whether the peer ended a connection that had been used.
func (c *watchedConn) hungUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sent > 0 && isHangUp(c.ended)
}

// watch reads receipts, and closes the connection when they stop.
func (c *watchedConn) watch() {
	defer c.Close()
	var receipt [8]byte
	for {
		c.mu.Lock()
		timeout := c.idle
		if c.owed = binary.BigEndian.Uint64(receipt[:]) != c.sent; c.owed {
			timeout = c.stall + c.slack()
		}
		c.SetReadDeadline(time.Now().Add(timeout))
		c.mu.Unlock()
		if _, c.ended = io.ReadFull(c, receipt[:]); c.ended != nil {
			if tcp, ok := c.raw.(*net.TCPConn); ok {
				tcp.SetLinger(0) // or the kernel would deliver a stalled backlog long after
			}
			return
		}
	}
}

// serve returns an error only if the peer sent nonsense.
func (ls *Links) serve(c *Conn, receive func(from uint64, frame []byte) error) error {
	frames := bufio.NewReaderSize(newAckingReader(c, ls.idle), readBuffer)
	for {
		body, err := frame.Read(frames, maxFrame)
		if errors.Is(err, frame.ErrOversized) || errors.Is(err, frame.ErrDamaged) {
			return err
		} else if err != nil || c.evicted.Load() {
			return nil
		}
		if err := receive(c.Peer.Store, body); err != nil {
			return err
		}
	}
}

// ackingReader sends the receipts for what is read through it.
type ackingReader struct {
	conn  *Conn
	read  atomic.Uint64
	armed atomic.Bool
	timer *time.Timer
}

func newAckingReader(c *Conn, idle time.Duration) *ackingReader {
	r := &ackingReader{conn: c}
	r.armed.Store(true)
	r.timer = time.AfterFunc(ackDelay, func() {
		r.armed.Store(false)
		c.SetDeadline(time.Now().Add(2 * idle)) // in case the sender's close is lost
		c.Write(binary.BigEndian.AppendUint64(nil, r.read.Load()))
	})
	return r
}

func (r *ackingReader) Read(p []byte) (int, error) {
	n, err := r.conn.Read(p)
	r.read.Add(uint64(n))
	if n > 0 && r.armed.CompareAndSwap(false, true) {
		r.timer.Reset(ackDelay)
	}
	return n, err
}
