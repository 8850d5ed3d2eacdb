package node

import (
	"context"
	"net"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/placement"
)

// tunnelCheck is how often a tunnel is checked against the way that the store's batches go.
const tunnelCheck = time.Second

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

// tunnel returns a connection that is closed once the link heals. The client then dials again.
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
