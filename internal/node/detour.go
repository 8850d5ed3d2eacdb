package node

import (
	"context"
	"net"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/ops/admin"
)

// tunnelCheck is how often a tunnel is checked against the way that the store's batches go.
const tunnelCheck = time.Second

// operator returns an operator's client for the node's own questions. It reaches the node itself at its listener, since only others
// need be able to dial what it advertises, and a node whose link is cut through a third.
func (n *Node) operator(endpoints ...string) *admin.Client {
	return admin.New(endpoints, n.clientTLS()).Through(func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == n.addr {
			addr = n.ListenAddr()
		} else if detour := n.detour(addr); detour != nil {
			if conn, err := outliveDial(ctx, detour); err == nil {
				return conn, nil
			}
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
}

// outliveDial returns a connection that lasts until it is closed. gRPC ends a dial's context as soon as it has connected.
func outliveDial(dialing context.Context, dial client.Dialer) (net.Conn, error) {
	life, end := context.WithCancel(context.WithoutCancel(dialing))
	defer context.AfterFunc(dialing, end)()
	conn, err := dial(life)
	if err != nil {
		end()
		return nil, err
	}
	return endingConn{conn, end}, nil
}

// An endingConn ends a context as it closes.
type endingConn struct {
	net.Conn
	end context.CancelFunc
}

func (c endingConn) Close() error {
	c.end()
	return c.Conn.Close()
}

// detour lets the node's own client reach a node the way that the store does, if that
// is through a third. It returns nil if not.
func (n *Node) detour(addr string) client.Dialer {
	in := n.instance.Load()
	if in == nil {
		return nil
	}
	for _, m := range in.members().View().Members {
		if m.Facts.GetAddr() != addr || m.Status == placement.Gone {
			continue
		}
		if via := in.store.Via(m.Store); via != 0 {
			return func(ctx context.Context) (net.Conn, error) { return in.tunnel(ctx, via, m.Store) }
		}
	}
	return nil
}

// tunnel returns a connection that is closed once the link heals, or ctx ends. The client then dials again.
func (in *instance) tunnel(ctx context.Context, via, store uint64) (net.Conn, error) {
	conn, err := in.links.Load().network.Endpoint.Tunnel(ctx, via, store)
	if err != nil {
		return nil, err
	}
	go func() {
		defer conn.Close()
		for sleep.For(ctx, tunnelCheck) && in.store.Via(store) != 0 {
		}
	}()
	return conn, nil
}
