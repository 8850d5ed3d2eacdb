package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/socket"
)

const (
	maxResponseBytes = 256 << 20
	readBuffer       = 32 << 10
	verifyEvery      = 2 * time.Second
)

var (
	errHungUp     = errors.New("the node closed the connection")
	errNoGreeting = errors.New("the node hung up on plain text")
	// One kind of proxy answers in HTTP, and another waits for the rest of a request.
	errOtherProtocol = errors.New("what answers there is not a node's --listen port; " + useTCP)
	errNeverAnswered = fmt.Errorf("%w, though the connection was accepted; %s", errSilent, useTCP)
)

const useTCP = "this client does not speak HTTP or gRPC, so any proxy on the way must pass plain TCP"

// A link carries frames to one node and back; journal/decisions/client.md says why it is not
// a gRPC stream. One goroutine receives. A write never waits.
type link struct {
	nc     net.Conn
	socket *socket.Conn // under nc
	in     *bufio.Reader
	// framed is what the socket had received when the last frame was whole.
	framed atomic.Int64

	sending sync.Mutex
	out     []byte
	spare   outbox // for the next write but one
	batch   numberedBatch
	// asked has those who wait for routes, in the order in which they asked.
	asked chan chan *seampb.RoutesResponse
}

func (b *addressBook) patience() time.Duration { return socket.Patience(len(b.stores())) }

// dial returns a link that ends with ctx.
func (b *addressBook) dial(ctx context.Context, addr string, connect Dialer) (*link, error) {
	raw, err := connect(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { raw.Close() })
	under := socket.Wrap(raw)
	nc := net.Conn(under)
	if config := b.c.config.TLS; config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		secure := tls.Client(under, config)
		if err := secure.Handshake(); err != nil {
			return nil, err
		}
		if nc = secure; config.VerifyConnection != nil {
			go b.hangUpIfDistrusted(ctx, secure, config.VerifyConnection)
		}
	}
	under.MakeEager()
	return &link{
		nc: nc, socket: under, in: bufio.NewReaderSize(nc, readBuffer), out: append([]byte(frame.ClientMagic), frame.ClientVersion),
		asked: make(chan chan *seampb.RoutesResponse, 64),
	}, nil
}

// hangUpIfDistrusted verifies an open connection again and again, as a certificate may be revoked at any time.
// All connections do so together, since a node has hundreds.
func (b *addressBook) hangUpIfDistrusted(ctx context.Context, conn *tls.Conn, verify func(tls.ConnectionState) error) {
	state := conn.ConnectionState()
	for sleep.For(ctx, verifyEvery-b.c.clock.mono()%verifyEvery) {
		if verify(state) != nil {
			conn.NetConn().Close()
			return
		}
	}
}

// greet pings a link that nobody else has yet, and returns the answer and how long it took.
func (l *link) greet(mono func() time.Duration) (*arrival, time.Duration, error) {
	sent, pong := mono(), new(arrival)
	l.send(nil)
	err := l.receive(pong)
	return pong, mono() - sent, err
}

// send runs under sending. It writes an encoded RequestBatch, and does not keep it. A failure is left to
// receive, which learns the reason.
func (l *link) send(batch []byte) {
	l.add(batch)
	l.write()
}

// add leaves a batch to the next write.
func (l *link) add(batch []byte) {
	l.batch.requests = batch
	l.batch.Sequence++
	l.out = frame.Batch.Append(l.out, &l.batch)
	l.batch.requests = nil
}

// numberedBatch is encoded requests, and then the rest of their RequestBatch.
type numberedBatch struct {
	requests []byte
	seampb.RequestBatch
}

func (b *numberedBatch) SizeVT() int { return len(b.requests) + b.RequestBatch.SizeVT() }

func (b *numberedBatch) MarshalToSizedBufferVT(buf []byte) (int, error) {
	n, err := b.RequestBatch.MarshalToSizedBufferVT(buf)
	return n + copy(buf[len(buf)-n-len(b.requests):], b.requests), err
}

func (l *link) write() {
	if len(l.out) == 0 {
		return
	}
	_, _ = l.nc.Write(l.out)
	if l.out = l.out[:0]; cap(l.out) > keptBytes {
		l.out = nil
	}
}

// askRoutes has receive put the answer in a channel with room for it.
func (l *link) askRoutes(lifetime context.Context, req *seampb.RoutesRequest, answer chan *seampb.RoutesResponse) {
	l.sending.Lock()
	defer l.sending.Unlock()
	select {
	case l.asked <- answer:
		l.out = frame.Routes.Append(l.out, req)
		l.write()
	case <-lifetime.Done():
	}
}

// receive puts the next batch in the place of the last.
func (l *link) receive(batch *arrival) error {
	var spare frame.Spare // nothing that is decoded refers to it
	defer spare.Release()
	for {
		body, err := spare.Read(l.in, maxResponseBytes)
		if errors.Is(err, io.EOF) {
			return errHungUp
		} else if err != nil {
			return err
		}
		l.framed.Store(l.socket.Received())
		switch kind, data := frame.Cut(body); kind {
		case frame.Batch:
			return batch.decode(data)
		case frame.Routes:
			if err := l.takeRoutes(data); err != nil {
				return err
			}
		case frame.Farewell:
			return errors.New(string(data))
		default:
			return fmt.Errorf("a frame of unknown kind %d", kind)
		}
	}
}

func (l *link) amidFrame() bool { return l.socket.Received() > l.framed.Load() }

func (l *link) takeRoutes(data []byte) error {
	resp := new(seampb.RoutesResponse)
	if err := resp.UnmarshalVT(data); err != nil {
		return err
	}
	select {
	case answer := <-l.asked:
		answer <- resp
		return nil
	default:
		return errors.New("routes that nobody asked for")
	}
}
