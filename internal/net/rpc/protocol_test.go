package rpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A peer writes frames by hand, as no well-behaved client would.
type peer struct {
	*http2.Framer
	t  testing.TB
	nc net.Conn
}

func newPeer(t testing.TB, w io.Writer, r io.Reader, settings ...http2.Setting) *peer {
	p := &peer{Framer: http2.NewFramer(w, r), t: t}
	p.AllowIllegalWrites, p.ReadMetaHeaders = true, hpack.NewDecoder(tableSize, nil)
	io.WriteString(w, http2.ClientPreface)
	p.WriteSettings(settings...)
	return p
}

func (f *fixture) peer(settings ...http2.Setting) *peer {
	nc := f.connect()
	nc.SetDeadline(time.Now().Add(waitTimeout))
	p := newPeer(f, nc, nc, settings...)
	p.nc = nc
	return p
}

func streamWindow(size uint32) http2.Setting {
	return http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}
}

// block encodes a call's headers. Those in extra, by name and value, override them.
func block(method string, extra ...string) []byte {
	return encode(append([]string{":method", "POST", ":scheme", "http", ":path", "/t/" + method, "content-type", "application/grpc"}, extra...)...)
}

func encode(pairs ...string) []byte {
	var buf bytes.Buffer
	encoder := hpack.NewEncoder(&buf)
	for pair := range slices.Chunk(pairs, 2) {
		encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true})
	}
	return buf.Bytes()
}

func message(body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

func (p *peer) open(id uint32, method string, extra ...string) {
	p.headers(id, block(method, extra...))
}

func (p *peer) headers(id uint32, block []byte) {
	p.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true})
}

func (p *peer) call(id uint32, method, body string) {
	p.open(id, method)
	p.WriteData(id, true, message(body))
}

// next describes the next frame that says something about a call or the connection.
func (p *peer) next() string {
	for {
		f, err := p.ReadFrame()
		switch f := f.(type) {
		case nil:
			if timeout, ok := err.(net.Error); ok && timeout.Timeout() {
				p.t.Fatal(err)
			}
			return "closed"
		case *http2.MetaHeadersFrame:
			if code := f.PseudoValue("status"); code != "" && code != "200" {
				return fmt.Sprint(f.StreamID, " http ", code)
			}
			if i := slices.IndexFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == "grpc-status" }); i >= 0 {
				return fmt.Sprint(f.StreamID, " status ", f.Fields[i].Value)
			}
		case *http2.DataFrame:
			return fmt.Sprint(f.StreamID, " data ", len(f.Data()))
		case *http2.RSTStreamFrame:
			return fmt.Sprint(f.StreamID, " ", f.ErrCode)
		case *http2.GoAwayFrame:
			return fmt.Sprint("goaway ", f.LastStreamID, " ", f.ErrCode)
		case *http2.PingFrame:
			return fmt.Sprintf("ping %c", f.Data[0])
		}
	}
}

func (p *peer) expect(want string) {
	p.t.Helper()
	for one := range strings.SplitSeq(want, ", ") {
		if got := p.next(); got != one {
			p.t.Fatalf("got %q for %q in %q", got, one, want)
		}
	}
}

func (p *peer) skipTo(want string) {
	p.t.Helper()
	for got := p.next(); got != want; got = p.next() {
		if got == "closed" {
			p.t.Fatalf("the connection closed before %q", want)
		}
	}
}

