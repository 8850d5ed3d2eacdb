package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/frame"
)

const (
	dialTimeout = 3 * time.Second
	// A batch is closed at this size, which a node reads in place. Only a single request makes a larger one.
	maxBatchBytes = 31 << 10
	// A larger buffer than this is not kept for the next write.
	keptBytes = 512 << 10
	// Just within what a node takes in a frame. The largest is the Commit of a transaction that is at all its limits.
	maxRequestBytes = 8<<20 - 1<<10
	// Requests that wait to be written to one node.
	maxQueueBytes = 32 << 20
	// The numbers of RequestBatch.requests and RequestBatch.questions.
	requestsField, questionsField = 1, 30
)

// A conn is one connection to a node, from dialing to failure, and the calls
// that wait for an answer on it.
//
// Callers encode their requests straight into the next batch. The writer sends
// whatever has gathered while it was busy, so batches grow with the load. A request
// waits for a timer only if its node has a queue (linger.go). A [Batch] does the writer's work itself.
type conn struct {
	n      *node
	ctx    context.Context
	cancel context.CancelCauseFunc
	opened chan struct{} // closed once link is set and has answered a ping
	link   *link
	work   chan struct{} // wakes the writer

	mu      sync.Mutex
	closed  *seampb.Error
	open    bool
	tag     uint64
	pending pendingCalls
	queue   outbox
	woken   bool   // the writer will take them
	sender  *Batch // the last that has promised to
	windows shares
	watch   watch

	questions questions
	crowding  crowding
	linger    linger
	stopwatch stopwatch
	hedges    hedges
}

// An outbox is encoded batches, end to end.
type outbox struct {
	bytes []byte
	ends  []int // of those that are closed
	open  int   // where the last begins
}

func newConn(n *node) *conn {
	cn := &conn{n: n, opened: make(chan struct{}), work: make(chan struct{}, 1)}
	cn.ctx, cn.cancel = context.WithCancelCause(n.c.lifetime)
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.watch.start(cn.check)
	return cn
}

var errQueueFull = &seampb.Error{Code: seampb.Error_OVERLOADED, Message: "too much is waiting to be sent"}

// enqueue takes over a call, or says why it cannot.
func (cn *conn) enqueue(k *call, sender *Batch) *seampb.Error {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.tag++
	kind := kindOf(&k.req)
	k.req.Tag = cn.tag*kinds + kind
	if shareOf := cn.n.c.config.Share; shareOf != nil {
		k.req.Tag |= uint64(shareOf(k.ctx)) << shareShift
	}
	windows := cn.windows.of(k.req.Tag)
	window := &windows[kind]
	size := k.req.SizeVT()
	switch {
	case size > maxRequestBytes:
		return &seampb.Error{
			Code:    seampb.Error_INVALID_ARGUMENT,
			Message: fmt.Sprintf("the request has %d bytes, and the limit is %d", size, maxRequestBytes),
		}
	case cn.closed != nil:
		return cn.closed
	case windows.room(kind) <= 0:
		window.held = append(window.held, k)
		cn.watch.expect()
		return errHeld
	case cn.unsent()+size > maxQueueBytes:
		return errQueueFull
	}
	cn.encode(requestsField, &k.req, size, sender)
	k.size, k.large = size, size > smallRequest
	cn.pending.put(k.req.Tag, k)
	cn.watch.due = min(cn.watch.due, k.deadline())
	window.owed++
	cn.crowding.note(k.sent, cn.pending.count, cn.watch.roundTrip)
	if k.isFollowerGet() {
		cn.track(k)
	}
	return nil
}

// unsent runs under mu, and returns how many bytes the kernel has yet to be given.
func (cn *conn) unsent() int {
	if !cn.open {
		return len(cn.queue.bytes)
	}
	return len(cn.queue.bytes) + cn.link.socket.Unsent()
}

// encode runs under mu, and adds a message to the next batch. The sender, or else the writer, will write it.
func (cn *conn) encode(field protowire.Number, m frame.Message, size int, sender *Batch) {
	q := &cn.queue
	if end := len(q.bytes); end > q.open && end-q.open+size > maxBatchBytes {
		q.ends, q.open = append(q.ends, end), end
	}
	switch {
	case cn.woken:
	case sender == nil || !cn.open || len(q.bytes) > keptBytes/2:
		cn.wakeWriter()
	case cn.sender != sender:
		cn.sender, sender.conns = sender, append(sender.conns, cn)
	}
	b := protowire.AppendTag(q.bytes, field, protowire.BytesType)
	b = protowire.AppendVarint(b, uint64(size))
	b = slices.Grow(b, size)[:len(b)+size]
	_, _ = m.MarshalToSizedBufferVT(b) // cannot fail: the size is right
	q.bytes = b
	cn.linger.parts++
	cn.watch.expect()
}

// wakeWriter runs under mu.
func (cn *conn) wakeWriter() {
	cn.woken = true
	select {
	case cn.work <- struct{}{}:
	default:
	}
}

// run opens the connection and reads from it until it fails.
func (cn *conn) run() {
	err := cn.handshake()
	if err == nil {
		go cn.write()
		err = cn.read()
	}
	cn.close(err)
}

