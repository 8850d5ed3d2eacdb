package rpc

import (
	"context"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/net/socket"
)

func TestReadersWorkInTurnsAndWaitForTheirClientsWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, drop := context.WithCancel(WithTurns(t.Context(), make(chan struct{}, 1)))
		results := make(chan error, 3)
		read := func(in *intake, send bool) (ended int) {
			near, far := net.Pipe()
			t.Cleanup(func() { near.Close() })
			if in.nc = far; send {
				go near.Write([]byte{1})
			}
			go func() { _, err := in.Read(make([]byte, 1)); results <- err }()
			synctest.Wait()
			return len(results)
		}
		first := &intake{turn: TurnIn(ctx)}
		if read(first, true) != 1 || <-results != nil || read(&intake{turn: TurnIn(ctx)}, true) != 0 {
			t.Fatal("there was not just one reader at work")
		}
		if read(first, false) != 1 || <-results != nil {
			t.Fatal("a reader kept its turn while it waited for its client")
		}
		read(&intake{turn: TurnIn(ctx)}, true)
		if drop(); <-results == nil {
			t.Error("a connection that was dropped went on")
		}
	})
}

// The pool counts a dropped connection's bytes as free, so it cannot bound what hundreds of them fetch.
func TestNothingIsFetchedAheadWithoutRoom(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket holds")
	}
	for _, state := range []string{"roomy", "full", "dropped"} {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
		defer near.Close()
		defer far.Close()
		for near.Write(noise(5 * busyRead)); socket.Unread(far) < 5*busyRead; {
			runtime.Gosched()
		}
		ctx, drop := context.WithCancel(t.Context())
		defer drop()
		pool := memory.NewPool(testLimit, 2)
		c := newConn(memory.WithAccount(ctx, pool.Open("client", false, drop, time.Now())), NewServer(rawCodec{}), far)
		switch state {
		case "full":
			pool.Open("other", false, nil, time.Now()).Charge(pool.Largest())
		case "dropped":
			drop()
		}
		in := c.newIntake()
		if must(in.Read(make([]byte, busyRead))); (in.size > 0) != (state == "roomy") {
			t.Errorf("%s: %d bytes were fetched", state, in.size)
		}
	}
}
