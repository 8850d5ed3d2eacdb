package node

import (
	"context"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/membership/farewell"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/net/socket"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/serve/etcdapi"
	"github.com/seamkv/seam/internal/serve/publicapi"
	"github.com/seamkv/seam/internal/serve/server"
	"github.com/seamkv/seam/internal/serve/transactions"
)

// local is the way from the etcd API's client to this node's own store.
type local struct{ *server.Server }

func (l local) Submit(reqs []*seampb.Request, to client.Responder) {
	if req := reqs[0]; req.Txn != nil || req.AboutSession() { // which come alone
		l.Coordinate(to.Context(), req, to.Respond)
		return
	}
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

func (n *Node) coordinate(ctx context.Context, share uint16, req *seampb.Request, respond func(*seampb.Response)) {
	if in := n.instance.Load(); in != nil {
		if refusal := in.store.System().Refuses(req); refusal != nil {
			respond(&seampb.Response{Error: refusal})
			return
		}
	}
	n.transactions.Serve(ctx, share, req, respond)
}

func (n *Node) prove(recorded *seampb.RequestStatus, admin bool, respond func(*seampb.Response)) {
	n.transactions.Prove(recorded, admin, respond)
}

// home is that of the node's next session. A node that is on its way out, or serves no client, has none.
func (n *Node) home(last []byte, moveOn bool) (store uint64, key []byte) {
	in := n.instance.Load()
	if in == nil || in.links.Load() == nil || n.server.Draining() || in.members().View().Refusal() != "" {
		return 0, nil
	}
	if key, ok := in.store.LedKey(last, moveOn); ok {
		return in.id, key
	}
	return 0, nil
}

func (n *Node) addressOf(store uint64) string {
	if in := n.instance.Load(); in != nil && in.links.Load() != nil {
		if m, _ := in.members().View().Member(store); m.Facts != nil {
			return m.Address().Addr
		}
	}
	return ""
}

func (n *Node) clusterVersion() version.Version {
	if in := n.instance.Load(); in != nil {
		return in.version()
	}
	return 0
}

func (n *Node) spreadFrom() int64 {
	if in := n.instance.Load(); in != nil {
		return in.store.Settings().TxnSpreadFrom
	}
	return 0
}

func (n *Node) makeClient() (err error) {
	n.scratch.Dir = n.cfg.Dir
	n.client, err = client.NewInside(client.Host{
		Local: local{n.server}, Scratch: &n.scratch, Detour: n.detour, Share: n.server.ShareIn, Limited: n.server.LimitedIn, Actor: server.ActorIn, Hindered: rpc.Excuse, Cursors: n.doCursors,
	}, client.Config{Dial: n.dial, TLS: n.clientTLS(), Zone: n.cfg.Zone, OverloadTimeout: 2 * time.Second})
	if err != nil {
		return err
	}
	counts := &n.server.Metrics().Transactions
	counts.Logger, counts.SlowAfter = n.cfg.Logger, n.slowAfter
	n.transactions = transactions.New(transactions.Config{Client: n.client, Now: n.server.Now, Meter: counts, NoteKeys: n.server.NoteKeys,
		Outranked: n.client.Outranked, Home: n.home, Route: n.directory.Lookup, Addresses: n.addresses, AddressOf: n.addressOf,
		SpreadFrom: n.spreadFrom, LatestTime: n.timeAtLatest,
	})
	n.wg.Go(func() { n.transactions.Run(n.ctx) })
	return nil
}

func (n *Node) slowAfter() time.Duration {
	if in := n.instance.Load(); in != nil {
		return in.store.Settings().SlowAfter
	}
	return n.cfg.Settings.SlowAfter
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
	publicapi.Register(n.server.RPC(), n.client, &n.server.Metrics().Transactions)
	n.serveSystem()
	n.startExpiry()
	n.serveCursors()
	n.watches = etcdapi.Register(n.server.RPC(), n.client, etcdapi.Node{
		Addr: n.addr, TLS: n.certs != nil, Members: n.addresses, MaxResponse: n.server.Pool().Largest(),
		IDs: func() (cluster, store uint64) {
			if in := n.instance.Load(); in != nil {
				return xxhash.Sum64String(in.members().ClusterID()), in.id
			}
			return 0, 0
		},
		Caller:    func(ctx context.Context) string { return server.ActorIn(ctx).Name },
		DiskBytes: func() int64 { return n.engineMetrics().DiskBytes },
		History:   n.system, Stopping: n.server.Stopping(), CutOff: n.server.CutOff, Outnumbered: n.outnumbered, SureTime: n.sureTime,
	})
	salvage.RegisterSalvageServer(n.server.ForAdmins(), salvageService{n: n})
	restore.RegisterRestoreServer(n.server.ForAdmins(), &restoreService{n: n})
	farewell.RegisterTokensServer(n.server.ForNodes(), tokens{n: n})
	n.serveBackups()
	n.listenForTime()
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

func (n *Node) outnumbered() bool {
	lead := 0
	if in := n.instance.Load(); in != nil {
		for _, m := range in.members().View().Members {
			if m.Status == placement.Live {
				lead++
			} else if m.Status != placement.Gone && !m.Displaced {
				lead--
			}
		}
	}
	return lead <= 0
}
