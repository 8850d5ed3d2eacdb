package server

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/net/transport"
)

const (
	readBuffer = 32 << 10
	// openingTime is how long a client has to name its version.
	openingTime = 5 * time.Second
	// frameTime is how long it may leave a frame unread, or take to send a large one.
	frameTime = 45 * time.Second
	// largeFrame is more than a batch of several requests takes.
	largeFrame = 320 << 10
	// lingerTime is how long it has to hang up after a farewell. If the node did so
	// first, a reset could destroy responses that the client has yet to read.
	lingerTime = time.Second
)

// adminKey is in the context of a connection that may change the cluster.
type adminKey struct{}

func isAdmin(ctx context.Context) bool { return ctx.Value(adminKey{}) != nil }

// Serve takes a port's clients until it is closed. The Go client speaks in frames,
// and all others gRPC.
func (s *Server) Serve(port *transport.Port) {
	for c := port.Accept(); c != nil; c = port.Accept() {
		role := certs.RoleOf(c.TLS)
		s.accepting.Lock()
		switch {
		case s.closing.Err() != nil:
			c.Close()
		case s.metrics.Connections.Load() >= s.cfg.MaxConnections && role != certs.Node && role != certs.Admin:
			s.metrics.TurnedAway.Add(1)
			c.Close()
		default:
			s.metrics.Connections.Add(1)
			s.conns.Go(func() {
				defer s.metrics.Connections.Add(-1)
				s.serveClient(c, s.cfg.Insecure || role == certs.Admin)
			})
		}
		s.accepting.Unlock()
	}
}

func (s *Server) serveClient(c *transport.Client, admin bool) {
	ctx := s.lifetime
	if admin {
		ctx = context.WithValue(ctx, adminKey{}, true)
	}
	switch c.Opening {
	case frame.ClientMagic:
		s.serveFrames(ctx, c)
	case "GET ", "HEAD", "POST":
		refuseHTTP1(c)
	default:
		s.rpc.Serve(ctx, s.closing, c.Conn, c.Opening)
	}
}

// refuseHTTP1 answers HTTP/1, which only somebody at the wrong port speaks.
func refuseHTTP1(c *transport.Client) {
	const text = "This is a Seam node's --listen port, for gRPC. The console, /metrics and /healthz are on its --http port.\n"
	defer c.Close()
	c.SetDeadline(time.Now().Add(lingerTime))
	fmt.Fprintf(c, "HTTP/1.1 421 Misdirected Request\r\nContent-Type: text/plain\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", len(text), text)
	io.Copy(io.Discard, c)
}

// framed is the KV service on a connection of its own.
type framed struct {
	s      *Server
	client *transport.Client
	in     *bufio.Reader
	ctx    context.Context
	cancel context.CancelFunc

	sending sync.Mutex
}

// outputs holds buffers for frames, which idle connections need not keep.
var outputs = sync.Pool{New: func() any { return new([]byte) }}

func (s *Server) serveFrames(ctx context.Context, c *transport.Client) {
	f := &framed{s: s, client: c, in: bufio.NewReaderSize(c.Conn, readBuffer)}
	f.ctx, f.cancel = context.WithCancel(ctx)
	defer f.cancel()
	context.AfterFunc(f.ctx, func() {
		c.SetDeadline(time.Now()) // TLS's farewell must not wait for a write
		c.Close()
	})
	err := f.open()
	if err == nil {
		err = s.serveStream(f)
	}
	defer time.AfterFunc(lingerTime, f.cancel).Stop()
	f.write(frame.Farewell, frame.Bytes(status.Convert(err).Message()))
	<-f.ctx.Done()
}

func (f *framed) open() error {
	defer time.AfterFunc(openingTime, f.cancel).Stop()
	version, err := f.in.ReadByte()
	if err == nil && version != frame.ClientVersion {
		return fmt.Errorf("the client speaks protocol version %d, and the node version %d", version, frame.ClientVersion)
	}
	return err
}

func (f *framed) Context() context.Context { return f.ctx }

func (f *framed) Recv() (*seampb.RequestBatch, error) {
	for {
		body, err := f.read()
		if err != nil {
			if !errors.Is(err, frame.ErrOversized) && !errors.Is(err, frame.ErrDamaged) {
				f.cancel()
			}
			return nil, err
		}
		switch kind, data := frame.Cut(body); kind {
		case frame.Batch:
			batch := new(seampb.RequestBatch)
			return batch, codec{}.Decode(data, batch)
		case frame.Routes:
			if err := f.answerRoutes(data); err != nil {
				return nil, err
			}
		default:
			return nil, fmt.Errorf("a frame of unknown kind %d", kind)
		}
	}
}

// read leaves a large frame in the socket until the node has room for it. The room is
// given back once the frame is whole, as decoding and admission wait for no client.
func (f *framed) read() ([]byte, error) {
	size, err := frame.NextSize(f.in, rpc.MaxMessage)
	if err != nil {
		return nil, err
	}
	if size > largeFrame {
		room := min(int64(size), f.s.cfg.Budget)
		if err := f.s.arriving.Acquire(f.ctx, room); err != nil {
			return nil, err
		}
		defer f.s.arriving.Release(room)
		defer time.AfterFunc(frameTime, f.cancel).Stop()
	}
	return frame.Read(f.in, rpc.MaxMessage)
}

func (f *framed) answerRoutes(data []byte) error {
	var req seampb.RoutesRequest
	if err := req.UnmarshalVT(data); err != nil {
		return err
	}
	resp, err := f.s.Routes(f.ctx, &req)
	if err != nil {
		return err
	}
	return f.write(frame.Routes, resp)
}

func (f *framed) Send(batch *seampb.ResponseBatch) error { return f.write(frame.Batch, batch) }

func (f *framed) write(kind frame.Kind, m frame.Message) error {
	f.sending.Lock()
	defer f.sending.Unlock()
	out := outputs.Get().(*[]byte)
	defer outputs.Put(out)
	*out = kind.Append((*out)[:0], m)
	f.client.SetWriteDeadline(time.Now().Add(frameTime))
	_, err := f.client.Write(*out)
	if err != nil {
		f.cancel()
	}
	return err
}
