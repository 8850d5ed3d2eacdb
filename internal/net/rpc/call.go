package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
)

const (
	// A message follows a byte that says whether it is compressed, and its length.
	prefixSize = 5
	// smallMessage is a size that the number of streams bounds well enough.
	smallMessage = 1 << 10
)

var (
	statusOK         = status.New(codes.OK, "")
	errNotOneMessage = status.New(codes.Internal, "the request is not one whole message")
	errCompressed    = status.New(codes.Unimplemented, "compression is not supported")
	// The call may have had its effect, which ResourceExhausted would seem to deny.
	errNotReading = status.New(codes.Unavailable, "the client is not reading its responses")
)

// A Call is one stream of a connection. It is also the call's context, and a cheap
// one as long as nobody asks for Done.
type Call struct {
	c        *conn
	id       uint32
	method   *method
	timeout  time.Duration
	deadline time.Time   // zero if there is none
	closed   atomic.Bool // the stream; set under c.mu
	// counted is set while the call is among its shedder's open ones.
	counted atomic.Bool

	// The rest is guarded by c.mu.
	in     []byte // received, and not yet taken
	credit int    // what the client may still send
	owed   int    // credit that it is yet to get back
	ended  bool   // it has sent all
	sized  bool   // it has given a content-length,
	unread int64  // of which this much is to come
	// announced and weight are its parts of the ledger.
	announced, weight int
	reservation       memory.Reservation
	changes           bool          // it has called Reserve
	draft             *memory.Draft // what Compose has charged; only its handler uses it

	answering  bool // the response's headers are sent
	unfinished bool // a message lacks parts
	window     int64
	backlog    []byte // the part of a message that waits for a window
	queued     bool   // in c.blocked
	status     *status.Status

	ctx     context.Context // made when first needed
	cancel  context.CancelFunc
	changed *sync.Cond // for a streaming handler
}

// Deadline implements context.Context.
func (call *Call) Deadline() (time.Time, bool) { return call.deadline, !call.deadline.IsZero() }

// Done implements context.Context.
func (call *Call) Done() <-chan struct{} { return call.context().Done() }

// Value implements context.Context.
func (call *Call) Value(key any) any {
	if key == (callKey{}) {
		return call
	}
	return call.c.ctx.Value(key)
}

// Err implements context.Context.
func (call *Call) Err() error {
	if call.closed.Load() || !call.deadline.IsZero() && time.Until(call.deadline) <= 0 {
		ctx := call.context()
		<-ctx.Done() // the moment that its timer may lag
		return ctx.Err()
	}
	return nil
}

func (call *Call) context() context.Context {
	c := call.c
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.ctx == nil {
		// The connection's end reaches it by way of close.
		if parent := context.WithoutCancel(call); call.deadline.IsZero() {
			call.ctx, call.cancel = context.WithCancel(parent)
		} else {
			call.ctx, call.cancel = context.WithDeadline(parent, call.deadline)
		}
		if call.closed.Load() {
			call.cancel()
		}
	}
	return call.ctx
}

// startUnary hands a whole request to an Inline, or else to a goroutine.
func (call *Call) startUnary(body []byte, b *batch) {
	m, s := call.method, call.c.s
	size, refusal := m.messageSize(body)
	if refusal == nil && size != len(body) {
		refusal = errNotOneMessage
	}
	if refusal != nil {
		call.Reply(nil, refusal.Err())
		return
	}
	request, inline := body[prefixSize:], b.byService[m.service]
	if inline == nil && s.inline[m.service] != nil {
		if inline = s.inline[m.service](call.c.ctx); inline != nil {
			b.byService[m.service] = inline
		}
	}
	if inline != nil && inline.Start(call, m.name, request) {
		NoteRequest(call.c.ctx, len(request))
		b.started = true
		return
	}
	if len(body) <= frameSize { // it may lie in the reader's buffer
		request = bytes.Clone(request)
	}
	go call.runUnary(request)
}

func (call *Call) runUnary(request []byte) {
	decode := func(message any) error {
		defer func() { request = nil }() // the handler may take long
		return call.decode(request, message)
	}
	call.Reply(call.method.unary(call.method.impl, call.context(), decode, call.method.interceptor))
}

// Go leaves the rest of a call that was started inline to a goroutine, and replies with what that returns.
func (call *Call) Go(rest func(context.Context) (any, error)) {
	call.c.mu.Lock()
	call.holdWhileRunning(goroutineBytes)
	call.c.mu.Unlock()
	go func() { call.Reply(rest(call.context())) }()
}

// messageSize returns the size of the first message with its prefix, which is all
// that is known while the prefix is incomplete.
func (m *method) messageSize(in []byte) (int, *status.Status) {
	if len(in) < prefixSize {
		return prefixSize, nil
	}
	switch size := binary.BigEndian.Uint32(in[1:]); {
	case in[0] != 0:
		return 0, errCompressed
	case size > MaxMessage && m.service == "seam.api.v1.Seam": // there, gRPC's own code means that the call should be repeated
		return 0, status.Newf(codes.InvalidArgument, "the request has %d bytes; the limit is %d", size, MaxMessage)
	case size > MaxMessage:
		return 0, status.Newf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", size, MaxMessage)
	default:
		return prefixSize + int(size), nil
	}
}