var scripts = map[string]struct {
	play func(*peer)
	want string
}{
	"a request in pieces, with padding": {func(p *peer) {
		headers, body := block("Inline"), message("hello")
		p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers[:9], PadLength: 3, Priority: http2.PriorityParam{Weight: 1}})
		p.WriteContinuation(1, true, headers[9:])
		p.WriteRawFrame(0xee, 0, 1, []byte("unknown frames are ignored"))
		p.WriteDataPadded(1, false, body[:2], make([]byte, 7))
		p.WriteData(1, false, body[2:])
		p.WriteData(1, true, nil)
	}, "1 data 10, 1 status 0"},
	"two messages":   {func(p *peer) { p.open(1, "Echo"); p.WriteData(1, true, append(message("a"), message("b")...)) }, "1 status 13"},
	"half a message": {func(p *peer) { p.open(1, "Stream"); p.WriteData(1, true, message("ab")[:6]) }, "1 status 13"},
	"no message":     {func(p *peer) { p.open(1, "Echo"); p.WriteData(1, true, nil) }, "1 status 13"},
	"not gRPC":       {func(p *peer) { p.open(1, "Echo", "content-type", "application/grpc-web") }, "1 http 415, 1 NO_ERROR"},
	"not a POST": {func(p *peer) {
		p.headers(1, encode(":method", "GET", ":scheme", "http", ":path", "/", "content-type", "application/grpc"))
	}, "1 http 405"},
	"a bad timeout": {func(p *peer) { p.open(1, "Echo", "grpc-timeout", "-1S") }, "1 status 13"},
	"a deadline":    {func(p *peer) { p.open(1, "Stream", "grpc-timeout", "5m") }, "1 status 4, 1 NO_ERROR"},
	"a reset of a stream never opened": {func(p *peer) {
		p.WriteRSTStream(1, http2.ErrCodeCancel)
		p.call(3, "Echo", "")
	}, "3 data 5, 3 status 0"},
	"frames for a closed stream": {func(p *peer) {
		p.open(1, "Echo")
		p.WriteRSTStream(1, http2.ErrCodeCancel)
		p.WriteData(1, true, message(""))
		p.WriteWindowUpdate(1, 1)
		p.call(3, "Echo", "")
	}, "3 data 5, 3 status 0"},
	"data after the end":  {func(p *peer) { p.call(1, "Hold", ""); p.WriteData(1, true, message("")) }, "1 STREAM_CLOSED"},
	"trailers":            {func(p *peer) { p.open(1, "Echo"); p.open(1, "Echo") }, "1 PROTOCOL_ERROR"},
	"an old number":       {func(p *peer) { p.open(3, "Echo"); p.open(1, "Echo") }, "goaway 3 PROTOCOL_ERROR"},
	"a true length":       {func(p *peer) { p.open(1, "Echo", "content-length", "5"); p.WriteData(1, true, message("")) }, "1 data 5"},
	"too short a length":  {func(p *peer) { p.open(1, "Echo", "content-length", "4"); p.WriteData(1, false, message("")) }, "1 PROTOCOL_ERROR"},
	"too long a length":   {func(p *peer) { p.open(1, "Echo", "content-length", "6"); p.WriteData(1, true, message("")) }, "1 PROTOCOL_ERROR"},
	"a stream's overflow": {func(p *peer) { p.open(1, "Echo"); p.WriteWindowUpdate(1, math.MaxInt32) }, "1 FLOW_CONTROL_ERROR"},
	"a window's overflow": {func(p *peer) { p.WriteWindowUpdate(0, math.MaxInt32) }, "goaway 0 FLOW_CONTROL_ERROR"},
	"an even stream":      {func(p *peer) { p.open(2, "Echo") }, "goaway 0 PROTOCOL_ERROR"},
	"an idle stream":      {func(p *peer) { p.WriteData(1, true, nil) }, "goaway 0 PROTOCOL_ERROR"},
	"an oversized frame":  {func(p *peer) { p.WriteData(1, true, make([]byte, frameSize+1)) }, "goaway 0 FRAME_SIZE_ERROR"},
	"a bad setting":       {func(p *peer) { p.WriteSettings(http2.Setting{ID: http2.SettingEnablePush, Val: 2}) }, "goaway 0 PROTOCOL_ERROR"},
	"undecodable headers": {func(p *peer) { p.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 1, []byte{0xff, 1}) }, "goaway 0 COMPRESSION_ERROR"},
	"pings in a hurry": {func(p *peer) {
		p.WritePing(false, [8]byte{'a'})
		p.WritePing(false, [8]byte{'b'})
		p.WritePing(false, [8]byte{'c'})
	}, "ping a, ping b, ping c"},
	"endless continuations": {func(p *peer) {
		p.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
		for range maxHeaderBytes / frameHeaderSize {
			p.WriteContinuation(1, false, nil)
		}
	}, "goaway 0 ENHANCE_YOUR_CALM"},
}

