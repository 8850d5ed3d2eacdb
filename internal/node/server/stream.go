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
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/rpc"
)

const (
	// Requests go to the store in groups of at most these sizes. A group of reads
	// is a few hundred microseconds of work, enough to be worth another core.
	writeGroup = 512
	readGroup  = 64
	// The reader itself sends the answers to a batch of up to smallBatch requests.
	smallBatch = 16

	// responseBatchBytes ends a message, which may exceed it by one response.
	responseBatchBytes = 1 << 20
	// responseOverhead is about what a queued response takes beyond its encoding.
	responseOverhead = 256

	// A stream whose unsent responses pass pauseBacklog is not read from, and nor is one that
	// crowds the pool. A largeResponse for which the pool has no room becomes an error.
	pauseBacklog  = 16 << 20
	largeResponse = 1 << 10
)

// stream is one client's KV.Stream. Its reader submits requests, the store queues
// responses without ever waiting, and its sender sends all that has gathered.
type stream struct {
	s       *Server
	ctx     context.Context
	grant   *certs.Grant
	caller  *caller
	account *memory.Account
	wake    chan struct{} // for the sender
	room    chan struct{} // for the reader
	turn    *rpc.Turn     // the reader's
	// coordinating is what its transactions take of the account.
	coordinating atomic.Int64

	mu       sync.Mutex
	queue    []sizedResponse
	words    []*seampb.Word
	backlog  int64 // the size of the queue and of what is being sent
	inFlight int64 // the stream's part of the budget
	pinged   bool
	ending   error // why no more requests are taken
	ended    bool  // responses have nowhere to go
	holding  bool  // the reader will see to the queue, so the sender need not wake

	// sending guards the rest, and is held while responses are written.
	sending sync.Mutex
	taken   []sizedResponse
	batch   seampb.ResponseBatch
}

type sizedResponse struct {
	*seampb.Response
	size int64
}

// batches is a gRPC stream, or a framed connection.
type batches interface {
	Context() context.Context
	Recv() (*seampb.RequestBatch, error)
	// Send encodes before it returns.
	Send(*seampb.ResponseBatch) error
}

// Stream serves batches of requests.
func (s *Server) Stream(conn seampb.KV_StreamServer) error { return s.serveStream(conn) }

func (s *Server) serveStream(conn batches) error {
	s.metrics.Streams.Add(1)
	defer s.metrics.Streams.Add(-1)
	st := &stream{s: s, ctx: conn.Context(), grant: certs.GrantIn(conn.Context()), caller: s.callerIn(conn.Context()), account: memory.AccountOf(conn.Context())}
	st.wake, st.room = make(chan struct{}, 1), make(chan struct{}, 1)
	if f, ok := conn.(*framed); ok {
		st.turn = &f.turn
	} else {
		st.turn = new(rpc.TurnIn(st.ctx))
	}
	defer st.discard()
	defer context.AfterFunc(s.closing, func() { st.end(status.Error(codes.Unavailable, "the node is stopping")) })()
	go func() { st.end(st.receive(conn)) }()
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
	st.ended, st.queue, st.words, st.backlog = true, nil, nil, 0
}

func (st *stream) receive(conn batches) error {
	var reads, writes []*seampb.Request
	in := gatherer{conn: conn}
	defer in.release()
	defer st.turn.End()
	for {
		// It waits here, and never with a batch in hand, which would be many times the size that it came in.
		if err := st.awaitRoom(conn.Context()); err != nil {
			return err
		}
		batch, pinged, err := in.next()
		if err != nil {
			return err
		}
		_, framed := conn.(*framed)
		holding := framed && len(batch.Requests) <= smallBatch
		st.mu.Lock()
		st.holding, st.pinged = holding, st.pinged || pinged
		st.mu.Unlock()
		if err := st.witness(conn.Context(), batch); err != nil {
			return err
		}
		for part := range slices.Chunk(batch.Requests, writeGroup) {
			if err := st.awaitTurn(batch); err != nil {
				return err
			}
			reads, writes = st.sort(part, reads[:0], writes[:0])
			st.submit(writes, true)
			st.submit(reads, false)
			clear(reads)
			clear(writes)
		}
		st.turn.End()
		if err := st.answer(conn); err != nil {
			return err
		}
	}
}