// handshake dials and pings. No request is written before the node has
// answered, so a connection that never opens leaves no write in doubt.
func (cn *conn) handshake() error {
	c := cn.n.c
	var accepted atomic.Bool
	timeout := time.AfterFunc(dialTimeout+c.nodes.patience(), func() {
		if accepted.Load() && cn.n.greeter.Load() == 0 {
			cn.cancel(errNeverAnswered)
		} else {
			cn.cancel(errSilent)
		}
	})
	defer timeout.Stop()
	link, err := c.nodes.dial(cn.ctx, cn.n.addr, cn.dialer())
	if err != nil {
		return err
	}
	accepted.Store(true)
	pong, roundTrip, err := link.greet(c.clock.mono)
	if err == nil && roundTrip > pingAfter && cn.n.down.Load() { // it may have waited for the end of a stall
		pong, roundTrip, err = link.greet(c.clock.mono)
	}
	if err == nil {
		err = cn.n.checkSeconded(cn.ctx, &pong.ResponseBatch)
	} else if c.config.TLS == nil && (errors.Is(err, errHungUp) || errors.Is(err, syscall.ECONNRESET)) {
		err = errNoGreeting
	} else if errors.Is(err, frame.ErrDamaged) || errors.Is(err, frame.ErrOversized) {
		err = errOtherProtocol
	}
	if err == nil {
		err = c.identity.recognize(pong.Cluster)
	}
	if err == nil {
		err = cn.n.checkAdmitted(cn.ctx, pong.Process)
	}
	if err != nil {
		return err
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.link, cn.open = link, true
	cn.n.greeter.Store(pong.Process.GetStore())
	cn.watch.roundTrip, cn.watch.earned = roundTrip, cn.n.markUp(roundTrip)
	cn.questions.usual.Store(int64(max(roundTrip, 1)))
	cn.heard(pong)
	close(cn.opened)
	return nil
}

func (cn *conn) write() {
	for {
		select {
		case <-cn.work:
		case <-cn.ctx.Done():
			return
		}
		// Callers that are ready to run add to the batch first.
		runtime.Gosched()
		cn.link.sending.Lock()
		cn.flush()
	}
}

// flushNow writes what has gathered, unless that would mean waiting for the link.
func (cn *conn) flushNow() {
	if cn.link.sending.TryLock() {
		cn.flush()
		return
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	cn.wakeWriter()
}

// flush writes what has gathered, and releases link.sending, which keeps the batches in order.
func (cn *conn) flush() {
	l := cn.link
	defer l.sending.Unlock()
	cn.mu.Lock()
	if cn.holds() {
		cn.mu.Unlock()
		return
	}
	q, ping := cn.queue, cn.watch.takePing()
	cn.queue, cn.woken, cn.sender = l.spare, false, nil
	cn.mu.Unlock()
	if ping {
		l.add(nil)
	}
	start := 0
	for _, end := range q.ends {
		l.send(q.bytes[start:end])
		start = end
	}
	if start < len(q.bytes) {
		l.add(q.bytes[start:])
	}
	l.write()
	if l.spare = (outbox{bytes: q.bytes[:0], ends: q.ends[:0]}); cap(q.bytes) > keptBytes {
		l.spare = outbox{}
	}
}

func (cn *conn) read() error {
	var askers []*inquiry
	for in := new(arrival); ; {
		err := cn.link.receive(in)
		if err != nil {
			return err
		}
		now := cn.n.c.clock.mono()
		cn.mu.Lock()
		for i := range in.answers {
			a := &in.answers[i]
			a.meet(cn.pending.take(a.tag))
			cn.windows.of(a.tag).answered(a.tag, a.failure(), cn.watch.roundTrip, a.transactionTook(now))
			cn.timeAnswer(a.tag)
		}
		cn.heard(in)
		released := cn.windows.release()
		askers, err = cn.questions.answered(askers[:0], in.Words, cn.n.c)
		cn.mu.Unlock()
		cn.watch.delivering.Store(true)
		for i, q := range askers {
			q.heard(in.Words[i])
		}
		attemptAll(released)
		in.deliver(cn.n.c)
		cn.watch.delivering.Store(false)
		if err != nil {
			return err
		}
		clear(askers)
	}
}

// close ends the connection and fails its calls.
func (cn *conn) close(reason error) {
	cn.cancel(reason)
	reason = context.Cause(cn.ctx)
	cn.mu.Lock()
	if cn.closed != nil {
		cn.mu.Unlock()
		return
	}
	cn.closed = cn.failure(reason)
	cn.watch.timer.Stop()
	if !errors.Is(reason, errIdle) {
		cn.n.down.Store(true)
	}
	cn.n.conn.CompareAndSwap(cn, nil)
	failure := cn.failure(reason)
	if cn.open {
		failure.Code = seampb.Error_UNKNOWN_OUTCOME
	}
	calls, unanswered := cn.takeAll(), cn.questions.takeAll()
	cn.mu.Unlock()
	failAll(calls, failure)
	for _, asked := range unanswered {
		asked.by.heard(nil)
	}
}

func (cn *conn) failure(reason error) *seampb.Error {
	return &seampb.Error{Message: fmt.Sprintf("%s: %v", cn.n.addr, reason)}
}

// takeAll runs under mu. It empties the connection and returns its calls.
func (cn *conn) takeAll() (calls []*call) {
	for _, k := range cn.pending.all {
		calls = append(calls, k)
	}
	cn.pending = pendingCalls{}
	cn.queue = outbox{}
	cn.windows.reset()
	return calls
}

func failAll(calls []*call, failure *seampb.Error) {
	for _, k := range calls {
		k.failed(failure)
	}
}

func (cn *conn) routes(ctx context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	cn.probe() // so that a node that has fallen silent is not asked first for ever
	answer := make(chan *seampb.RoutesResponse, 1)
	for opened := cn.opened; ; {
		select {
		case <-opened:
			opened = nil
			go cn.link.askRoutes(cn.ctx, req, answer)
		case resp := <-answer:
			return resp, nil
		case <-cn.ctx.Done():
			return nil, context.Cause(cn.ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