func TestScripts(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			p := newFixture(t).peer()
			script.play(p)
			p.expect(script.want)
		})
	}
}

func TestMalformedHeadersEndOnlyTheirStream(t *testing.T) {
	p, id := newFixture(t).peer(), uint32(1)
	for _, malformed := range [][]byte{
		block("Echo", "Upper", "case"),
		block("Echo", "connection", "close"),
		block("Echo", "te", "gzip"),
		block("Echo", "content-length", "-1"),
		block("Echo", ":authority", "late"),
		append(encode(":path", "/t/Fail"), block("Echo")...),
		append(encode(":status", "200"), block("Echo")...),
		encode(":method", "POST", ":path", "/t/Echo"),
		encode(":method", "POST", ":scheme", "http", ":path", ""),
	} {
		p.headers(id, malformed)
		p.WriteData(id, true, message(""))
		p.headers(id, encode("trailers", "on their way"))
		p.expect(fmt.Sprint(id, " PROTOCOL_ERROR"))
		id += 2
	}
	p.call(id, "Echo", "")
	p.expect(fmt.Sprint(id, " data 5"))
}

func TestStreamingCallsAreBounded(t *testing.T) {
	p := newFixture(t).peer()
	for i := range uint32(maxStreaming + 1) {
		p.open(2*i+1, "Stream")
	}
	p.expect(fmt.Sprint(2*maxStreaming+1, " status 8"))
	p.WriteData(1, true, nil)
	p.skipTo("1 status 0")
	p.call(2*maxStreaming+3, "Stream", "")
	p.expect(fmt.Sprint(2*maxStreaming+3, " data 5"))
}

func TestResponsesObeyWindows(t *testing.T) {
	p := newFixture(t).peer(streamWindow(4))
	p.call(1, "Inline", "0123456789")
	p.expect("1 data 4")
	p.WriteSettings(streamWindow(1)) // the stream's window is now -3
	p.WriteWindowUpdate(1, 5)
	p.expect("1 data 2")
	p.WriteSettings(streamWindow(1 << 30))
	p.expect("1 data 9, 1 status 0")

	p.call(3, "Large", "")
	p.expect("3 data 16384, 3 data 16384, 3 data 16384, 3 data 16368")
	p.call(5, "Inline", "")
	p.WritePing(false, [8]byte{'p'})
	p.expect("ping p")
	p.WriteWindowUpdate(0, frameSize+6)
	p.expect("3 data 16384, 5 data 5, 5 status 0, 3 data 1")
}

func TestClientThatGrantsNothingIsShed(t *testing.T) {
	f := newFixture(t)
	const limit = 2 << 20
	f.pool = memory.NewPool(limit, 2)
	p := f.peer(streamWindow(0))
	for id := range uint32(limit/len(large) + 1) {
		p.call(2*id+1, "Large", "")
	}
	p.expect(fmt.Sprint(2*limit/len(large)+1, " status 14"))
	p.open(1001, "Large")
	p.expect("1001 status 8, 1001 NO_ERROR")
	for id := range uint32(limit / len(large)) {
		p.WriteRSTStream(2*id+1, http2.ErrCodeCancel)
	}
	p.call(1003, "Inline", "")
	p.WriteWindowUpdate(1003, prefixSize)
	p.expect("1003 data 5, 1003 status 0")
	other := f.peer()
	other.call(1, "Inline", strings.Repeat("x", 2*smallMessage))
	other.expect("1 data 2053, 1 status 0")
}

