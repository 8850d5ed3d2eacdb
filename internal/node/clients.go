package node

import (
	"context"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/net/socket"
	"github.com/seamkv/seam/internal/node/etcdapi"
	"github.com/seamkv/seam/internal/node/publicapi"
	"github.com/seamkv/seam/internal/node/server"
	"github.com/seamkv/seam/internal/ops/restore"
)

// local is the way from the etcd API's client to this node's own store.
type local struct{ *server.Server }

func (l local) Submit(reqs []*seampb.Request, to client.Responder) {
	l.Server.Submit(to.Context(), reqs, to)
}

func (local) Account(ctx context.Context) client.Account {
	if account := memory.AccountOf(ctx); account != nil {
		return account
	}
	return nil
}

func (n *Node) relay(read *seampb.Read, resp *seampb.Response) { n.client.Relay(read, resp) }

func (n *Node) gather(ctx context.Context) (int64, bool) { return n.client.GatherMarks(ctx) }

func (n *Node) coordinate(ctx context.Context, req *seampb.TxnRequest, respond func(*seampb.Response)) {
	n.client.Coordinate(ctx, req, respond)
}

func (n *Node) makeClient() (err error) {
	n.client, err = client.New(client.Config{
		Local: local{n.server}, Dial: n.dial, Detour: n.detour, Share: n.server.ShareIn, Limited: n.server.LimitedIn, Actor: server.ActorIn,
		TLS: n.clientTLS(), Zone: n.cfg.Zone, OverloadTimeout: 2 * time.Second, Coordinates: true,
	})
	return err
}

// dial opens a connection for the node's own client. That does not say whose certificate it
// met, so the connection ends at any change of trust, and the next handshake decides.
func (n *Node) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := socket.Dial(ctx, addr)
	if err == nil && n.certs != nil {
		context.AfterFunc(ctx, n.certs.Watch(nil, func() { conn.Close() }))
	}
	return conn, err
}

// serveClients adds the public API and etcd's to the node's services, and opens them.
func (n *Node) serveClients() error {
	publicapi.Register(n.server.RPC(), n.client)
	etcdapi.Register(n.server.RPC(), n.client, etcdapi.Node{
		Addr: n.addr, TLS: n.certs != nil, Members: n.addresses, MaxResponse: n.server.Pool().Largest(),
		IDs: func() (cluster, store uint64) {
			if in := n.instance.Load(); in != nil {
				return xxhash.Sum64String(in.members().ClusterID()), in.id
			}
			return 0, 0
		},
		DiskBytes: func() int64 { return n.engineMetrics().DiskBytes },
	})
	salvage.RegisterSalvageServer(n.server.ForAdmins(), salvageService{n: n})
	restore.RegisterRestoreServer(n.server.ForAdmins(), &restoreService{n: n})
	n.serveSystem()
	n.serveBackups()
	n.wg.Go(func() {
		defer close(n.allTaken)
		n.server.Serve(n.port)
	})
	return nil
}

// addresses lists the stores that a client might use.
func (n *Node) addresses() (list []*seampb.Address) {
	in := n.instance.Load()
	if in == nil || in.members().ClusterID() == "" {
		return nil
	}
	for _, m := range in.members().View().Members {
		if live := m.Status == placement.Live; m.Facts != nil && m.Status != placement.Gone && !m.Displaced && (live || !m.Leaving) {
			list = append(list, m.Address())
		}
	}
	return list
}
