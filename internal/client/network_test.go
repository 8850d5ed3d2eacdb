package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"
)

// The tests' network is in memory, so that they can run on the clock of package synctest.
// The client's timers then fire only when nothing else can go on, however busy the machine is.
var (
	listeners sync.Map // by address
	addresses atomic.Int64
)

// answerDelay is how long each write of a server takes. Without it, a loop of calls would stop the clock.
const answerDelay = 50 * time.Microsecond

// newAddress returns one that has never been used.
func newAddress() string { return fmt.Sprintf("node%d.test:7400", addresses.Add(1)) }

type listener struct {
	*bufconn.Listener
	addr string
}

// listenAt listens until the test ends.
func listenAt(t testing.TB, addr string) net.Listener {
	l := listener{bufconn.Listen(64 << 10), addr}
	listeners.Store(addr, l)
	t.Cleanup(func() { l.Close() })
	return l
}

func (l listener) Addr() net.Addr { return &net.UnixAddr{Name: l.addr} }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return delayedConn{conn}, err
}

func (l listener) Close() error {
	listeners.CompareAndDelete(l.addr, l)
	return l.Listener.Close()
}

type delayedConn struct{ net.Conn }

func (c delayedConn) Write(p []byte) (int, error) {
	time.Sleep(answerDelay)
	return c.Conn.Write(p)
}

func dialInMemory(ctx context.Context, addr string) (net.Conn, error) {
	if l, ok := listeners.Load(addr); ok {
		return l.(listener).DialContext(ctx)
	}
	return nil, syscall.ECONNREFUSED
}

// listen serves each connection to a new address until the test ends.
func listen(t *testing.T, serve func(net.Conn)) string {
	l := listenAt(t, newAddress())
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return l.Addr().String()
}
