package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/probe"
	"github.com/seamkv/seam/internal/client/retry"
)

// A call is one request, through all its attempts.
//
// At any moment it has one owner, which must move it on: a running goroutine, a
// connection, the local node, a stall or a timer. Only a blocked caller whose
// context ends acts from outside: it marks the call finished and leaves it to
// the owner to drop. mu orders that against the owner's use of the caller's
// slices and of retry.
type call struct {
	mu   sync.Mutex
	wake chan struct{} // tells a blocked caller that resp and err are set
	callState
	writeRoom
}

// writeRoom is what only a write's request points into. A read leaves it alone, and so out of the cache.
type writeRoom struct {
	write      seampb.Write
	mutation   seampb.Mutation
	floor      int64
	condition  seampb.Condition
	conditions [1]*seampb.Condition
	requestID  [40]byte
}

type callState struct {
	c     *Client
	ctx   context.Context
	began time.Duration
	// asked is earlier than began for a call that is a later part of what its caller asked for.
	asked time.Duration
	// retryTime is nil unless the call is one of several that share a timeout.
	retryTime *atomic.Int64
	// excused is the time that does not count towards Config.Timeout.
	excused atomic.Int64

	done func(Result, error) // nil if a caller is blocked
	// step takes the place of done for a transaction, or for a step of one.
	step func(*seampb.Response, error)
	// heard has the incarnations that the step names, if it names any.
	heard map[uint64]uint64
	resp  *seampb.Response
	err   error
	// isOp is set if the caller takes result in place of resp.
	isOp   bool
	result Result

	// req points into the fields after it, which saves allocating them.
	req         seampb.Request
	read        seampb.Read
	incarnation uint64
	branches    int
	mustExist   bool
	target      target
	// covering is set for a read that must be no earlier than the stores' high-water marks.
	// uncovered is set once a round has failed to bring enough of them.
	covering, uncovered bool
	// insists is set for a read at a provisional timestamp, which fails if its keys have been written since.
	insists bool
	// future is a replica's word that the read's timestamp is in the future, while the marks are asked about that.
	future *seampb.Error
	// batch is the one that started it, if any.
	batch *Batch

	finished bool
	inFlight bool
	remote   bool // the last attempt went by a connection
	retry    retry.State

	route    *seampb.Route // by which the last attempt was sent
	store    uint64        // to which it went, if by the route
	sent     time.Duration
	size     int    // of the request, if it went by a connection
	spin     uint32 // random: the replica to begin with
	turn     int    // failures since route was news
	failures int
	refusals int // failures for overload
	overdue  int // attempts that a node left unanswered for too long
	last     *seampb.Error
	inquiry  *inquiry // once a witness has been asked
	detour   bool     // the attempt went past a shunned leader, to ask if it still leads
	scout    bool     // others wait in route's stall for this attempt's result

	// coordinator is where a transaction was last sent. forwarded is set if it is another client's, and redated once it has been called too old.
	coordinator        *node
	forwarded, redated bool
	// contended is set once it has been sent back for such a key.
	contended bool
	counted   *node
	// sentBack counts the times that a coordinator has had it wait for a range.
	sentBack int

	// room is nil unless its answer needs one, which it last took at entered.
	room    Room
	entered time.Duration

	fallback fallback // if the attempt may be hedged
	original place    // if the call is a hedge
}

func (c *Client) takeCall() *call {
	k, ok := c.spareCalls.Get().(*call)
	if !ok {
		return &call{wake: make(chan struct{}, 1)}
	}
	prefetch.Value(&k.mu) // it last ended on another processor
	prefetch.Value(&k.callState)
	return k
}

func (c *Client) newCall(ctx context.Context) *call { return c.takeCall().begin(c, ctx) }

func (k *call) begin(c *Client, ctx context.Context) *call {
	k.c, k.ctx, k.began, k.spin = c, ctx, c.mono(), rand.Uint32()
	k.asked, k.req.Admin = k.began, isAdmin(ctx)
	k.inheritRetries()
	return k
}

func (k *call) recycle() {
	if k.req.Read == nil {
		k.writeRoom = writeRoom{}
	}
	c := k.c
	k.callState = callState{}
	c.spareCalls.Put(k)
}

