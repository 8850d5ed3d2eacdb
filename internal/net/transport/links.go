package transport

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/cork"
	"github.com/seamkv/seam/internal/net/frame"
)

const (
	redialPause = 50 * time.Millisecond
	// So many hangUps in a row count as a refusal.
	hangUps = 3
	// With manyDials under way, a lane begins no other on another store's behalf.
	manyDials = 16

	// maxQueued is the backlog for one peer beyond which frames are dropped.
	maxQueued = 16 << 20
	// maxSpare is the largest buffer that a link keeps for reuse.
	maxSpare = 2 << 20

	// A link that carries busyBytes in each writeGap writes no more often than that, unless it has worthWriting.
	// With busierBytes it writes half as often (journal/decisions/the-tail-by-events.md).
	writeGap                             = 250 * time.Microsecond
	busyBytes, busierBytes, worthWriting = 1536, 2304, 32 << 10
)

var epoch = time.Now()

// Links sends and receives the frames of one lane. A frame arrives at most once,
// and in order unless a connection was replaced.
type Links struct {
	e    *Endpoint
	lane Lane
	idle time.Duration
	// judge may be nil.
	judge   Judge
	receive receiver

	links sync.Map // store ID to *link

	sent, dropped, dials, dialing, open, bad atomic.Int64
}

// A receiver takes a frame.
type receiver func(from uint64, frame []byte) error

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

func (ls *Links) listen(receive receiver) *Links {
	ls.receive = receive
	ls.e.Handle(ls.lane, ls.accept)
	return ls
}

// accept serves a connection that a peer has dialed. It outlasts the peer's end, in case the close is lost.
func (ls *Links) accept(c *Conn) {
	l := ls.linkTo(c.Peer.Store)
	s := newSession(c, 2*ls.idle, stallTimeout, l.slack)
	if ls.lane == Lane_STORE && c.Peer.Store < ls.e.store {
		l.borrow(s)
		defer l.giveBack(s)
	}
	ls.serve(s)
}

func (ls *Links) serve(s *session) error {
	defer s.end()
	err := s.serve(ls.receive)
	if errors.Is(err, errNonsense) {
		ls.bad.Add(1)
		ls.e.port.log.Warn("bad frame from a peer", "peer", s.Peer.Addr, "lane", ls.lane, "err", err)
	}
	return err
}

// Stats returns the lane's counters.
func (ls *Links) Stats() Stats {
	return Stats{ls.sent.Load(), ls.dropped.Load(), ls.dials.Load(), ls.open.Load(), ls.bad.Load()}
}

// Send sends m to a store, or drops it. It encodes m before it returns, and never waits.
func (ls *Links) Send(to uint64, m frame.Message) { ls.linkTo(to).enqueue(m) }

// Relay is Send for another store's frame. When a zone is lost or the network is slow, every store asks
// others to reach its peers, and each of those would otherwise come to dial them all.
func (ls *Links) Relay(to uint64, m frame.Message) {
	if l := ls.linkTo(to); ls.dialing.Load() < manyDials || l.connected() {
		l.enqueue(m)
	} else {
		ls.dropped.Add(int64(m.SizeVT()))
	}
}

func (ls *Links) linkTo(store uint64) *link {
	found, ok := ls.links.Load(store)
	if !ok {
		l := &link{Links: ls, to: store}
		l.cork = cork.Cork{Gap: writeGap, Busy: busyBytes, Busier: busierBytes, Release: l.uncork}
		found, _ = ls.links.LoadOrStore(store, l)
	}
	return found.(*link)
}

// link is the way to one peer. Its keeper runs while it has a connection or a backlog.
//
// Two stores each dial the other, but both write on the connection that the lower ID has
// dialed, so that TCP's acknowledgements ride on the answers. The higher does so only while its
// own connection works too: a store that cannot be dialed is of no use to clients, and must not look well.
type link struct {
	*Links
	to uint64
	// refusals counts the dials in a row that were turned away. It is the keeper's.
	refusals int

	mu sync.Mutex
	// own is the connection that this store has dialed, and borrowed the peer's.
	own, borrowed *session
	queue, spare  []byte // whole frames
	cork          cork.Cork
	// writing is set while somebody is in flush.
	running, writing bool
}

