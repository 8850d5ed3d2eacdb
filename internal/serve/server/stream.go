package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/cork"
	"github.com/seamkv/seam/internal/net/rpc"
)

// A stream whose unsent responses pass pauseBacklog is not read from, and nor is one that crowds the pool.
const pauseBacklog = 16 << 20

// stream is one client's KV.Stream. Its reader submits requests, the store queues
// responses without ever waiting, and its sender sends all that has gathered.
type stream struct {
	s       *Server
	ctx     context.Context
	grant   *certs.Grant
	caller  *caller
	account *memory.Account
	wake    chan struct{} // for the sender
	drained chan struct{} // for the reader
	turn    *rpc.Turn     // the reader's
	// coordinating is what its transactions take of the account.
	coordinating atomic.Int64

	mu       sync.Mutex
	full     []*chunk
	open     *chunk // or nil
	backlog  int64  // the size of those chunks and of what is being sent
	inFlight int64  // the stream's part of the budget
	owed     int64  // its requests that the store has yet to answer
	cork     cork.Cork
	woken    bool // the sender will take the chunks
	pinged   bool
	ending   error // why no more requests are taken
	ended    bool  // responses have nowhere to go
	holding  bool  // the reader will see to the chunks, so the sender need not wake
	// rest is set while answers are held for the reader's next turn (rest.go).
	rest      time.Duration
	restTimer *time.Timer

	// sending guards the rest, and is held while responses are written.
	sending sync.Mutex
	taken   []*chunk
	trailer seampb.ResponseBatch
}

// batches is a gRPC stream, or a framed connection.
type batches interface {
	Context() context.Context
	// next hands over the parts of one batch. waiting reports whether another has come whole.
	next(*intake) error
	waiting() bool
	// release says that the batches so far have been submitted.
	release()
	// send takes the data of a chunk, and does not keep it.
	send([]byte) error
}

func (s *Server) serveStream(conn batches) error {
	s.metrics.Streams.Add(1)
	defer s.metrics.Streams.Add(-1)
	st := &stream{s: s, ctx: conn.Context(), grant: certs.GrantIn(conn.Context()), caller: s.callerIn(conn.Context()), account: memory.AccountOf(conn.Context())}
	st.wake, st.drained = make(chan struct{}, 1), make(chan struct{}, 1)
	st.cork = cork.Cork{Gap: sendGap, Busy: busyResponses, Release: func() { signal(st.wake) }}
	f, isFramed := conn.(*framed)
	if isFramed {
		st.turn = &f.turn
	} else {
		st.turn = new(rpc.TurnIn(st.ctx))
	}
	defer st.discard()
	defer context.AfterFunc(s.closing, func() { st.end(status.Error(codes.Unavailable, "the node is stopping")) })()
	go func() { st.end((&intake{st: st, framed: isFramed}).run(conn)) }()
	if err := st.send(conn); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// end lets the stream finish with err, once its requests have been answered.
func (st *stream) end(err error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.holding = false; st.ending == nil {
		st.ending = err
	}
	signal(st.wake)
}

func (st *stream) discard() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.account.Release(st.backlog)
	st.ended, st.full, st.open, st.backlog = true, nil, nil, 0
}

// submit may reorder the slice.
func (st *stream) submit(reqs []arena.Request, writes bool) {
	if st.grant.Role == certs.Node {
		slices.SortStableFunc(reqs, func(a, b arena.Request) int { return cmp.Compare(st.passedOnFor(a), st.passedOnFor(b)) })
	}
	for len(reqs) > 0 {
		n := 1
		for n < len(reqs) && st.passedOnFor(reqs[n]) == st.passedOnFor(reqs[0]) {
			n++
		}
		if t := st.admit(reqs[:n], writes); t != nil {
			t.submit(reqs[:n])
		}
		reqs = reqs[n:]
	}
}

// passedOnFor returns the share of the limited caller for whom another node has sent a request, or 0.
func (st *stream) passedOnFor(req arena.Request) uint16 {
	if share := uint16(req.Tag >> seampb.ShareShift); share&limitedShare != 0 && st.grant.Role == certs.Node {
		return share
	}
	return 0
}

// admit returns a ticket for all of reqs, which are one caller's, or refuses them all. One stream may take half of
// the node's budget, unless it is a node's and so carries many callers. One that asks for little is served though that is used up.
func (st *stream) admit(reqs []arena.Request, writes bool) *ticket {
	who := st.caller
	if share := st.passedOnFor(reqs[0]); share != 0 {
		who = st.s.callers.enter("share "+strconv.Itoa(int(share)), false)
		defer st.s.callers.leave(who, time.Now())
	}
	n, cost := int64(len(reqs)), st.s.budget.price(reqs)
	out := outlet{st: st, share: cost.all / n, writes: writes, counted: true}
	st.mu.Lock()
	ending, greedy := st.ending != nil, st.inFlight >= st.s.budget.limit/2 && st.grant.Role != certs.Node
	st.inFlight += n * out.share
	st.owed += n
	modest := st.inFlight <= st.s.budget.limit/modestShare
	st.mu.Unlock()
	if ending {
		st.s.refuse(reqs, new(out), seampb.Error_UNAVAILABLE, "the node is stopping")
		return nil
	}
	if !greedy {
		if t := st.s.admit(who, cost, writes, modest, nil); t != nil {
			t.out = out
			return t
		}
	}
	st.s.refuseExcess(reqs, new(out))
	return nil
}

func (st *stream) awaitRoom() error {
	for {
		st.mu.Lock()
		full := st.backlog > pauseBacklog || st.backlog > 0 && st.account.Crowded()
		st.mu.Unlock()
		if !full {
			return nil
		}
		st.turn.End()
		select {
		case <-st.drained:
		case <-st.ctx.Done():
			return st.ctx.Err()
		}
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
