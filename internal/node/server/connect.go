package server

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/net/transport"
)

const (
	readBuffer = 32 << 10
	// openingTime is how long a client has to name its version.
	openingTime = 5 * time.Second
	// frameTime is how long it may leave a frame unread.
	frameTime = 45 * time.Second
	// lingerTime is how long it has to hang up after a farewell. If the node did so
	// first, a reset could destroy responses that the client has yet to read.
	lingerTime = time.Second
)

// fromKey is in a connection's context, with the client's address.
type fromKey struct{}

// Serve takes a port's clients until it is closed. The Go client speaks in frames,
// and all others gRPC.
func (s *Server) Serve(port *transport.Port) {
	for c := port.Accept(); c != nil; c = port.Accept() {
		s.accepting.Lock()
		if s.closing.Err() != nil {
			c.Close()
		} else if !s.take(c) {
			s.turnAway(c)
		}
		s.accepting.Unlock()
	}
}

// take starts to serve a client, unless there is no place for it.
func (s *Server) take(c *transport.Client) bool {
	ctx, leave := s.Seat(c.RemoteAddr(), c.TLS)
	if ctx == nil {
		return false
	}
	s.conns.Go(func() {
		defer leave()
		s.serveClient(ctx, c)
	})
	return true
}

// Seat gives a caller's connection, at either port, a place in the pool. It returns the context of
// the connection's calls, or nil if there is no place. The context ends when the connection must: to
// make room, or since its certificate is no longer trusted. leave gives the place up.
func (s *Server) Seat(from net.Addr, state *tls.ConnectionState) (_ context.Context, leave func()) {
	grant := certs.GrantOf(state)
	ctx, drop := context.WithCancel(s.lifetime)
	account := s.pool.Open(clientOf(from, state), grant.Role == certs.Node || grant.Role == certs.Admin, drop, time.Now())
	if account == nil {
		drop()
		s.metrics.TurnedAway.Add(1)
		s.noteOverload()
		s.turnedAway.Do(func() {
			s.cfg.Logger.Warn("turned a client away: "+tooManyConnections, "from", from, "connections", s.cfg.Memory.Connections)
		})
		return nil, nil
	}
	if s.cfg.Certs == nil {
		grant = certs.Grant{Role: certs.Admin, Name: "anyone"}
	} else {
		context.AfterFunc(ctx, s.cfg.Certs.Watch(state, drop))
	}
	ctx = context.WithValue(certs.WithGrant(ctx, &grant), fromKey{}, from.String())
	who := s.callers.enter(serialOf(state), s.cfg.Memory, grant.Unlimited())
	ctx = rpc.WithDecoders(rpc.WithShedder(context.WithValue(ctx, callerKey{}, who), &who.shedder), who.decoders)
	ctx = rpc.WithTurns(ctx, who.processors)
	s.metrics.Connections.Add(1)
	return memory.WithAccount(ctx, account), func() {
		drop()
		account.Close()
		s.callers.leave(who, time.Now())
		s.metrics.Connections.Add(-1)
	}
}

// clientOf names whoever is behind a connection, as well as can be told: a certificate on a machine.
func clientOf(from net.Addr, state *tls.ConnectionState) string {
	host, _, _ := net.SplitHostPort(from.String())
	return memory.Client(serialOf(state), host)
}

func (s *Server) serveClient(ctx context.Context, c *transport.Client) {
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
	// held is what the frames in hand take of the account, until release. uncharged is the rest of their weight.
	account         *memory.Account
	held, uncharged int64
	// decoded is their part of Server.decoded.
	decoded int64
	// turn is the reader's, and is held from the decoding of a frame until its requests are in the store.
	turn rpc.Turn

	sending sync.Mutex
}

// outputs holds buffers for frames, which idle connections need not keep.
var outputs = sync.Pool{New: func() any { return new([]byte) }}

func (s *Server) serveFrames(ctx context.Context, c *transport.Client) {
	f := &framed{s: s, client: c, in: bufio.NewReaderSize(c.Conn, readBuffer), account: memory.AccountOf(ctx)}
	f.ctx, f.cancel = context.WithCancel(ctx)
	defer f.cancel()
	f.turn = rpc.TurnIn(f.ctx)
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
		return fmt.Errorf("the client speaks protocol version %d, and the node version %d: rebuild the program with the Go client of the node's release", version, frame.ClientVersion)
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
			return f.decode(data)
		case frame.Routes:
			if err := f.answerRoutes(data); err != nil {
				return nil, err
			}
			f.release() // it is never gathered with a batch
		default:
			return nil, fmt.Errorf("a frame of unknown kind %d", kind)
		}
	}
}

// release says that the frames which were read so far have been dealt with.
func (f *framed) release() {
	if f.held > 0 {
		f.account.Release(f.held)
	}
	if f.decoded > 0 {
		f.s.decoded.Release(f.decoded)
	}
	f.held, f.uncharged, f.decoded = 0, 0, 0
}

// read charges a large frame as its bytes come.
func (f *framed) read() ([]byte, error) {
	return frame.ReadGrowing(f.in, rpc.MaxMessage, func(more int) {
		f.held += int64(more)
		f.account.Charge(int64(more))
	})
}

func (f *framed) decode(data []byte) (*seampb.RequestBatch, error) {
	batch := new(seampb.RequestBatch)
	if err := f.turn.Take(); err != nil {
		return nil, err
	}
	weight, err := codec{}.Weigh(data, batch)
	if err != nil {
		return nil, err
	}
	if f.uncharged += weight; f.uncharged > memory.ConnectionBytes/2 { // or it is counted with the connection itself
		weight, f.held, f.uncharged = f.uncharged, f.held+f.uncharged, 0
		f.account.Charge(weight)
		if err := f.awaitDecoded(weight); err != nil {
			return nil, err
		}
	}
	return batch, codec{}.Decode(data, batch)
}

func (f *framed) awaitDecoded(weight int64) error {
	if !f.s.decoded.TryAcquire(weight) {
		f.turn.End()
		if err := f.s.decoded.Acquire(f.ctx, weight); err != nil {
			return err
		}
	}
	f.decoded += weight
	return cmp.Or(f.ctx.Err(), f.turn.Take())
}

func (f *framed) answerRoutes(data []byte) error {
	var req seampb.RoutesRequest
	if err := f.turn.Take(); err != nil {
		return err
	}
	err := req.UnmarshalVT(data)
	if f.turn.End(); err != nil {
		return err
	}
	resp, err := f.s.Routes(f.ctx, &req)
	if err != nil {
		return err
	}
	size := int64(resp.SizeVT())
	f.held += size
	f.account.Charge(size)
	return f.write(frame.Routes, resp)
}

func (f *framed) Send(batch *seampb.ResponseBatch) error { return f.write(frame.Batch, batch) }

func (f *framed) write(kind frame.Kind, m frame.Message) error {
	f.sending.Lock()
	defer f.sending.Unlock()
	out := outputs.Get().(*[]byte)
	defer func() {
		if cap(*out) <= 2*responseBatchBytes {
			outputs.Put(out)
		}
	}()
	*out = kind.Append((*out)[:0], m)
	f.client.SetWriteDeadline(time.Now().Add(frameTime))
	_, err := f.client.Write(*out)
	if err != nil {
		f.cancel()
	}
	return err
}
