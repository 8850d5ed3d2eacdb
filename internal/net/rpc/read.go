package rpc

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	frameHeaderSize = 9
	// maxHeaderBytes bounds a block of headers on the wire, its frames included.
	maxHeaderBytes = 64 << 10
	// relieveAfter is how long a Flush may keep the connection from being read.
	relieveAfter = 100 * time.Millisecond
)

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
	errCompression = http2.ConnectionError(http2.ErrCodeCompression)

	errBadTimeout   = status.New(codes.Internal, "malformed grpc-timeout")
	errTooManyCalls = status.New(codes.ResourceExhausted, "the connection has too many unfinished calls")
	errTooManyBytes = status.New(codes.ResourceExhausted, "the connection has too many bytes of requests on their way")
)

// reader is the receiving half of a connection. One goroutine has it at a time.
type reader struct {
	*conn
	intake  intake
	in      *bufio.Reader // of intake
	parser  *http2.Framer
	decoder decoder
	request request // the block of headers that is being read
	earlier []byte  // its fragments before the last
	// continued is set while the block's last fragment is yet to come.
	continued bool
	// refusing is set once a call has been refused for overload.
	refusing bool
}

func (c *conn) read(opening string) {
	r := &reader{conn: c, intake: c.newIntake(), decoder: decoder{limit: tableSize}}
	r.in = bufio.NewReaderSize(&r.intake, 2*frameSize)
	r.parser = http2.NewFramer(nil, r.in)
	r.parser.SetMaxReadFrameSize(frameSize)
	r.parser.SetReuseFrames()
	if err := r.open(opening); err != nil {
		r.end(err)
		return
	}
	r.run()
}

func (r *reader) open(opening string) error {
	timeout := time.AfterFunc(openingTime, r.cancel)
	defer timeout.Stop()
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(r.in, preface[copy(preface[:], opening):]); err != nil {
		return err
	}
	if string(preface[:]) != http2.ClientPreface {
		return errProtocol
	}
	f, err := r.parser.ReadFrame()
	if err != nil {
		return err
	}
	if settings, ok := f.(*http2.SettingsFrame); !ok || settings.IsAck() {
		return errProtocol
	}
	return r.takeFrame(f, nil)
}

// A batch is the calls that were started inline since the socket was last read.
type batch struct {
	byService map[string]Inline
	started   bool
	// While calls are being refused, the rest are started by another goroutine. Else
	// the reader would fall behind, and find all of them too old.
	deferred []wholeCall
}

type wholeCall struct {
	*Call
	body []byte
}

func newBatch() *batch { return &batch{byService: map[string]Inline{}} }

func (b *batch) startDeferred() {
	if len(b.deferred) == 0 {
		return
	}
	go func(calls []wholeCall) {
		own := newBatch()
		for _, call := range calls {
			call.startUnary(call.body, own)
		}
		own.flush()
	}(b.deferred)
	b.deferred = nil
}

func (b *batch) flush() {
	b.started = false
	for _, inline := range b.byService {
		inline.Flush()
	}
}

// run reads until the connection ends, or until another goroutine has taken over
// because a Flush is stuck, as it would be on a disk that hangs.
func (r *reader) run() {
	b := newBatch()
	defer b.flush()
	defer b.startDeferred()
	// The timer is this goroutine's own, so one that was relieved never reads again.
	relief := time.AfterFunc(math.MaxInt64, r.run)
	relief.Stop()
	for {
		if _, whole := r.peek(); !whole {
			if b.startDeferred(); b.started {
				relief.Reset(relieveAfter)
				b.flush()
				if !relief.Stop() {
					return
				}
			}
			r.heard.Store(true)
			r.intake.turn.End()
			r.handOver(r.intake.size)
		}
		if err := r.takeNext(b); err != nil && !r.survives(err) {
			r.end(err)
			return
		}
	}
}

// peek returns the next frame's header, if the whole frame can be read without waiting.
func (r *reader) peek() (_ http2.FrameHeader, whole bool) {
	if r.in.Buffered() < frameHeaderSize {
		return http2.FrameHeader{}, false
	}
	b, _ := r.in.Peek(frameHeaderSize)
	h := http2.FrameHeader{
		Length: binary.BigEndian.Uint32(b) >> 8, Type: http2.FrameType(b[3]), Flags: http2.Flags(b[4]),
		StreamID: binary.BigEndian.Uint32(b[5:]) & math.MaxInt32,
	}
	return h, h.Length <= frameSize && r.in.Buffered() >= frameHeaderSize+int(h.Length)
}

