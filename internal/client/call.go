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
	"github.com/seamkv/seam/internal/base/spare"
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
	wake chan struct{} // tells a blocked caller that its outcome is set
	callState
	writeRoom
	outcome
	spare.Bundle[call]
}

// A call whose request has more than smallRequest bytes is wiped as it ends, so that it does not keep them.
// Others may be left for their next taker to wipe, who must fetch them anyway.
const smallRequest = 1 << 10

// An outcome is what a blocked caller is given.
type outcome struct {
	resp   *seampb.Response
	result Result
	err    error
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
	// These, through astray, are all that a plain answer to an Op uses. It comes on another processor, which must fetch them.

	c    *Client
	done func(Result, error) // nil if a caller is blocked
	// key and branches are an Op's.
	key      []byte
	branches int
	sent     time.Duration
	// retryTime is nil unless the call is one of several that share a timeout.
	retryTime *atomic.Int64
	// isOp is set if the caller takes a result in place of a response.
	isOp, mustExist, finished bool
	large                     bool // its request is too large to stay referred to once it has ended
	scout                     bool // others wait in route's stall for this attempt's result
	astray                    bool // only a leader can serve the attempt, and the route names another or none

	ctx   context.Context
	began time.Duration
	// asked is earlier than began for a call that is a later part of what its caller asked for.
	asked time.Duration
	// excused is the time that does not count towards Config.Timeout.
	excused atomic.Int64

	// step takes the place of done for a transaction, or for a step of one.
	step func(*seampb.Response, error)
	// heard has the incarnations that the step names, if it names any.
	heard map[uint64]uint64

	// req points into the fields after it, which saves allocating them.
	req         seampb.Request
	read        seampb.Read
	incarnation uint64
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

	inFlight bool
	remote   bool // the last attempt went by a connection
	routed   bool // its batch has just found route
	detour   bool // the attempt went past a shunned leader, to ask if it still leads
	retry    retry.State

	route    *seampb.Route // by which the last attempt was sent
	store    uint64        // to which it went, if by the route
	size     int           // of the request, if it went by a connection
	spin     uint32        // random: the replica to begin with
	turn     int           // failures since route was news
	failures int
	refusals int // failures for overload
	overdue  int // attempts that a node left unanswered for too long
	last     *seampb.Error
	inquiry  *inquiry // once a witness has been asked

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

func (c *Client) newCall(ctx context.Context) *call {
	k := c.spareCalls.One().begin(c, ctx)
	k.stamp(c.clock.mono())
	return k
}

// begin takes a spare call. It is followed by stamp.
func (k *call) begin(c *Client, ctx context.Context) *call {
	if k.wake == nil {
		k.wake = make(chan struct{}, 1)
	} else if k.c != nil {
		k.wipe()
	}
	k.c, k.ctx, k.spin, k.req.Admin = c, ctx, rand.Uint32(), isAdmin(ctx)
	k.inheritRetries()
	return k
}

func (k *call) stamp(now time.Duration) { k.asked, k.began = now, k.began+now }

func (k *call) recycle() {
	c := k.c
	if k.done == nil {
		k.outcome = outcome{}
	}
	k.wipe()
	c.spareCalls.Put(k)
}

func (k *call) wipe() {
	if k.req.Read == nil {
		k.writeRoom = writeRoom{}
	}
	k.callState = callState{}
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
	return k.admitAs(k.c.pending.Add(1))
}

// admitAs is admit for a call that has been counted, and made so many pending.
func (k *call) admitAs(pending int64) bool {
	if pending > int64(k.c.config.MaxPending) && k.req.Write.GetStep() == nil && !k.req.AboutSession() { // transactions that queue must leave room for their steps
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
	if !k.end(resp != nil) {
		return
	}
	if resp.GetChanged() && k.insists {
		resp, err = nil, ErrProvisional
	}
	k.c.clock.reach(max(resp.GetTimestamp(), resp.GetRequest().GetTimestamp()))
	k.c.pending.Add(-1)
	k.noteTimeout(err)
	if step := k.step; step != nil {
		k.countAt(nil)
		k.c.routes.Learn(resp.GetReplica().GetRoute())
		if width := widthIn(resp); width != 0 {
			k.c.candidates.spreading.heed(k.c.clock.mono(), width)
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
	done := k.done
	if done == nil {
		k.outcome = outcome{resp, result, err}
		k.wake <- struct{}{}
		return
	}
	k.recycle()
	done(result, err)
}

// end reports false if the caller has abandoned the call.
func (k *call) end(answered bool) bool {
	k.mu.Lock()
	abandoned := k.finished
	k.finished = true
	k.mu.Unlock()
	if answered {
		k.learnFromSuccess()
	}
	if !abandoned {
		k.bequeathRetries(answered)
	}
	return !abandoned
}

// deadline returns when the call runs out of time.
func (k *call) deadline() time.Duration {
	if deadline, ok := k.ctx.Deadline(); ok {
		return deadline.Sub(k.c.clock.epoch)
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
		last = k.c.finder.search.failure.Load()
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
	} else if local := k.attemptRemote(nil, k.c.clock.mono()); local != nil {
		k.c.config.Local.Submit([]*seampb.Request{local}, k)
	}
}

// attemptRemote is attempt, except that it returns a request for the local node.
// A sender, if there is one, is left to write any other.
func (k *call) attemptRemote(sender *Batch, now time.Duration) *seampb.Request {
	k.mu.Lock()
	local, failure, err := k.send(sender, now)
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
func (k *call) send(sender *Batch, now time.Duration) (local *seampb.Request, failure *seampb.Error, err error) {
	if k.finished {
		return nil, nil, nil
	}
	k.sent = now
	if reason := k.expired(k.sent); reason != nil {
		return nil, nil, k.giveUp(reason)
	}
	n, failure := k.pick()
	if n == nil {
		return nil, failure, nil
	}
	if w := k.req.Write; w != nil {
		k.retry.Prepare(w, k.c.clock.birthAt(now), now-k.asked)
		k.incarnation = k.heard[k.store]
	}
	if k.req.Txn != nil {
		k.prepareTxn()
	}
	k.inFlight, k.read.Witnessed, k.astray = true, false, k.route != nil && k.store != k.route.Leader && k.onlyLeaderCan()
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
