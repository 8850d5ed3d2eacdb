package server

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/rpc"
)

// framedClient is the client's end of a framed connection.
type framedClient struct {
	net.Conn
	in *bufio.Reader
}

func (f *fixture) openFrames(ctx context.Context, version byte) framedClient {
	nc, err := net.Dial("tcp", f.addr)
	if err != nil {
		f.Fatal(err)
	}
	context.AfterFunc(ctx, func() { nc.Close() })
	nc.SetDeadline(time.Now().Add(time.Minute))
	nc.Write(append([]byte(frame.ClientMagic), version))
	return framedClient{nc, bufio.NewReader(nc)}
}

func (c framedClient) Send(batch *seampb.RequestBatch) error {
	_, err := c.Write(frame.Batch.Append(nil, batch))
	return err
}

func (c framedClient) Recv() (*seampb.ResponseBatch, error) {
	body, err := frame.Read(c.in, rpc.MaxMessage)
	if err != nil {
		return nil, err
	}
	kind, data := frame.Cut(body)
	if kind == frame.Farewell {
		c.Close()
		return nil, status.Error(codes.Unavailable, string(data))
	}
	batch := new(seampb.ResponseBatch)
	return batch, batch.UnmarshalVT(data)
}

// bothWays runs a test over gRPC and over frames.
func bothWays(t *testing.T, valueSize int, test func(*testing.T, *fixture), tune ...func(*memory.Plan)) {
	for _, way := range []string{"gRPC", "frames"} {
		t.Run(way, func(t *testing.T) {
			f := newFixture(t, valueSize, tune...)
			f.frames = way == "frames"
			test(t, f)
		})
	}
}

func TestBadFramesAreAnsweredWithTheReason(t *testing.T) {
	f := newFixture(t, 0)
	if _, err := f.openFrames(t.Context(), 9).Recv(); !strings.Contains(status.Convert(err).Message(), "version 9") {
		t.Errorf("a newer client got %v", err)
	}
	damaged := frame.Batch.Append(nil, batchOf(1, true))
	damaged[len(damaged)-1]++
	for reason, sent := range map[string][]byte{
		"damaged":      damaged,
		"oversized":    frame.Batch.Append(nil, make(frame.Bytes, rpc.MaxMessage))[:frame.HeaderSize],
		"unknown kind": frame.Append(nil, frame.Bytes{}, 0),
		"too deeply":   frame.Batch.Append(nil, frame.Bytes(chain(100_000))),
		"EOF":          frame.Routes.Append(nil, frame.Bytes{0xff}),
	} {
		c := f.openFrames(t.Context(), frame.ClientVersion)
		c.Write(sent)
		if _, err := c.Recv(); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), reason) || len(f.fake.writes) > 0 {
			t.Errorf("%s: got %v", reason, err)
		}
	}
}

func TestUnfinishedFramesShutNobodyOut(t *testing.T) {
	f := newFixture(t, 0)
	whole := frame.Batch.Append(nil, make(frame.Bytes, rpc.MaxMessage-1))
	for range 16 {
		f.openFrames(t.Context(), frame.ClientVersion).Write(whole[:frame.HeaderSize+1])
	}
	if f.eventually("them to connect", func() bool { return f.metrics.Streams.Load() == 16 }); f.pool.Used() > 0 {
		t.Errorf("announcements took %d bytes", f.pool.Used())
	}
	for range 16 {
		f.openFrames(t.Context(), frame.ClientVersion).Write(whole[:len(whole)-1])
		if used := f.pool.Used(); used > memory.Overdraft*testBudget+rpc.MaxMessage {
			t.Fatalf("%d bytes are held", used)
		}
	}
	large, batch := f.openFrames(t.Context(), frame.ClientVersion), batchOf(1, true)
	batch.Requests[0].Write.Key = make([]byte, 1<<20)
	large.Send(batch)
	(<-f.fake.writes)()
	if got := f.collect(large, 1); got["OK"] != 1 {
		t.Errorf("a large batch got %v", got)
	}
	f.eventually("those that are stuck to be dropped", func() bool { return f.pool.Used() <= testBudget })
}

const testConnections = 64

func TestConnectionsAreBounded(t *testing.T) {
	bothWays(t, 0, func(t *testing.T, f *fixture) {
		var open []framedClient
		for range testConnections {
			open = append(open, f.openFrames(t.Context(), frame.ClientVersion))
		}
		f.eventually("all to be taken", func() bool { return f.metrics.Connections.Load() == testConnections })
		var err error
		served := func() bool {
			var c clientStream
			if f.frames {
				c = f.openFrames(t.Context(), frame.ClientVersion)
			} else if c, err = f.kv.Stream(t.Context()); err != nil {
				return false
			}
			c.Send(batchOf(1, false))
			_, err = c.Recv()
			return err == nil
		}
		if served() || f.metrics.TurnedAway.Load() == 0 {
			t.Fatal("one connection too many was served, or not counted")
		}
		if !f.Overloaded() || f.frames && !strings.Contains(err.Error(), tooManyConnections) {
			t.Errorf("the client got %q, and the node is overloaded: %v", err, f.Overloaded())
		}
		open[0].Send(batchOf(1, false))
		if got := f.collect(open[0], 1); got["OK"] != 1 {
			t.Errorf("an earlier connection got %v", got)
		}
		open[0].Close()
		f.eventually("its place to be given to another", served)
	})
}

func TestManySlowClientsShareOneBound(t *testing.T) {
	f := newFixture(t, 1<<20)
	batch := batchOf(1, false)
	for range 10 * testBudget >> 20 {
		st := &stream{s: f.Server, caller: f.self, grant: new(certs.Grant), account: f.pool.Open("slow", true, func() {}, time.Now())}
		st.submit(arena.Outside(batch.Requests...), false)
	}
	if backlog := f.pool.Used(); backlog > memory.Overdraft*testBudget {
		t.Errorf("%d bytes are waiting to be sent", backlog)
	}
}

func TestLocalRequestsAreSubmittedTogether(t *testing.T) {
	f := newFixture(t, 0)
	reqs := append(batchOf(3*readGroup, false).Requests, batchOf(5, true).Requests...)
	answers := make(responses, len(reqs))
	f.Submit(t.Context(), reqs, answers)
	for range 5 {
		(<-f.fake.writes)()
	}
	for range reqs {
		<-answers
	}
	f.expectNothingHeld()
}

type responses chan *seampb.Response

func (r responses) Respond(resp *seampb.Response) { r <- resp }

func TestBrowserIsToldOfTheOtherPort(t *testing.T) {
	resp, err := http.Get("http://" + newFixture(t, 0).addr + "/health")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if text, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode != http.StatusMisdirectedRequest || !strings.Contains(string(text), "--http") {
		t.Errorf("%s: %q, %v", resp.Status, text, err)
	}
}

func TestRepeatedBatchEndsTheStream(t *testing.T) {
	bothWays(t, 0, func(t *testing.T, f *fixture) {
		stream, batch := f.open(t.Context()), batchOf(1, true)
		batch.Sequence = 1
		stream.Send(batch)
		stream.Send(batch)
		(<-f.fake.writes)()
		f.collect(stream, 1)
		select {
		case <-f.fake.writes:
			t.Fatal("the write reached the store twice")
		case <-time.After(100 * time.Millisecond):
		}
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the stream ended with %v", err)
		}
	})
}
