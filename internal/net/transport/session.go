package transport

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/socket"
)

// Whoever reads data says something within ackDelay, if only a receipt. Whoever has written
// data and hears nothing for stallTimeout drops the connection. Left alone, TCP would double
// its pauses for as long as a partition lasted, and stay silent about as long after it.
const (
	ackDelay     = 200 * time.Millisecond
	stallTimeout = ackDelay + 600*time.Millisecond

	// doubtsPerProbe is about a second of heartbeats, and no time at all under load.
	doubtsPerProbe = 10

	readBuffer = 64 << 10
)

// The kinds of a session's frames. A receipt has no body at all, so that its header tells it apart.
const (
	dataFrame  frame.Kind = 'D'
	probeFrame frame.Kind = 'P'
)

var (
	receipt = frame.Append(nil, frame.Bytes{}, 0)
	probe   = probeFrame.Append(nil, frame.Bytes{})
)

// A session is one end of a link's connection. Either end may write, and neither waits to.
type session struct {
	*Conn
	idle, stall time.Duration
	slack       func() time.Duration
	// inFrame is the reader's, and is set while it is part way through data.
	inFrame bool

	mu sync.Mutex
	// owedSince is the first write since the peer was last heard, and owingSince
	// the first read since the last write. Each is zero if there has been none.
	owedSince, owingSince time.Time
	// busy is set if it has carried data since the last check, and wrote if it has ever written any.
	busy, wrote bool
	// doubted is set while a probe is wanted, and doubts counts the calls of doubt.
	doubted bool
	doubts  int
	timer   *time.Timer
	// awake is set while the timer is for less than idle.
	awake, ended bool
}

func newSession(c *Conn, idle, stall time.Duration, slack func() time.Duration) *session {
	c.out.MakeEager()
	s := &session{Conn: c, idle: idle, stall: stall, slack: slack}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(idle, s.check)
	return s
}

// write sends whole frames.
func (s *session) write(frames []byte) error {
	s.mu.Lock()
	if s.owingSince, s.wrote = (time.Time{}), true; s.owedSince.IsZero() {
		s.owedSince = time.Now()
	}
	s.stir()
	s.mu.Unlock()
	_, err := s.Write(frames)
	return err
}

// doubt has the session find out now and then whether it still works, though it has nothing to carry.
func (s *session) doubt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.doubts++; s.doubts%doubtsPerProbe == 1 {
		s.doubted = true
		s.stir()
	}
}

// stir runs under mu.
func (s *session) stir() {
	if s.busy = true; !s.awake && !s.ended {
		s.awake = true
		s.timer.Reset(sleep.OnGrid(ackDelay))
	}
}

// Read notes that the peer was heard. A large frame on a slow link earns receipts as it comes.
func (s *session) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.heard(s.inFrame)
	}
	return n, err
}

func (s *session) heard(data bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owedSince = (time.Time{}); data {
		if s.owingSince.IsZero() {
			s.owingSince = time.Now()
		}
		s.stir()
	}
}

// check runs on the timer.
func (s *session) check() {
	reply, alive := s.review(s.stall + s.slack())
	if !alive {
		if tcp, ok := s.raw.(*net.TCPConn); ok {
			tcp.SetLinger(0) // or the kernel would deliver a stalled backlog long after
		}
		s.Close()
	} else if reply != nil {
		s.Write(reply)
	}
}

func (s *session) review(stall time.Duration) (reply []byte, alive bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || !s.awake {
		return nil, false
	}
	now, next := time.Now(), ackDelay
	switch {
	case s.owedSince.IsZero() && s.out.Unsent() > 0:
		s.owedSince = now
	case s.owedSince.IsZero() && s.doubted:
		reply, s.doubted, s.wrote, s.owedSince, s.owingSince = probe, false, true, now, time.Time{}
	case s.owedSince.IsZero():
	case now.Sub(s.owedSince) < stall:
		next = min(next, stall-now.Sub(s.owedSince))
	case socket.Unread(s.raw) == 0: // otherwise it is this process that has been slow
		return nil, false
	}
	switch {
	case s.owingSince.IsZero():
	case now.Sub(s.owingSince) < ackDelay:
		next = min(next, ackDelay-now.Sub(s.owingSince))
	default:
		reply, s.owingSince = receipt, time.Time{}
	}
	if s.awake = s.busy || !s.owedSince.IsZero() || !s.owingSince.IsZero(); !s.awake {
		next = s.idle
	} else {
		next = sleep.OnGrid(next)
	}
	s.busy = false
	s.timer.Reset(next)
	return reply, true
}

// errNonsense marks the failures that are the peer's fault.
var errNonsense = errors.New("bad frame")

// serve passes on the data that arrives, until the connection ends. It says why, and end must follow.
func (s *session) serve(receive receiver) error {
	frames := bufio.NewReaderSize(s, readBuffer)
	var spare frame.Spare
	for {
		body, err := s.next(frames, &spare)
		switch kind, data := frame.Cut(body); {
		case errors.Is(err, frame.ErrOversized), errors.Is(err, frame.ErrDamaged):
		case err != nil:
			return err
		case s.evicted.Load():
			return net.ErrClosed
		case kind == dataFrame:
			err = receive(s.Peer.Store, data)
		case kind != probeFrame && len(body) > 0:
			err = fmt.Errorf("of unknown kind %d", kind)
		}
		if spare.Release(); err != nil {
			return fmt.Errorf("%w: %w", errNonsense, err)
		}
	}
}

func (s *session) next(frames *bufio.Reader, spare *frame.Spare) ([]byte, error) {
	s.inFrame = false
	size, err := frame.NextSize(frames, maxFrame)
	if err != nil {
		return nil, err
	}
	if s.inFrame = size > 0; s.inFrame {
		s.heard(true)
	}
	return spare.Read(frames, maxFrame)
}

func (s *session) end() {
	s.mu.Lock()
	s.ended = true
	s.timer.Stop()
	s.mu.Unlock()
	s.Close()
}

// used reports whether the session has written anything that called for an answer.
func (s *session) used() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wrote
}
