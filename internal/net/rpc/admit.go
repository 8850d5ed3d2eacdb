package rpc

import (
	"context"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/net/socket"
)

const (
	// Shedding begins when lateCalls, within rateMemory, have waited half their time for the
	// reader, or were read with that long a queue behind them, or succeeded with under half of
	// it left. It ends sheddingLasts after its last refusal, or sooner if the calls that are open
	// make no queue: none has lately succeeded after over one part in slowShare of its time.
	slowShare     = 10
	lateCalls     = 64
	rateMemory    = 500 * time.Millisecond
	sheddingLasts = 2 * time.Second
	// The reader's pace is believed once a call has waited one part in paceShare of its time.
	paceShare = 8
	// Meanwhile a call may have waited for the reader for one part in waitShare of its
	// time. The calls ahead of it may be minOpen, and what ends in one part in workShare.
	waitShare = 4
	workShare = 5
	minOpen   = 256
	// The rate of endings is believed to fall no faster than this.
	rateHalfLife = 2 * time.Second

	// A read of busyRead bytes suggests that more is waiting. Up to maxAhead is fetched.
	busyRead = 8 << 10
	maxAhead = 4 << 20
	maxFetch = 256 << 10
)

var errOverloaded = status.New(codes.ResourceExhausted, "overloaded: the call would not be answered in time")

// A Shedder refuses the unary calls that would miss their deadlines, before they are
// decoded. It waits for proof that calls are late for want of capacity, so neither a
// burst that can be absorbed nor calls that wait for a lost majority are a reason.
//
// That proof rests on timeouts, which callers choose. So those who do not trust each other need one each.
type Shedder struct {
	mu          sync.Mutex
	open        int
	ended, late int // since
	since       time.Time
	rate        float64 // calls ended in a second
	until       time.Time
	refused     time.Time
	shedding    atomic.Bool // as of the last call that was judged
}

type shedderKey struct{}

// WithShedder returns the context of a connection whose calls are judged apart from the server's others.
func WithShedder(ctx context.Context, s *Shedder) context.Context {
	return context.WithValue(ctx, shedderKey{}, s)
}

func (s *Server) shedderIn(ctx context.Context) *Shedder {
	if own, ok := ctx.Value(shedderKey{}).(*Shedder); ok {
		return own
	}
	return &s.shedder
}

// A queue is what a call finds on its connection.
type queue struct {
	waited time.Duration // by its headers, for the reader
	behind time.Duration // how long the reader will take over what has come since
	unsent int           // responses that wait for a window
}

// refuses judges a call at its headers.
func (s *Shedder) refuses(now time.Time, timeout time.Duration, q queue) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if passed := now.Sub(s.since); passed >= rateMemory {
		// The rate sets the limit, which sets the rate. One pause must not start that from nothing.
		s.rate = max(float64(s.ended)/passed.Seconds(), s.rate*math.Exp2(-passed.Seconds()/rateHalfLife.Seconds()))
		s.ended, s.late, s.since = 0, 0, now
	}
	if q.waited > timeout/2 || q.waited > timeout/paceShare && q.behind > timeout/2 {
		s.noteLate(now)
	}
	shedding := now.Before(s.until)
	switch s.shedding.Store(shedding); {
	case !shedding:
		return false
	case q.waited > timeout/waitShare || float64(q.unsent) >= s.mostOpen(timeout):
		s.until = now.Add(sheddingLasts)
	case float64(s.open+q.unsent) < s.mostOpen(timeout):
		return false
	}
	s.refused = now
	return true
}

func (s *Shedder) mostOpen(timeout time.Duration) float64 {
	return minOpen + s.rate*timeout.Seconds()/workShare
}

// Shedding reports whether calls have lately been late, or refused.
func (s *Shedder) Shedding(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.until)
}

// begin counts a call whose request is whole, until end or Excuse.
func (s *Shedder) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open++
}

// Excuse says that the call of a context, if any, is held up by a fault and not by a queue. So
// no other call waits behind it, and if it ends late, that is no proof of overload.
func Excuse(ctx context.Context) {
	if call, ok := ctx.Value(callKey{}).(*Call); ok && call.counted.Swap(false) {
		s := call.c.shedder
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open--
	}
}