// awaitTurn comes before work on a batch. While that waits it is charged in full, since a small one was not weighed by its parts.
func (st *stream) awaitTurn(batch *seampb.RequestBatch) error {
	if st.turn.Try() {
		return st.ctx.Err()
	}
	var size int64
	for _, req := range batch.Requests {
		size += int64(req.Footprint())
	}
	st.account.Charge(size)
	defer st.account.Release(size)
	return st.turn.Take()
}

// sort divides requests into writes and the rest. It deals itself with those that
// are forbidden, or to be coordinated or relayed.
func (st *stream) sort(reqs, reads, writes []*seampb.Request) (_, _ []*seampb.Request) {
	for i, req := range reqs {
		err := st.permit(req)
		if req.Write.GetTxn() != nil && !st.mayBeNode() {
			err = errStep
		}
		if isAction(req) {
			st.s.logAction(st.ctx, "RangeOp", req.RangeOp, err)
		}
		switch {
		case err != nil:
			st.s.refuse(reqs[i:i+1], &outlet{st: st}, seampb.Error_REFUSED, err.Error())
		case req.Txn != nil:
			st.coordinate(req)
		case req.Write != nil:
			writes = append(writes, req)
		case req.Read.GetRelay() && st.s.cfg.Relay != nil:
			if t := st.admit(reqs[i:i+1], false); t != nil {
				t.submitRelayed(req)
			}
		default:
			reads = append(reads, req)
		}
	}
	return reads, writes
}

// submit may reorder the slice.
func (st *stream) submit(reqs []*seampb.Request, writes bool) {
	slices.SortStableFunc(reqs, func(a, b *seampb.Request) int { return cmp.Compare(st.passedOnFor(a), st.passedOnFor(b)) })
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
func (st *stream) passedOnFor(req *seampb.Request) uint16 {
	if share := uint16(req.Tag >> seampb.ShareShift); share&limitedShare != 0 && st.grant.Role == certs.Node {
		return share
	}
	return 0
}

// admit returns a ticket for all of reqs, which are one caller's, or refuses them all. One stream may take half of
// the node's budget, unless it is a node's and so carries many callers. One that asks for little is served though that is used up.
func (st *stream) admit(reqs []*seampb.Request, writes bool) *ticket {
	who := st.caller
	if share := st.passedOnFor(reqs[0]); share != 0 {
		who = st.s.callers.enter("share "+strconv.Itoa(int(share)), st.s.cfg.Memory, false)
		defer st.s.callers.leave(who, time.Now())
	}
	n, cost := int64(len(reqs)), st.s.budget.price(reqs)
	out := &outlet{st: st, share: cost.all / n, writes: writes}
	st.mu.Lock()
	ending, greedy := st.ending != nil, st.inFlight >= st.s.budget.limit/2 && st.grant.Role != certs.Node
	st.inFlight += n * out.share
	modest := st.inFlight <= st.s.budget.limit/modestShare
	st.mu.Unlock()
	if ending {
		st.s.refuse(reqs, out, seampb.Error_UNAVAILABLE, "the node is stopping")
		return nil
	}
	if !greedy {
		if t := st.s.admit(who, cost, writes, modest, out); t != nil {
			return t
		}
	}
	st.s.refuseExcess(reqs, out)
	return nil
}

func (st *stream) awaitRoom(ctx context.Context) error {
	for {
		st.mu.Lock()
		full := st.backlog > pauseBacklog || st.backlog > 0 && st.account.Crowded()
		st.mu.Unlock()
		if !full {
			return nil
		}
		st.turn.End()
		signal(st.wake) // for any words
		select {
		case <-st.room:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// outlet queues the responses to one group of requests.
type outlet struct {
	st     *stream
	share  int64
	writes bool
}

func (o *outlet) Respond(resp *seampb.Response) {
	st, size := o.st, int64(resp.SizeVT())
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.inFlight -= o.share; st.ended {
		return
	}
	if size += responseOverhead; size <= largeResponse || resp.Error != nil {
		st.account.Charge(size)
	} else if !st.account.TakeBeside(st.backlog, size) {
		shed := &seampb.Error{Code: seampb.Error_OVERLOADED, Message: "the client is not reading its responses"}
		if o.writes {
			shed.Code = seampb.Error_UNKNOWN_OUTCOME
		}
		resp, size = &seampb.Response{Tag: resp.Tag, Error: shed}, responseOverhead
		st.account.Charge(size)
	}
	st.backlog += size
	if st.queue = append(st.queue, sizedResponse{resp, size}); len(st.queue) == 1 && !st.holding {
		signal(st.wake)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