func (k *call) setRead(key []byte, shape seampb.Read_Shape, o readOptions) {
	r := &k.read
	r.Key, r.Shape, r.Mode, r.Timestamp, r.Confirmed = key, shape, o.mode, o.timestamp, o.confirmed
	k.req.Read, k.target = r, o.target
	r.Fresh, k.covering = o.covering, o.covering
	if o.coveredAt {
		k.insistOnCover()
	}
}

func (k *call) setWrite(key []byte, chain *seampb.Mutation, o WriteOption) {
	w := &k.write
	w.Key, w.Mutation, w.WantPrevious, w.Nonce = key, chain, o.given.has(optValue), max(rand.Uint64(), 1)
	if k.mustExist = o.given.has(optMustExist); o.requestID != "" {
		w.RequestId, w.Date = append(k.requestID[:0], o.requestID...), o.date
	}
	for m := chain; m != nil; m = m.Otherwise {
		k.branches++
	}
	k.req.Write, k.target = w, target{leader: true}
}

var errTooManyPending = fmt.Errorf("%w: too many requests are pending in this client", ErrOverloaded)

// admit counts the call as pending. It returns false if the call has ended, or has another owner.
func (k *call) admit() bool {
	if k.c.pending.Add(1) > int64(k.c.config.MaxPending) && k.req.Write.GetStep() == nil { // transactions that queue must leave room for their steps
		k.finish(nil, errTooManyPending)
		return false
	}
	if k.covering {
		k.c.marks.join(k)
		return false
	}
	return true
}

func (k *call) start() {
	if actor := k.c.config.Actor; actor != nil && !k.forwarded && k.req.DeletesSpan() {
		k.req.Actor = actor(k.ctx)
	}
	if k.findRoom(); k.admit() {
		k.attempt()
	}
}

// wait runs the call for a blocked caller.
func (k *call) wait() (*seampb.Response, error) {
	k.start()
	return k.await()
}

// await blocks until a call that was started has ended.
func (k *call) await() (*seampb.Response, error) {
	if err := k.block(); err != nil {
		return nil, err
	}
	resp, err := k.resp, k.err
	k.recycle()
	return resp, err
}

// block returns nil once the call has finished, or else why it was abandoned.
func (k *call) block() error {
	select {
	case <-k.wake:
	case <-k.ctx.Done():
		if err := k.abandon(); err != nil {
			return err
		}
		<-k.wake
	}
	return nil
}

// abandon ends the call from outside, or returns nil if it has just finished.
func (k *call) abandon() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.finished {
		return nil
	}
	k.finished = true
	k.c.pending.Add(-1)
	if k.inFlight {
		k.retry.Unanswered(&k.req)
	}
	return k.giveUp(k.ctx.Err())
}

func (k *call) finish(resp *seampb.Response, err error) {
	if k.original.cn != nil {
		k.finishHedge(resp)
		return
	}
	k.mu.Lock()
	abandoned := k.finished
	k.finished = true
	k.mu.Unlock()
	if resp != nil {
		k.learnFromSuccess()
	}
	if abandoned {
		return
	}
	k.bequeathRetries(resp != nil)
	if resp.GetChanged() && k.insists {
		resp, err = nil, ErrProvisional
	}
	k.c.clock.reach(resp.GetTimestamp())
	k.c.pending.Add(-1)
	if step := k.step; step != nil {
		k.countAt(nil)
		if k.c.routes.Learn(resp.GetReplica().GetRoute()); resp.GetSpread() {
			k.c.candidates.spreading.heed(k.c.mono())
		}
		if incarnation := resp.GetIncarnation(); incarnation != 0 {
			k.c.nodes.hear(map[uint64]uint64{k.store: incarnation}) // even if another store has taken its address, as a route may never say
		}
		k.recycle()
		step(resp, err)
		return
	}
	var result Result
	if k.isOp {
		if result, err = k.resultOf(resp, err); resp != nil && k.remote {
			recycleResponse(resp)
		}
		resp = nil
	}
	if result.Tag = k.req.Tag; probe.Sampled(k.req.Tag) {
		d := probe.Now() - int64(k.c.mono())
		probe.Add(probe.Began, k.req.Tag, int64(k.began)+d, 0, 0)
		probe.Add(probe.Sent, k.req.Tag, int64(k.sent)+d, 0, 0)
	}
	done := k.done
	if done == nil {
		k.resp, k.result, k.err = resp, result, err
		k.wake <- struct{}{}
		return
	}
	k.recycle()
	done(result, err)
}

