package rpc

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/socket"
)

const (
	// Shedding begins when lateCalls have waited a quarter of their time for the reader, or succeeded
	// with under half of it left, within rateMemory. It ends sheddingLasts after its last refusal.
	lateCalls     = 64
	rateMemory    = 500 * time.Millisecond
	sheddingLasts = 2 * time.Second
	// Meanwhile a call may have waited for the reader for one part in waitShare of its
	// time. The calls ahead of it may be minOpen, and what ends in one part in workShare.
	waitShare = 6
	workShare = 5
	minOpen   = 256

	// A read of busyRead bytes suggests that more is waiting. Up to maxAhead is fetched.
	busyRead = 8 << 10
	maxAhead = 4 << 20
)

var errOverloaded = status.New(codes.ResourceExhausted, "overloaded: the call would not be answered in time")

// shedder refuses the unary calls that would miss their deadlines, before they are
// decoded. It waits for proof that calls are late for want of capacity, so neither a
// burst that can be absorbed nor calls that wait for a lost majority are a reason.
type shedder struct {
	mu          sync.Mutex
	open        int
	ended, late int // since
	since       time.Time
	rate        float64 // calls ended in a second
	until       time.Time
	shedding    atomic.Bool // as of the last call that was judged
}

// refuses judges a call whose headers have waited so long for the reader, and whose
// connection has so many responses that wait for a window.
func (s *shedder) refuses(now time.Time, waited, timeout time.Duration, unsent int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if passed := now.Sub(s.since); passed >= rateMemory {
		s.rate, s.ended, s.late, s.since = float64(s.ended)/passed.Seconds(), 0, 0, now
	}
	if waited > timeout/4 {
		s.noteLate(now)
	}
	shedding := now.Before(s.until)
	if s.shedding.Store(shedding); shedding && (waited > timeout/waitShare || float64(s.open+unsent) >= minOpen+s.rate*timeout.Seconds()/workShare) {
		s.until = now.Add(sheddingLasts)
		return true
	}
	return false
}

// begin counts a call whose request is whole, until end.
func (s *shedder) begin() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open++
}

func (s *shedder) end(now time.Time, left, timeout time.Duration, succeeded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	s.ended++
	if succeeded && left < timeout/2 {
		s.noteLate(now)
	}
}

func (s *shedder) noteLate(now time.Time) {
	if s.late++; s.late >= lateCalls {
		s.until = now.Add(sheddingLasts)
	}
}

// intake reads a connection, and knows when the bytes came. gRPC counts a timeout
// from its arrival, and the queue of a reader that is behind would lie mostly in the
// client's socket, where its age cannot be seen. So it is fetched into memory.
type intake struct {
	nc      net.Conn
	arrived time.Time // of what Read last returned
	ahead   []chunk
	size    int
}

type chunk struct {
	data    []byte
	arrived time.Time
}

func (in *intake) Read(p []byte) (n int, err error) {
	if len(in.ahead) == 0 {
		n, err = in.nc.Read(p)
		if in.arrived = time.Now(); n >= busyRead {
			in.fetch()
		}
		return n, err
	}
	first := &in.ahead[0]
	n = copy(p, first.data)
	in.arrived, in.size = first.arrived, in.size-n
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
		if unread < busyRead {
			return
		}
		data := make([]byte, min(unread, frameSize))
		n, err := in.nc.Read(data)
		if n > 0 {
			in.ahead, in.size = append(in.ahead, chunk{data[:n], time.Now()}), in.size+n
		}
		if err != nil {
			return
		}
	}
}
