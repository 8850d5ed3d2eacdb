package client

import (
	"context"
	"errors"
	"net"
	"time"
)

// detourEvery is how often a connection that has yet to open looks for another way.
const detourEvery = 200 * time.Millisecond

var errDetour = errors.New("it answers only through another node")

// A Dialer opens a connection that may last until ctx ends.
type Dialer func(ctx context.Context) (net.Conn, error)

// dialer chooses the way to the node. Only one that is in trouble is asked about,
// since finding a detour costs heartbeats.
func (cn *conn) dialer() Dialer {
	c, addr := cn.n.c, cn.n.addr
	if c.config.Detour != nil {
		if cn.n.down.Load() {
			if detour := cn.n.detour(); detour != nil {
				return detour
			}
		}
		go cn.awaitDetour()
	}
	return func(ctx context.Context) (net.Conn, error) { return c.connect(ctx, addr) }
}

// detour does not ask about a node that may only be busy with the handshakes of all the others.
func (n *node) detour() Dialer {
	if waited := n.c.clock.mono() - time.Duration(n.firstDialed.Load()); waited+detourEvery < n.c.nodes.patience() {
		return nil
	}
	return n.c.config.Detour(n.addr)
}

// awaitDetour gives up a direct connection that does not open, as soon as there is another way.
func (cn *conn) awaitDetour() {
	ticker := time.NewTicker(detourEvery)
	defer ticker.Stop()
	for {
		select {
		case <-cn.opened:
			return
		case <-cn.ctx.Done():
			return
		case <-ticker.C:
			if cn.n.detour() != nil {
				cn.cancel(errDetour)
			}
		}
	}
}