// payload takes a whole frame past the parser. It lasts until the socket is read again.
func (r *reader) payload(h http2.FrameHeader) []byte {
	b, _ := r.in.Peek(frameHeaderSize + int(h.Length))
	r.in.Discard(len(b))
	return b[frameHeaderSize:]
}

// takeNext takes a frame. The headers of a usual call, which are all that a refusal
// needs, are not worth the parser's copy and allocation.
func (r *reader) takeNext(b *batch) error {
	if h, whole := r.peek(); whole && h.Type == http2.FrameHeaders && h.Flags == http2.FlagHeadersEndHeaders && !r.continued {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.request = request{}
		return r.takeHeaders(h, r.payload(h), true)
	}
	f, err := r.parser.ReadFrame()
	if err != nil {
		return err
	}
	return r.takeFrame(f, b)
}

// survives resets the stream that an error is confined to, if it is.
func (r *reader) survives(err error) bool {
	e, ok := errors.AsType[http2.StreamError](err)
	r.mu.Lock()
	defer r.unlock()
	// If the stream was never opened, this is a block of headers that HPACK has missed.
	if !ok || e.StreamID > r.lastID {
		return false
	}
	if call := r.calls[e.StreamID]; call != nil {
		call.reset(e.Code)
	}
	return true
}

func (r *reader) end(err error) {
	r.intake.turn.End()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		r.fail(http2.ErrCode(code))
	} else if e, ok := errors.AsType[http2.StreamError](err); ok {
		r.fail(e.Code)
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		r.fail(http2.ErrCodeFrameSize)
	} else {
		r.cancel()
	}
}