type decodersKey struct{}

// WithDecoders returns the context of a connection that decodes no more large messages at once than turns has room for,
// together with all that share it. A pool counts a dropped connection's bytes as free, so it cannot bound those.
func WithDecoders(ctx context.Context, turns chan struct{}) context.Context {
	return context.WithValue(ctx, decodersKey{}, turns)
}

// decode counts the message, and its handler, until the call's next message or its end.
func (call *Call) decode(data []byte, message any) error {
	c := call.c
	NoteRequest(c.ctx, len(data))
	if turns, ok := c.ctx.Value(decodersKey{}).(chan struct{}); ok && len(data) > smallMessage {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-call.Done():
			return status.FromContextError(call.Err()).Err()
		}
	}
	weight, err := c.s.codec.Weigh(data, message)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	c.mu.Lock()
	call.holdWhileRunning(goroutineBytes + int(weight) - call.weight)
	c.mu.Unlock()
	if err = c.ctx.Err(); err == nil { // it may have been dropped for that
		err = c.s.codec.Decode(data, message)
	}
	if err != nil {
		return status.Errorf(codes.Internal, "cannot decode the request: %v", err)
	}
	return nil
}

// scratch holds buffers for messages on their way to the output.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// encode returns a message with its prefix, in a buffer from scratch.
func (s *Server) encode(message any) (*[]byte, error) {
	buf := scratch.Get().(*[]byte)
	data, err := s.codec.Append(append((*buf)[:0], 0, 0, 0, 0, 0), message)
	if err != nil || len(data) > math.MaxInt32 {
		return nil, status.Errorf(codes.Internal, "cannot encode a response of %d bytes: %v", len(data), err)
	}
	binary.BigEndian.PutUint32(data[1:], uint32(len(data)-prefixSize))
	*buf = data
	return buf, nil
}

// sendBuffer runs under mu, and takes over a buffer from encode.
func (call *Call) sendBuffer(buf *[]byte) {
	if !call.send(*buf) && cap(*buf) <= outData {
		scratch.Put(buf)
	}
}

// Reply ends a unary call with a response or an error. It may be called from any
// goroutine, and never waits for the client.
func (call *Call) Reply(response any, err error) {
	c := call.c
	if now := time.Now(); call.counted.Swap(false) {
		c.shedder.end(now, call.deadline.Sub(now), call.timeout, err == nil)
	}
	var buf *[]byte
	if err == nil && !call.closed.Load() {
		buf, err = c.s.encode(response)
	}
	st := statusOf(err)
	c.mu.Lock()
	defer c.unlock()
	if call.stopRunning(); call.draft != nil {
		done := call.draft.HandOver()
		defer done()
	}
	if err == nil && !call.closed.Load() {
		if why := call.dropped(len(*buf)); why != nil {
			st = why
			c.deafen(call.method)
		} else {
			call.reservation.Use()
			call.sendBuffer(buf)
			call.limitReservation()
		}
	}
	call.finish(st)
}

func statusOf(err error) *status.Status {
	if err == nil {
		return statusOK
	}
	if st, ok := status.FromError(err); ok {
		return st
	}
	return status.FromContextError(err)
}

// The methods from here on run under mu.

// buffer keeps a part of the request, or ends the call and returns false.
func (call *Call) buffer(data []byte, padding int) bool {
	call.setInput(append(call.in, data...))
	call.release(padding)
	size, refusal := call.method.messageSize(call.in)
	switch missing, unary := size-len(call.in), call.method.unary != nil; {
	case refusal != nil:
	case unary && missing < 0:
		refusal = errNotOneMessage
	case unary && !call.mayGrow(size):
		refusal = errTooManyBytes
	default:
		// The room for a message follows what has come of it, and never what was announced.
		if len(call.in) >= frameSize/2 && cap(call.in)-len(call.in) < min(missing, frameSize) {
			call.setInput(slices.Grow(call.in, min(missing, 3*len(call.in))))
		}
		call.signal()
		return true
	}
	call.finish(refusal)
	return false
}

// release gives the client credit for bytes that have been taken.
func (call *Call) release(n int) {
	if call.owed += n; call.owed >= window/4 && !call.ended {
		call.c.frames.WriteWindowUpdate(call.id, uint32(call.owed))
		call.credit, call.owed = call.credit+call.owed, 0
	}
}

func (call *Call) setInput(in []byte) {
	call.c.hold(cap(in) - cap(call.in))
	if call.in = in; in == nil {
		call.announce(0)
	}
}

func (call *Call) signal() {
	if call.changed != nil {
		call.changed.Broadcast()
	}
}

// close forgets the stream, and cancels its handler.
func (call *Call) close() {
	c := call.c
	if call.closed.Swap(true) {
		return
	}
	delete(c.calls, call.id)
	c.hold(-callBytes)
	call.setInput(nil)
	c.hold(-len(call.backlog))
	call.backlog = nil
	call.reservation.Close()
	if call.queued && len(c.blocked) > 2*maxStreams { // a client that resets what it will not read
		c.blocked = slices.DeleteFunc(c.blocked, func(call *Call) bool { return call.closed.Load() })
	}
	if call.signal(); call.cancel != nil {
		call.cancel()
	}
}
