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
	"github.com/seamkv/seam/internal/base/sleep"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

const waitTimeout = 20 * time.Second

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

const testLimit = 16 << 20

// A fixture serves /t/. Echo and Stream echo, Fail fails with its request as the text,
// Large answers with a MiB, and Hold hands its call to the test.
type fixture struct {
	testing.TB
	*Server
	pool   *memory.Pool
	held   chan heldCall
	served sync.WaitGroup
}

type heldCall struct {
	context.Context
	release chan struct{}
}

var large = make([]byte, 1<<20)

func unary(name string, answer func(context.Context, []byte) ([]byte, error)) grpc.MethodDesc {
	return grpc.MethodDesc{MethodName: name, Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var m []byte
		if err := decode(&m); err != nil {
			return nil, err
		}
		return answer(ctx, m)
	}}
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
	f := &fixture{TB: t, Server: NewServer(rawCodec{}), pool: memory.NewPool(testLimit, 1000), held: make(chan heldCall, 1000)}
	f.RegisterService(&grpc.ServiceDesc{
		ServiceName: "t",
		Streams:     []grpc.StreamDesc{{StreamName: "Stream", Handler: echoStream, ClientStreams: true, ServerStreams: true}},
		Methods: []grpc.MethodDesc{
			unary("Echo", func(_ context.Context, m []byte) ([]byte, error) { return m, nil }),
			unary("Fail", func(_ context.Context, m []byte) ([]byte, error) { return nil, status.Error(codes.Aborted, string(m)) }),
			unary("Large", func(context.Context, []byte) ([]byte, error) { return large, nil }),
			unary("Hold", func(ctx context.Context, _ []byte) ([]byte, error) {
				call := heldCall{ctx, make(chan struct{})}
				f.held <- call
				<-call.release
				return large, nil
			}),
		},
	}, nil)
	go func(pool *memory.Pool) {
		for sleep.For(t.Context(), memory.ReviewEvery) {
			pool.Review(time.Now())
		}
	}(f.pool)
	t.Cleanup(func() {
		f.served.Wait()
		f.Drain()
	})
	return f
}

func (f *fixture) serve(nc net.Conn) {
	ctx, drop := context.WithCancel(f.Context())
	account := f.pool.Open("client", false, drop, time.Now())
	f.served.Go(func() {
		defer account.Close()
		f.Serve(memory.WithAccount(ctx, account), nc, "")
	})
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
		"small windows":   {grpc.WithStaticStreamWindowSize(streamWindow), grpc.WithStaticConnWindowSize(streamWindow)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.pool = memory.NewPool(1<<30, 1)
			cc := f.client(options...)
			var callers sync.WaitGroup
			for i := range 32 {
				callers.Go(func() {
					for _, size := range []int{0, 1, 16<<10 - 5, 16 << 10, rand.N(1 << 20), MaxMessage >> min(i, 20), 100} {
						sent := noise(size)
						if got, err := invoke(t.Context(), cc, "Echo", sent); err != nil || !bytes.Equal(got, sent) {
							t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

func TestStreamCarriesMoreThanItsWindow(t *testing.T) {
	f := newFixture(t)
	f.pool = memory.NewPool(1<<30, 1)
	stream := must(f.client().NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/t/Stream"))
	messages := [][]byte{noise(streamWindow/4 - 100), noise(MaxMessage), {}, noise(1), noise(MaxMessage), noise(MaxMessage), noise(9)}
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

func TestErrorsEndOnlyTheirCallsAndLeaveNothingHeld(t *testing.T) {
	f := newFixture(t)
	cc := f.client()
	for _, c := range []struct {
		method  string
		request []byte
		code    codes.Code
		text    string
	}{
		{"Fail", []byte("why"), codes.Aborted, "why"},
		{"Absent", large, codes.Unimplemented, "/t/Absent"},
		{"Echo", make([]byte, MaxMessage+1), codes.ResourceExhausted, "larger than max"},
		{"Echo", []byte{}, codes.OK, ""},
		{"Large", []byte{}, codes.OK, ""},
	} {
		_, err := invoke(t.Context(), cc, c.method, c.request)
		if st := status.Convert(err); st.Code() != c.code || !strings.Contains(st.Message(), c.text) {
			t.Errorf("%s got %.100v, want %v with %q", c.method, err, c.code, c.text)
		}
	}
	f.eventually("all to be given back", func() bool { return f.pool.Used() == 0 })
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
		close(call.release)
		ctx = t.Context()
	}
}

func TestDrainLetsCallsFinish(t *testing.T) {
	f := newFixture(t)
	cc := f.client()
	done := begin(t.Context(), cc, "Hold")
	call := <-f.held
	go f.Drain()
	for <-begin(t.Context(), cc, "Echo") == nil { // until the client has heard
	}
	close(call.release)
	if err := <-done; err != nil {
		t.Error(err)
	}
	f.served.Wait()
}
