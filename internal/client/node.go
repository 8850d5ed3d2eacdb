package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// The least time between two connections to a node that is down.
	redialAfter = 100 * time.Millisecond
	// How long a node may owe an answer, even to a ping, before it is given up.
	minSilence, maxSilence = 500 * time.Millisecond, 8 * time.Second
	// How long a node keeps a longer timeout that it has earned.
	earnedLasts = 30 * time.Second
)

// A node is an address, and the connection to it if there is one.
type node struct {
	c     *Client
	addr  string
	local bool

	conn atomic.Pointer[conn]
	// down is set when a connection fails, and cleared when one is answered.
	down   atomic.Bool
	dialed atomic.Int64 // mono
	// firstDialed is the first dial since a connection was last answered, or 0.
	firstDialed atomic.Int64 // mono
	// greeter is the store that answered the last connection, or 0.
	greeter atomic.Uint64
	// shunned is set while the node is draining, or a ping is overdue. It is too
	// soon to give it up, but what others can answer had better go to them.
	shunned atomic.Bool
	// leading is set while it is shunned, and yet busy serving as a leader. To ask others first would double those calls.
	leading atomic.Bool
	// doubted is set while a new connection waits for a voucher.
	doubted atomic.Bool
	// unfitUntil is when it may next be sent a transaction.
	unfitUntil atomic.Int64 // mono
	// noTicketsUntil is when it may next be asked for one.
	noTicketsUntil atomic.Int64 // mono
	// coordinating counts the transactions that are under way there.
	coordinating atomic.Int64
	// slow is set while the node says that it is catching up, or much slower than its peers.
	slow    atomic.Bool
	latency latency
	retimed atomic.Int64 // mono
	// askedForMark is full while the node owes its high-water mark.
	askedForMark chan struct{}

	mu sync.Mutex
	// clearBy is set while it is given up as silent: the time by which a thin link would have carried the largest request.
	clearBy  time.Duration
	earned   time.Duration // timeout beyond minSilence...
	earnedAt time.Duration // ...and when
}

// usable reports whether requests should be sent to the node. If not, it sees
// to it that the node's return will be noticed.
func (n *node) usable() bool {
	if !n.down.Load() {
		return true
	}
	if n.conn.Load() == nil && n.c.clock.mono()-time.Duration(n.dialed.Load()) > redialAfter {
		n.connection()
	}
	return false
}

// avoid reports whether the node is shunned. Now and then it has the node pinged,
// as a connection that nobody uses would never tell of a change.
func (n *node) avoid(spin uint32) bool {
	if !n.shunned.Load() {
		return false
	}
	if spin%16 == 0 {
		n.connection().probe()
	}
	return true
}

// connection returns the connection, which may still be opening.
func (n *node) connection() *conn {
	if cn := n.conn.Load(); cn != nil {
		return cn
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	cn := n.conn.Load()
	if cn == nil {
		cn = newConn(n)
		n.dialed.Store(int64(n.c.clock.mono()))
		n.firstDialed.CompareAndSwap(0, max(n.dialed.Load(), 1))
		n.conn.Store(cn)
		go cn.run()
	}
	return cn
}

// send passes a call to the node's connection, or says why it cannot.
func (n *node) send(k *call, sender *Batch) *seampb.Error {
	return n.connection().enqueue(k, sender)
}

func (n *node) routes(ctx context.Context, req *seampb.RoutesRequest) (*seampb.RoutesResponse, error) {
	var resp *seampb.RoutesResponse
	var err error
	if n.local {
		resp, err = n.c.config.Local.Routes(ctx, req)
	} else {
		resp, err = n.connection().routes(ctx, req)
	}
	if err == nil {
		err = n.c.identity.recognize(resp.Cluster)
	}
	if err == nil && resp.Ended {
		err = seampb.ErrEnded
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", n.addr, err)
	}
	return resp, nil
}

func (n *node) markSilent(inTransit time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.clearBy = n.c.clock.mono() + inTransit
}

// markUp notes that a new connection was answered after roundTrip, and returns
// the timeout that the node has earned.
//
// A node that is back at once after being given up was slow, not gone: a large
// message on a thin link, say. It earns twice the timeout, or that message
// would never get through. One that comes back later had stalled, and earns nothing.
func (n *node) markUp(roundTrip time.Duration) (earned time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.c.clock.mono()
	if now-n.earnedAt > earnedLasts {
		n.earned = 0
	}
	if n.clearBy != 0 && now-n.clearBy < minSilence+4*roundTrip {
		n.earned, n.earnedAt = min(2*n.earned+minSilence, maxSilence-minSilence), now
	}
	n.clearBy = 0
	n.firstDialed.Store(0)
	n.down.Store(false)
	return n.earned
}
