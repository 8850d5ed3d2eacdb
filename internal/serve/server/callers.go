package server

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/net/rpc"
)

// A report is a response that describes the node or the cluster. It is tiny to ask for and large
// to build, so a caller has reportsAtOnce of each kind under way, and the rest wait.
type report int

const (
	statusReport report = iota
	inspectReport
	historyReport
	routesReport
	httpReport
	reports

	reportsAtOnce = 4
)

// A caller is one certificate, over all of its connections and both APIs. Shares and turns
// go by it, so more connections or streams buy none. Without certificates everyone is one caller.
type caller struct {
	// share is a hash of its serial number, which it does not choose, but for limitedShare.
	share uint16
	// unlimited is set if it may write every key.
	unlimited bool
	_         prefetch.Gap
	// requests is its part of the budget, and inside what of that came through the node's own client.
	requests, inside atomic.Int64
	shedder          rpc.Shedder
	pace             rpc.Pace
	turns            [reports]chan struct{}
	// decoders has a place for each of its large gRPC messages that is being decoded.
	decoders chan struct{}
	// processors has a place for each of its connections and streams that is at work on what it has sent. It is nil if the caller is unlimited.
	processors chan struct{}

	// These belong to callers.mu.
	connections int
	leftAt      time.Time
}

func newCaller(unlimited bool) *caller {
	c := &caller{unlimited: unlimited}
	c.decoders = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
	if !unlimited {
		c.processors = make(chan struct{}, runtime.GOMAXPROCS(0))
	}
	for i := range c.turns {
		c.turns[i] = make(chan struct{}, reportsAtOnce)
	}
	return c
}

// limitedShare is set in the share of a limited caller. Another node's client puts the share in
// the tags of the calls that it passes on, and so they count as that caller's here too.
const limitedShare = 1

// callerLasts is how long a caller is known after its last request.
const callerLasts = 5 * time.Second

// callers knows those who are connected, or still owe something.
type callers struct {
	count atomic.Int64

	mu       sync.Mutex
	bySerial map[string]*caller
}

// enter counts a connection, until leave.
func (cs *callers) enter(serial string, unlimited bool) *caller {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.bySerial[serial]
	if c == nil {
		if c = newCaller(unlimited); serial != "" {
			c.share = uint16(xxhash.Sum64String(serial)) &^ limitedShare
		}
		if !unlimited {
			c.share |= limitedShare
		}
		cs.bySerial[serial] = c
		cs.count.Add(1)
	}
	c.connections++
	return c
}

func (cs *callers) leave(c *caller, now time.Time) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.connections, c.leftAt = c.connections-1, now
}

// forget drops only those who would gain nothing by connecting anew.
func (cs *callers) forget(now time.Time) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	maps.DeleteFunc(cs.bySerial, func(_ string, c *caller) bool {
		for _, turns := range c.turns {
			if len(turns) > 0 {
				return false
			}
		}
		return c.connections == 0 && c.requests.Load() == 0 && now.Sub(c.leftAt) > callerLasts
	})
	cs.count.Store(int64(len(cs.bySerial)))
}

func (cs *callers) anyShed(now time.Time) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.bySerial {
		if c.shedder.Shedding(now) {
			return true
		}
	}
	return false
}

func serialOf(state *tls.ConnectionState) string {
	if state == nil {
		return ""
	}
	return state.PeerCertificates[0].SerialNumber.String()
}

type callerKey struct{}

// callerIn returns whom some work is for, which is the node itself unless a connection asked for it.
func (s *Server) callerIn(ctx context.Context) *caller {
	if c, ok := ctx.Value(callerKey{}).(*caller); ok {
		return c
	}
	return s.self
}

// ShareIn tells apart the callers for whom the node's own client works.
func (s *Server) ShareIn(ctx context.Context) uint16 { return s.callerIn(ctx).share }

// LimitedIn reports whether that caller may not write every key.
func (s *Server) LimitedIn(ctx context.Context) bool { return !s.callerIn(ctx).unlimited }

// AwaitHTTPTurn waits until a request at the HTTP port may be answered. Its connection must have a seat.
func (s *Server) AwaitHTTPTurn(ctx context.Context, state *tls.ConnectionState) (done func(), _ error) {
	s.callers.mu.Lock()
	c := s.callers.bySerial[serialOf(state)]
	s.callers.mu.Unlock()
	switch {
	case c == nil:
		return nil, net.ErrClosed
	case c.unlimited:
		return func() {}, nil
	}
	return s.awaitTurn(context.WithValue(ctx, callerKey{}, c), httpReport)
}

// awaitTurn waits until the caller may have a report built.
func (s *Server) awaitTurn(ctx context.Context, r report) (done func(), _ error) {
	turns := s.callerIn(ctx).turns[r]
	select {
	case turns <- struct{}{}:
		return func() { <-turns }, nil
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}
