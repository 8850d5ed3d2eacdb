package chaos

import (
	"context"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/serve/transactions"
	"github.com/seamkv/seam/internal/testing/checker"
)

// mostWrites is more than a coordinator makes to its sockets for a transaction that meets no other.
func (r *run) mostWrites() int {
	if r.spreads { // it asks for a sequencer's name, and for a ticket
		return 11
	}
	return 9
}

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

// alone is a impl.Local that only coordinates.
type alone struct {
	impl.Local
	service *transactions.Service
	now     func() int64
}

func (alone) Addr() string { return "dying" }
func (a alone) Now() int64 { return a.now() }

func (a alone) Routes(context.Context, *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	return &seampb.RoutesResponse{Cluster: a.Addr(), Addresses: []*seampb.Address{{Store: 1, Addr: a.Addr()}}}, nil
}

func (a alone) Submit(reqs []*seampb.Request, to impl.Responder) {
	reqs[0].Txn.Txn.Whole = true // its caller can fetch nothing afterwards
	a.service.Serve(to.Context(), 0, reqs[0], to.Respond)
}

// coordinateAndDie runs a transaction in a coordinator that dies after so many writes to its sockets. That is a
// node's coordinator with no store, since whole nodes cannot be killed at a chosen step, or five times a second.
func (r *run) coordinateAndDie(op checker.Op, writes int) *checker.Op {
	life, die := context.WithTimeout(r.ctx, requestTimeout)
	defer die()
	f := &fuse{blow: die}
	f.left.Store(math.MaxInt64)
	c, err := client.New(client.Config{Endpoints: r.goClients[0].endpoints, TLS: r.asNode, Insecure: r.asNode == nil, Dial: f.dial})
	if err != nil {
		panic(err) // other clients were made from the same
	}
	defer c.Close()
	for _, l := range slices.Concat(op.If, op.Then) { // so that it is connected, and knows the leaders
		c.Describe(life, []byte(l.Key))
	}
	spreadFrom := int64(0)
	if r.spreads {
		spreadFrom = 1
		for inner := (*impl.Client)(c); !inner.Outranked() && life.Err() == nil; { // and a list of nodes, to find a sequencer
			sleep(life, time.Millisecond)
		}
	}
	const noStore = 1 // so nobody can remind it
	service := transactions.New(transactions.Config{
		Client:     (*impl.Client)(c),
		Now:        c.Now,
		Home:       func([]byte, bool) (uint64, []byte) { return noStore, []byte(op.Then[0].Key) },
		Route:      func([]byte) *seampb.Route { return nil },
		SpreadFrom: func() int64 { return spreadFrom },
		Outranked:  func() bool { return false },
		Addresses:  func() []*seampb.Address { return nil },
	})
	go service.Run(life)
	caller, err := impl.NewInside(impl.Host{Local: alone{service: service, now: c.Now}}, client.Config{})
	if err != nil {
		panic(err)
	}
	defer caller.Close()
	f.left.Store(int64(writes))
	done := r.do(life, &goAPI{Client: (*client.Client)(caller)}, requestTimeout, op)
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