func TestAnnouncementsLimitOnlyTheirOwnConnection(t *testing.T) {
	f, head := newFixture(t), binary.BigEndian.AppendUint32([]byte{0}, MaxMessage)
	for range 100 { // each connection gets one
		p := f.peer()
		for id := uint32(1); id <= 3; id += 2 {
			p.open(id, "Echo")
			p.WriteData(id, false, head)
		}
		p.expect("3 status 8")
		p.call(5, "Inline", strings.Repeat("x", 2*smallMessage))
		p.skipTo("5 status 0")
	}
	if used := f.pool.Used(); used > 1<<20 {
		t.Errorf("they hold %d bytes", used)
	}
}

func TestStreamsAreBoundedThoughTheyAreReset(t *testing.T) {
	f := newFixture(t)
	f.pool = memory.NewPool(1<<30, 1)
	p, id := f.peer(), uint32(1)
	hold := func() uint32 { p.call(id, "Hold", ""); id += 2; return id - 2 }
	for range maxStreams {
		hold()
	}
	p.expect(fmt.Sprint(hold(), " REFUSED_STREAM"))
	p.WriteRSTStream(1, http2.ErrCodeCancel)
	for range maxStreams {
		p.WriteRSTStream(hold(), http2.ErrCodeCancel)
	}
	p.expect(fmt.Sprint(hold(), " status 8"))
}

func TestFloodFromAClientThatDoesNotReadIsStopped(t *testing.T) {
	near, far := net.Pipe()
	newFixture(t).serve(far)
	newPeer(t, near, near)
	var pings bytes.Buffer
	for frames := http2.NewFramer(&pings, nil); pings.Len() < outMost/16; {
		frames.WritePing(false, [8]byte{})
	}
	for range 3 * 16 {
		near.SetDeadline(time.Now().Add(time.Second))
		if _, err := near.Write(pings.Bytes()); err != nil {
			return
		}
	}
	t.Error("the server took every ping")
}

func TestDrainTakesStreamsThatWereOnTheirWay(t *testing.T) {
	f := newFixture(t)
	p := f.peer()
	f.drain()
	p.expect("goaway 2147483647 NO_ERROR, ping d")
	p.call(1, "Hold", "")
	p.WritePing(true, drainPing)
	p.call(3, "Inline", "")
	p.expect("goaway 1 NO_ERROR")
	(<-f.held).Reply([]byte{}, nil)
	p.expect("1 data 5, 1 status 0, closed")
}

func TestSilentClientWithACallOpenIsDroppedSooner(t *testing.T) {
	f := newFixture(t)
	p := f.peer()
	p.call(1, "Hold", "")
	call := <-f.held
	// It was heard, is pinged, and has not answered. The reader notes the call only after starting it, which may begin that again.
	for range 2 * 3 {
		call.c.keepAlive()
	}
	call.c.mu.Lock()
	silences := call.c.silences
	call.c.mu.Unlock()
	if call.c.ctx.Err() == nil || silences > 1 {
		t.Errorf("its connection was kept through %d silences", silences)
	}
	call.Reply([]byte{}, nil)
}

func TestSilentClientIsDropped(t *testing.T) {
	f := newFixture(t)
	f.keepalive = 20 * time.Millisecond
	began := time.Now()
	if f.peer().expect("ping k, closed"); time.Since(began) < idleSilences*f.keepalive {
		t.Errorf("an idle client was dropped after %v", time.Since(began))
	}
}

// FuzzConnection checks that no input crashes the server, makes it send a malformed
// frame, or leaves anything behind.
func FuzzConnection(f *testing.F) {
	for _, script := range scripts {
		var input bytes.Buffer
		if script.play(newPeer(f, &input, nil)); input.Len() < 1<<10 {
			f.Add(input.Bytes())
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if bytes.Contains(input, []byte("Stall")) {
			return
		}
		near, far := net.Pipe()
		newFixture(t).serve(far)
		go func() {
			near.Write(input)
			near.Close()
		}()
		for frames := http2.NewFramer(nil, near); ; {
			if _, err := frames.ReadFrame(); err == io.EOF || err == io.ErrClosedPipe || err == io.ErrUnexpectedEOF {
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	})
}
