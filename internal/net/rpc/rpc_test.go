package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	waitTimeout = 20 * time.Second
	testLimit   = 16 << 20
)

// rawCodec has messages that are bytes, for both ends.
type rawCodec struct{}

func (rawCodec) Append(buf []byte, m any) ([]byte, error) { return append(buf, m.([]byte)...), nil }
func (rawCodec) Decode(data []byte, m any) error          { *m.(*[]byte) = bytes.Clone(data); return nil }
func (rawCodec) Weigh(data []byte, _ any) (int64, error)  { return int64(len(data)), nil }
func (rawCodec) Name() string                             { return "raw" }

func (rawCodec) Marshal(m any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(m.([]byte))}, nil
}

func (c rawCodec) Unmarshal(data mem.BufferSlice, m any) error {
	return c.Decode(data.Materialize(), m)
}

// A fixture serves /t/. Echo, Inline and Stream echo. Fail fails with its request
// as the text, Large answers with a MiB, and Hold hands its call to the test.
// Stall echoes, but its Flush waits for the test.
type fixture struct {
	testing.TB
	*Server
	pool     *memory.Pool
	held     chan *Call
	stalled  chan struct{}
	decoders chan struct{}
	drain    context.CancelFunc
	serve    func(net.Conn)
	served   sync.WaitGroup
}

type testInline struct {
	f       *fixture
	replies []func()
}

var large = make([]byte, 1<<20)

func (in *testInline) Start(call *Call, method string, request []byte) bool {
	switch request = bytes.Clone(request); method {
	case "Echo":
		return false
	case "Hold":
		in.f.held <- call
	case "Fail":
		call.Reply(nil, status.Error(codes.Aborted, string(request)))
	case "Large":
		call.Reply(large, nil)
	case "Stall":
		in.replies = append(in.replies, func() { in.f.stalled <- struct{}{}; <-in.f.stalled })
		fallthrough
	default:
		in.replies = append(in.replies, func() { call.Reply(request, nil) })
	}
	return true
}

func (in *testInline) Flush() {
	for _, reply := range in.replies {
		reply()
	}
	in.replies = nil
}

func echo(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var m []byte
	err := decode(&m)
	return m, err
}

func echoStream(_ any, stream grpc.ServerStream) (err error) {
	for m := []byte(nil); err == nil; {
		if err = stream.RecvMsg(&m); err == nil {
			err = stream.SendMsg(m)
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, Server: NewServer(rawCodec{}), pool: memory.NewPool(testLimit, 1000), held: make(chan *Call, 2*maxStreams), stalled: make(chan struct{})}
	f.decoders = make(chan struct{}, 1)
	desc := &grpc.ServiceDesc{ServiceName: "t", Streams: []grpc.StreamDesc{{StreamName: "Stream", Handler: echoStream}}}
	for _, name := range strings.Fields("Echo Inline Fail Large Hold Stall") {
		desc.Methods = append(desc.Methods, grpc.MethodDesc{MethodName: name, Handler: echo})
	}
	f.RegisterService(desc, nil)
	f.RegisterInline("t", func(context.Context) Inline { return &testInline{f: f} })
	drain, cancel := context.WithCancel(context.Background())
	f.drain = cancel
	f.serve = func(nc net.Conn) {
		ctx, drop := context.WithCancel(t.Context())
		account := f.pool.Open("client", false, drop, time.Now())
		f.served.Go(func() {
			defer account.Close()
			c := newConn(WithDecoders(memory.WithAccount(ctx, account), f.decoders), f.Server, nc)
			c.serve(drain, "")
			expectSettled(t, c)
		})
	}
	t.Cleanup(f.served.Wait)
	return f
}

// expectSettled checks that the calls of a closed connection have given back what they took. Closing
// its account would hide a leak, which on a connection that lasts would grow until it was dropped.
func expectSettled(t testing.TB, c *conn) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(time.Millisecond) {
		c.mu.Lock()
		l, unanswered := c.ledger, c.running
		c.mu.Unlock()
		// A call that the test never answers keeps its weight.
		left := l.held - int64(l.output+l.fetched+unanswered*(inlineBytes+inlineWeight*prefixSize))
		if left == 0 && l.announced == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Errorf("%d bytes are still counted, and %d announced", left, l.announced)
			return
		}
	}
}

func (f *fixture) eventually(what string, ok func() bool) {
	f.Helper()
	for deadline := time.Now().Add(waitTimeout); !ok(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting for %s, with %d bytes held", what, f.pool.Used())
		}
	}
}

// connect returns the client's end of a new connection.
func (f *fixture) connect() net.Conn {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	nc := must(net.Dial("tcp", listener.Addr().String()))
	f.serve(must(listener.Accept()))
	f.Cleanup(func() { nc.Close() })
	return nc
}

// client returns grpc-go on one connection, which it cannot replace.
func (f *fixture) client(options ...grpc.DialOption) *grpc.ClientConn {
	conns := make(chan net.Conn, 1)
	conns <- f.connect()
	close(conns)
	cc := must(grpc.NewClient("passthrough:///t", append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{}), grpc.MaxCallRecvMsgSize(MaxMessage)),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if nc := <-conns; nc != nil {
				return nc, nil
			}
			return nil, errors.New("the connection was lost")
		}))...))
	f.Cleanup(func() { cc.Close() })
	return cc
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func invoke(ctx context.Context, cc *grpc.ClientConn, method string, request []byte, options ...grpc.CallOption) (resp []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	err = cc.Invoke(ctx, "/t/"+method, request, &resp, options...)
	return resp, err
}

