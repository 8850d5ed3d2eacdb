package server

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/transport"
)

func (f *fakeStore) Pressure() time.Duration { return time.Hour }

// limit has all later connections count as one limited caller's.
func (f *fixture) limit() {
	port, err := transport.Listen("127.0.0.1:0", nil, slog.New(slog.DiscardHandler))
	if err != nil {
		f.Fatal(err)
	}
	go func() {
		guest := newCaller(false)
		for c := port.Accept(); c != nil; c = port.Accept() {
			ctx, leave := f.Seat(c.RemoteAddr(), nil)
			go func() {
				defer leave()
				f.serveClient(context.WithValue(ctx, callerKey{}, guest), c)
			}()
		}
	}()
	f.addr = port.Addr().String()
	conn, err := grpc.NewClient(f.addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { conn.Close(); port.Close() })
	f.kv = seampb.NewKVClient(conn)
}

func TestLimitedCallerRestsAfterLargeRequests(t *testing.T) {
	for _, frames := range []bool{true, false} {
		f := newFixture(t, 0)
		f.frames = frames
		f.limit()
		stream, began := f.open(t.Context()), time.Now()
		for range 4 {
			batch := batchOf(1, true)
			batch.Requests[0].Write.Key = make([]byte, 256<<10)
			if err := stream.Send(batch); err != nil {
				t.Fatal(err)
			}
			(<-f.fake.writes)()
		}
		if took := time.Since(began); took < 360*time.Millisecond { // three rests
			t.Errorf("with frames %v, a MiB was taken in %v", frames, took)
		}
	}
}