// way runs under mu, and returns the connection to write on, or nil.
func (l *link) way() *session {
	if l.own != nil && l.borrowed != nil && l.borrowed.Peer.Process == l.own.Peer.Process {
		return l.borrowed
	}
	return l.own
}

func (l *link) connected() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.own != nil
}

func (l *link) enqueue(m frame.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, unsent := len(l.queue), 0
	if way := l.way(); way != nil {
		unsent = way.out.Unsent()
	}
	if before+unsent >= maxQueued {
		l.dropped.Add(int64(m.SizeVT()))
		return
	}
	l.queue = dataFrame.Append(l.queue, m)
	if size := len(l.queue) - before; size > frame.HeaderSize+maxFrame {
		l.dropped.Add(int64(size))
		l.queue = l.queue[:before]
		return
	}
	if !l.running {
		l.running = l.e.spawn(l.run)
	}
	b, _ := m.(*wire.Batch)
	if !l.cork.Holds(time.Since(epoch), len(l.queue)-before) || len(l.queue) >= worthWriting || b.Acknowledges() {
		l.flush()
	}
}

func (l *link) uncork() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flush()
}

// flush writes the queue, unless another caller is at it and will. The connection
// is eager, so this never waits. The caller holds mu.
func (l *link) flush() {
	if l.writing {
		return
	}
	l.writing = true
	for l.own != nil && len(l.queue) > 0 {
		own, way, frames := l.own, l.way(), l.queue
		l.queue, l.spare = l.spare[:0], nil
		l.cork.Wrote(time.Since(epoch))
		l.mu.Unlock()
		if way != own {
			own.doubt()
		}
		if err := way.write(frames); err != nil {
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
		l.dialing.Add(1)
		began := time.Now()
		conn, err := l.e.Redial(l.e.ctx, l.lane, l.to, l.e.AddrOf)
		l.dialing.Add(-1)
		l.noteDial(err)
		if err != nil {
			l.dropQueue()
			if hungUp = isHangUp(err) && l.refusals < hangUps; !hungUp || l.refusals > 1 { // the first may have met the dying listener
				sleep.For(l.e.ctx, redialPause)
			}
			continue
		}
		// A slow opening suggests a long round trip. And a store that stalls must not have hundreds dial it anew.
		stall := stallTimeout + min(2*time.Since(began), stallTimeout) + l.e.patience()/2
		s := newSession(conn, l.idle, stall, l.slack)
		hungUp = isHangUp(l.use(s)) && s.used()
	}
}

func isHangUp(err error) bool { return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) }

// noteDial tells the judge of a refusal. A hang-up is one too, if it keeps happening:
// that is how a proxy says that nothing is behind it.
func (l *link) noteDial(err error) {
	refused := errors.Is(err, syscall.ECONNREFUSED)
	if !refused && !isHangUp(err) {
		l.refusals = 0
		return
	}
	if l.refusals++; l.judge != nil && (refused || l.refusals >= hangUps) {
		l.judge.Refused(l.to)
	}
}

func (l *link) slack() time.Duration {
	if l.judge == nil {
		return 0
	}
	return l.judge.Slack(l.to)
}

// use lets senders write until this store's own connection ends, and returns why it did.
func (l *link) use(s *session) error {
	l.open.Add(1)
	defer l.open.Add(-1)
	l.setOwn(s)
	defer l.setOwn(nil)
	err := l.serve(s)
	l.dropped.Add(int64(s.out.Unsent()))
	return err
}

func (l *link) setOwn(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.own = s
	l.flush()
}

func (l *link) borrow(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.borrowed = s
}

func (l *link) giveBack(s *session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.borrowed == s {
		l.borrowed = nil
		l.dropped.Add(int64(s.out.Unsent()))
	}
}