func (s *Shedder) end(now time.Time, left, timeout time.Duration, succeeded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	s.ended++
	if until := s.refused.Add(sheddingLasts); succeeded && timeout-left > timeout/slowShare && until.After(s.until) {
		s.until = until
	}
	if succeeded && left < timeout/2 {
		s.noteLate(now)
	}
}

func (s *Shedder) noteLate(now time.Time) {
	if s.late++; s.late >= lateCalls {
		s.until = now.Add(sheddingLasts)
	}
}

// overloaded reports whether to refuse the call whose headers have just been read. It runs under mu.
func (r *reader) overloaded(timeout time.Duration) bool {
	now := time.Now()
	return r.shedder.refuses(now, timeout, queue{now.Sub(r.intake.arrived), r.intake.remaining(now), len(r.blocked)})
}

// refuse ends a stream for overload, at its headers. It never becomes a Call. It runs under mu.
func (r *reader) refuse(id uint32) {
	r.ledger.account.NoteShed()
	if !r.refusing {
		// Calls that wait in the client for a stream get one oldest first, just as they run
		// out of time, and such a queue never clears. Here they can be refused at once.
		r.refusing = true
		r.frames.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: math.MaxInt32})
	}
	if r.usual.refusal != nil {
		r.writeBlock(id, true, r.usual.refusal)
	} else {
		block := r.writeFields(id, true, onlyTrailers(errOverloaded)...)
		r.usual.refusal = block
	}
	if h, whole := r.peek(); whole && h.StreamID == id && h.Type == http2.FrameData && h.Flags == http2.FlagDataEndStream {
		r.returnCredit(len(r.payload(h)))
	} else {
		r.frames.WriteRSTStream(id, http2.ErrCodeNo) // the request is not wanted
	}
}

// intake reads a connection, and knows when the bytes came. gRPC counts a timeout
// from its arrival, and the queue of a reader that is behind would lie mostly in the
// client's socket, where its age cannot be seen. So it is fetched into memory.
type intake struct {
	nc net.Conn
	// turn is held from each Read that returns something until the next.
	turn Turn
	// hold, unless it is nil, is told how much has been fetched, and reports whether there is room for more.
	hold    func(fetched int) bool
	arrived time.Time // of what Read last returned
	ahead   []chunk
	size    int
	// Read has returned taken bytes since ahead was last empty, at fellBehind.
	fellBehind time.Time
	taken      int
}

func (c *conn) newIntake() intake { return intake{nc: c.nc, turn: TurnIn(c.ctx), hold: c.holdFetched} }

// remaining returns how long what has been fetched will take, at the pace so far.
func (in *intake) remaining(now time.Time) time.Duration {
	if in.size == 0 {
		return 0
	}
	return time.Duration(float64(now.Sub(in.fellBehind)) * float64(in.size) / float64(in.taken))
}

type chunk struct {
	data    []byte
	arrived time.Time
}

func (in *intake) Read(p []byte) (int, error) {
	in.turn.End()
	n, err := in.next(p)
	if err == nil {
		if err = in.turn.Take(); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (in *intake) next(p []byte) (n int, err error) {
	if len(in.ahead) == 0 {
		n, err = in.nc.Read(p)
		if in.arrived = time.Now(); n >= busyRead {
			in.fellBehind, in.taken = in.arrived, n
			in.fetch()
		}
		return n, err
	}
	first := &in.ahead[0]
	n = copy(p, first.data)
	in.arrived, in.size, in.taken = first.arrived, in.size-n, in.taken+n
	if first.data = first.data[n:]; len(first.data) == 0 {
		*first, in.ahead = chunk{}, in.ahead[1:]
	}
	in.fetch()
	return n, nil
}

// fetch leaves an error for Read to meet again.
func (in *intake) fetch() {
	for in.size < maxAhead {
		unread := socket.Unread(in.nc)
		if unread < busyRead || in.hold != nil && !in.hold(in.size) {
			return
		}
		data := make([]byte, min(unread, maxFetch))
		n, err := in.nc.Read(data)
		if n > 0 {
			in.ahead, in.size = append(in.ahead, chunk{data[:n], time.Now()}), in.size+n
		}
		if err != nil {
			return
		}
	}
}
