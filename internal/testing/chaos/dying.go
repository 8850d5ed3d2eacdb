package chaos

import (
	"context"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
)

// mostWrites is more than a coordinator makes to its sockets for a transaction that meets no other.
const mostWrites = 7

// A fuse lets a client write to its sockets so many times in all, and then ends its life.
// Counting them stops a transaction at each of its steps, with no knowledge of what they are.
type fuse struct {
	left atomic.Int64
	blow context.CancelFunc
}

type fusedConn struct {
	net.Conn
	*fuse
}

func (f *fuse) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return fusedConn{conn, f}, nil
}

func (c fusedConn) Write(p []byte) (int, error) {
	if c.left.Add(-1) < 0 {
		c.blow()
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// coordinateAndDie runs a transaction in a coordinator that dies after so many writes to its sockets. That is a
// node's client with no store, since whole nodes cannot be killed at a chosen step, or five times a second.
func (r *run) coordinateAndDie(op checker.Op, writes int) *checker.Op {
	life, die := context.WithTimeout(r.ctx, requestTimeout)
	defer die()
	f := &fuse{blow: die}
	f.left.Store(math.MaxInt64)
	c, err := client.New(client.Config{Endpoints: r.goClients[0].endpoints, TLS: r.asNode, Dial: f.dial, Coordinates: true})
	if err != nil {
		panic(err) // other clients were made from the same
	}
	defer c.Close()
	for _, l := range slices.Concat(op.If, op.Then) { // so that it is connected, and knows the leaders
		c.Describe(life, []byte(l.Key))
	}
	f.left.Store(int64(writes))
	done := r.do(life, &goAPI{Client: c}, requestTimeout, op)
	sleep(life, 20*time.Millisecond) // it has more to send after it has answered
	return done
}

// sendAndDie sends a transaction from a new client, which hangs up on its node after a while.
func (r *run) sendAndDie(op checker.Op, after time.Duration) *checker.Op {
	c, err := dialGo(r.goClients[0].endpoints, r.secure)
	if err != nil {
		panic(err) // other clients were made from the same
	}
	defer c.Close()
	life, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	c.Describe(life, []byte(op.Then[0].Key))
	defer time.AfterFunc(after, func() { c.Close() }).Stop()
	return r.do(life, c, requestTimeout, op)
}
