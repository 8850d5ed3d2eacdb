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
			if detour := c.config.Detour(addr); detour != nil {
				return detour
			}
		}
		go cn.awaitDetour()
	}
	return func(ctx context.Context) (net.Conn, error) { return c.connect(ctx, addr) }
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
			if cn.n.c.config.Detour(cn.n.addr) != nil {
				cn.cancel(errDetour)
			}
		}
	}
}