func (r *reader) takeFrame(f http2.Frame, b *batch) (err error) {
	var whole *Call // a unary call whose request is now complete
	var body []byte
	r.mu.Lock()
	switch f := f.(type) {
	case *http2.HeadersFrame:
		r.request = request{ended: f.StreamEnded()}
		err = r.takeHeaders(f.FrameHeader, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame: // the parser sees to it that these follow their HEADERS
		err = r.takeHeaders(f.FrameHeader, f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		whole, body, err = r.takeData(f)
	case *http2.WindowUpdateFrame:
		err = r.takeWindowUpdate(f)
	case *http2.RSTStreamFrame:
		// gRPC's C core may reset a stream that it never opened, if the deadline passes before the headers are sent.
		if call := r.calls[f.StreamID]; call != nil {
			call.close()
		}
	case *http2.SettingsFrame:
		err = r.takeSettings(f)
	case *http2.PingFrame:
		r.takePing(f)
	case *http2.PushPromiseFrame:
		err = errProtocol
	}
	r.mu.Unlock() // the writer is woken once for all that was read, by handOver
	switch {
	case whole == nil:
	case len(body) <= frameSize && r.shedder.shedding.Load():
		b.deferred = append(b.deferred, wholeCall{whole, bytes.Clone(body)})
	default:
		whole.startUnary(body, b)
	}
	return err
}

// The methods from here on run under mu.

// callOf returns nil for a stream that has closed, as the client may not know yet.
func (r *reader) callOf(id uint32) (*Call, error) {
	if id > r.lastID || id%2 == 0 {
		return nil, errProtocol
	}
	return r.calls[id], nil
}

func (r *reader) takeHeaders(f http2.FrameHeader, fragment []byte, last bool) error {
	if r.request.size += frameHeaderSize + int(f.Length); r.request.size > maxHeaderBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if r.continued = !last; !last || r.earlier != nil {
		if r.earlier = append(r.earlier, fragment...); !last {
			return nil
		}
		fragment, r.earlier = r.earlier, nil
	}
	if !r.decoder.decode(fragment, &r.request) {
		return errCompression
	}
	switch id := f.StreamID; {
	case id%2 == 0:
		return errProtocol
	case id <= r.lastID && r.calls[id] == nil && r.request.seen&pseudoHeaders != 0: // a new call with an old number
		return errProtocol
	case id <= r.lastID: // gRPC's requests have no trailers
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	default:
		if r.lastID = id; id <= r.lastTaken && !r.closed {
			r.openCall(id)
		}
	}
	return nil
}

func (r *reader) openCall(id uint32) {
	if len(r.calls) >= maxStreams {
		r.frames.WriteRSTStream(id, http2.ErrCodeRefusedStream)
		return
	}
	req := &r.request
	if !req.wellFormed() {
		r.frames.WriteRSTStream(id, http2.ErrCodeProtocol)
		return
	}
	m := r.s.methods[req.path]
	if req.grpc && m != nil && m.unary != nil && (r.deaf || len(r.calls) >= fewCalls && r.crowds() || req.timeout > 0 && r.overloaded(req.timeout)) {
		r.refuse(id)
		return
	}
	call := &Call{c: r.conn, id: id, method: m, window: r.initialWindow, credit: window, ended: req.ended}
	r.calls[id] = call
	r.hold(callBytes)
	call.sized, call.unread = req.seen&lengthHeader != 0, req.length
	if req.timeout > 0 {
		call.timeout, call.deadline = req.timeout, r.intake.arrived.Add(req.timeout)
	}
	switch {
	case !req.grpc:
		call.refuseHTTP("415", "only gRPC is served on this port")
	case !req.post:
		call.refuseHTTP("405", "a gRPC call is a POST")
	case req.badTimeout:
		call.finish(errBadTimeout)
	case call.method == nil:
		call.finish(status.Newf(codes.Unimplemented, "unknown method %s", req.path))
	case r.running >= 2*maxStreams, call.method.stream != nil && r.streaming >= maxStreaming:
		call.finish(errTooManyCalls)
	case call.method.stream != nil:
		r.running++
		r.streaming++
		call.holdWhileRunning(goroutineBytes)
		go call.runStream()
	case req.ended:
		call.finish(errNotOneMessage)
	}
}

// takeData returns a unary call and its body, if the frame completes it. The body
// lasts until the next frame is read.
func (r *reader) takeData(f *http2.DataFrame) (whole *Call, body []byte, err error) {
	r.returnCredit(int(f.Length))
	call, err := r.callOf(f.StreamID)
	if call == nil {
		return nil, nil, err
	}
	if call.credit -= int(f.Length); call.ended {
		return nil, nil, http2.StreamError{StreamID: call.id, Code: http2.ErrCodeStreamClosed}
	} else if call.credit < 0 {
		return nil, nil, http2.StreamError{StreamID: call.id, Code: http2.ErrCodeFlowControl}
	}
	body, call.ended = f.Data(), f.StreamEnded()
	if call.unread -= int64(len(body)); call.sized && (call.unread < 0 || call.ended && call.unread > 0) {
		return nil, nil, http2.StreamError{StreamID: call.id, Code: http2.ErrCodeProtocol}
	}
	if call.status != nil {
		return nil, nil, nil
	}
	unary := call.method.unary != nil
	if !unary || !call.ended || len(call.in) > 0 {
		if !call.buffer(body, int(f.Length)-len(body)) || !unary || !call.ended {
			return nil, nil, nil
		}
		body = call.in
		call.setInput(nil)
	}
	if call.timeout > 0 {
		r.shedder.begin()
		call.counted.Store(true)
	}
	r.running++
	call.holdWhileRunning(inlineBytes + len(body) + (inlineWeight-1)*min(len(body), frameSize))
	return call, body, nil
}

// returnCredit gives the connection's credit back at once: what bounds memory is hold.
func (r *reader) returnCredit(n int) {
	if r.taken += n; r.taken >= window/4 {
		r.frames.WriteWindowUpdate(0, uint32(r.taken))
		r.taken = 0
	}
}

func (r *reader) takeWindowUpdate(f *http2.WindowUpdateFrame) error {
	if f.StreamID == 0 {
		if r.window += int64(f.Increment); r.window > math.MaxInt32 {
			return errFlowControl
		}
		r.pump()
		return nil
	}
	call, err := r.callOf(f.StreamID)
	if call == nil {
		return err
	}
	if call.window += int64(f.Increment); call.window > math.MaxInt32 {
		return http2.StreamError{StreamID: call.id, Code: http2.ErrCodeFlowControl}
	}
	call.queue()
	r.pump()
	return nil
}

func (r *reader) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	before := r.initialWindow
	for i := range f.NumSettings() {
		s := f.Setting(i)
		if err := s.Valid(); err != nil {
			return err
		}
		switch s.ID {
		case http2.SettingInitialWindowSize:
			r.initialWindow = int64(s.Val)
		case http2.SettingHeaderTableSize:
			r.headers.SetMaxDynamicTableSizeLimit(s.Val)
			r.usual = usualBlocks{}
		}
	}
	r.frames.WriteSettingsAck()
	if r.initialWindow == before {
		return nil
	}
	for _, call := range r.calls {
		if call.window += r.initialWindow - before; call.window > math.MaxInt32 {
			return errFlowControl
		}
		call.queue()
	}
	r.pump()
	return nil
}