// begin makes a call in the background.
func begin(ctx context.Context, cc *grpc.ClientConn, method string) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := invoke(ctx, cc, method, []byte{})
		done <- err
	}()
	return done
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(rand.Int()), byte(size)}).Read(data)
	return data
}

func TestCallsOfAllSizesShareAConnection(t *testing.T) {
	for name, options := range map[string][]grpc.DialOption{
		"growing windows": nil,
		"small windows":   {grpc.WithStaticStreamWindowSize(initialWindow), grpc.WithStaticConnWindowSize(initialWindow)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.pool = memory.NewPool(1<<30, 1)
			cc := f.client(options...)
			var callers sync.WaitGroup
			for i := range 32 {
				callers.Go(func() {
					for _, size := range []int{0, 1, frameSize - prefixSize, frameSize, rand.N(1 << 20), MaxMessage >> min(i, 20), 100} {
						sent := noise(size)
						if got, err := invoke(t.Context(), cc, []string{"Echo", "Inline"}[i%2], sent); err != nil || !bytes.Equal(got, sent) {
							t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
						}
					}
				})
			}
			callers.Wait()
			f.eventually("all to be given back", func() bool { return f.pool.Used() == 0 })
		})
	}
}

func TestStreamCarriesMoreThanItsWindow(t *testing.T) {
	f := newFixture(t)
	f.pool = memory.NewPool(1<<30, 1)
	stream := must(f.client().NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Stream"))
	messages := [][]byte{noise(window/4 - 100), noise(MaxMessage), {}, noise(1), noise(MaxMessage), noise(MaxMessage), noise(9)}
	go func() {
		for _, m := range messages {
			stream.SendMsg(m)
		}
		stream.CloseSend()
	}()
	var got []byte
	for i, sent := range messages {
		if err := stream.RecvMsg(&got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("message %d: %v", i, err)
		}
	}
	if err := stream.RecvMsg(&got); err != io.EOF {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestErrorsEndOnlyTheirCalls(t *testing.T) {
	cc := newFixture(t).client()
	const odd = "100% naïve\n\x00"
	for _, c := range []struct {
		method  string
		request []byte
		option  grpc.CallOption
		code    codes.Code
		text    string
	}{
		{"Fail", []byte(odd), grpc.EmptyCallOption{}, codes.Aborted, odd},
		{"Fail", []byte(strings.Repeat("€", 1<<16)), grpc.EmptyCallOption{}, codes.Aborted, "€€€"},
		{"Absent", large, grpc.EmptyCallOption{}, codes.Unimplemented, "/t/Absent"},
		{"Inline", make([]byte, MaxMessage+1), grpc.EmptyCallOption{}, codes.ResourceExhausted, "larger than max"},
		{"Inline", large, grpc.UseCompressor(gzip.Name), codes.Unimplemented, "compression"},
		{"Stream", large, grpc.UseCompressor(gzip.Name), codes.Unimplemented, "compression"},
	} {
		_, err := invoke(t.Context(), cc, c.method, c.request, c.option)
		if st := status.Convert(err); st.Code() != c.code || !strings.Contains(st.Message(), c.text) {
			t.Errorf("%s got %.100v, want %v with %q", c.method, err, c.code, c.text)
		}
	}
	continued := metadata.AppendToOutgoingContext(t.Context(), "padding", strings.Repeat("~", 2*frameSize))
	if err := <-begin(continued, cc, "Inline"); err != nil {
		t.Errorf("headers of several frames: %v", err)
	}
}

func TestHeadersSurviveTheTablesTurnover(t *testing.T) {
	cc := newFixture(t).client()
	for i := range 200 {
		text := strings.Repeat("x", i*7%300+1)
		if _, err := invoke(t.Context(), cc, "Fail", []byte(text)); status.Convert(err).Message() != text {
			t.Fatal(err)
		}
		for range i % 5 {
			if _, err := invoke(t.Context(), cc, "Inline", []byte{}); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestCallIsItsCallersContext(t *testing.T) {
	f := newFixture(t)
	cc := f.client()
	ctx, cancel := context.WithCancel(t.Context())
	for _, end := range []func(){cancel, func() { cc.Close() }} {
		begin(ctx, cc, "Hold")
		call := <-f.held
		if deadline, _ := call.Deadline(); call.Err() != nil || time.Until(deadline) > waitTimeout || time.Until(deadline) < waitTimeout/2 {
			t.Errorf("a new call has error %v and deadline %v", call.Err(), deadline)
		}
		end()
		if <-call.Done(); call.Err() != context.Canceled {
			t.Errorf("the call ended with %v", call.Err())
		}
		call.Reply(large, nil)
		ctx = t.Context()
	}
}

func TestDrainLetsCallsFinish(t *testing.T) {
	f := newFixture(t)
	cc := f.client()
	done := begin(t.Context(), cc, "Hold")
	call := <-f.held
	f.drain()
	for <-begin(t.Context(), cc, "Inline") == nil { // until the client has heard
	}
	call.Reply(large, nil)
	if err := <-done; err != nil {
		t.Error(err)
	}
	f.served.Wait()
}

func TestStuckFlushHoldsUpOnlyItsBatch(t *testing.T) {
	f := newFixture(t)
	cc := f.client()
	stuck := begin(t.Context(), cc, "Stall")
	<-f.stalled
	before := <-begin(t.Context(), cc, "Inline")
	f.stalled <- struct{}{}
	if err := errors.Join(before, <-stuck, <-begin(t.Context(), cc, "Inline")); err != nil {
		t.Error(err)
	}
}