// deadline returns when the call runs out of time.
func (k *call) deadline() time.Duration {
	if deadline, ok := k.ctx.Deadline(); ok {
		return deadline.Sub(k.c.epoch)
	}
	return k.began + k.c.config.Timeout + time.Duration(k.excused.Load())
}

// expired returns why the call must not go on, or nil.
func (k *call) expired(now time.Duration) error {
	return k.c.expired(k.ctx, now-k.began-time.Duration(k.excused.Load()))
}

func (c *Client) expired(ctx context.Context, taken time.Duration) error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	if taken > c.config.Timeout {
		if _, ok := ctx.Deadline(); !ok {
			return context.DeadlineExceeded
		}
	}
	return ctx.Err()
}

// giveUp returns the error of a call that ends without an answer.
func (k *call) giveUp(reason error) error {
	last := k.last
	if last.GetMessage() == "" && k.route == nil {
		last = k.c.search.failure.Load()
	}
	if last.GetCode() == seampb.Error_REDIRECT {
		if leader, ok := k.c.nodes.stores()[k.route.GetLeader()]; ok && leader.node.down.Load() {
			last = &seampb.Error{Message: "the range's leader advertises " + leader.node.addr + ", which cannot be reached from here"}
		}
	}
	switch {
	case k.retry.InDoubt() && last.GetMessage() != "":
		return fmt.Errorf("%w: %s (%w)", ErrUnknownOutcome, last.Message, reason)
	case k.retry.InDoubt():
		return fmt.Errorf("%w (%w)", ErrUnknownOutcome, reason)
	case errors.Is(reason, ErrClosed):
		return reason
	}
	return fmt.Errorf("%w (%w)", errorOf(last), reason)
}

// attempt sends the request once more, or parks the call if no replica can be
// reached.
func (k *call) attempt() {
	if k.room != nil && k.mustStandAside() {
		go k.standAside()
	} else if local := k.attemptRemote(nil); local != nil {
		k.c.config.Local.Submit([]*seampb.Request{local}, k)
	}
}

// attemptRemote is attempt, except that it returns a request for the local node.
// A sender, if there is one, is left to write any other.
func (k *call) attemptRemote(sender *Batch) *seampb.Request {
	k.mu.Lock()
	local, failure, err := k.send(sender)
	k.mu.Unlock()
	switch {
	case err != nil:
		k.finish(nil, err)
	case failure != nil:
		k.failed(failure)
	}
	return local
}

// send runs under mu. It returns a request for the local node, the failure of
// this attempt, the error that ends the call, or nothing if the call has a new
// owner or is abandoned.
func (k *call) send(sender *Batch) (local *seampb.Request, failure *seampb.Error, err error) {
	if k.finished {
		return nil, nil, nil
	}
	k.sent = k.c.mono()
	if reason := k.expired(k.sent); reason != nil {
		return nil, nil, k.giveUp(reason)
	}
	n, failure := k.pick()
	if n == nil {
		return nil, failure, nil
	}
	if w := k.req.Write; w != nil {
		k.retry.Prepare(w, k.c.birth(), k.c.mono()-k.asked)
		k.incarnation = k.heard[k.store]
	}
	if k.req.Txn != nil {
		k.prepareTxn()
	}
	k.inFlight, k.read.Witnessed = true, false
	if k.remote = !n.local; n.local {
		return k.localCopy(), nil, nil
	}
	if failure = k.sendTo(n, sender); failure == errHeld {
		k.inFlight, k.last, failure = false, errHeld, nil
	}
	return nil, failure, nil
}

// Context implements [Responder].
func (k *call) Context() context.Context { return k.ctx }

// Respond takes the local node's answer. It runs inside the store, so a retry
// must leave this goroutine. A batch's call ends on it, or answers that nothing counts could pile up.
func (k *call) Respond(resp *seampb.Response) {
	if resp.Error != nil || k.done != nil && k.batch == nil {
		go k.answered(resp)
		return
	}
	k.answered(resp)
}

func (k *call) answered(resp *seampb.Response) {
	switch {
	case resp.Error != nil:
		k.failed(resp.Error)
	case resp.Claim != nil:
		k.claimed(resp)
	default:
		k.finish(resp, nil)
	}
}
