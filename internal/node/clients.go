package node

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/etcdapi"
	"github.com/seamkv/seam/internal/placement"
	"github.com/seamkv/seam/internal/server"
)

// local is the way from the etcd API's client to this node's own store.
type local struct{ *server.Server }

func (l local) Submit(reqs []*seampb.Request, to client.Responder) { l.Server.Submit(reqs, to) }

// serveClients adds the etcd API to the node's services, and opens them.
func (n *Node) serveClients() (err error) {
	n.client, err = client.New(client.Config{Local: local{n.server}, TLS: n.clientTLS(), Zone: n.cfg.Zone, OverloadTimeout: 2 * time.Second})
	if err != nil {
		return err
	}
	etcdapi.Register(n.server.RPC(), n.client, etcdapi.Node{
		Addr: n.addr, TLS: n.certs != nil, Members: n.addresses, Budget: max(n.cfg.Settings.NodeMemory/16, 16<<20),
		IDs: func() (cluster, store uint64) {
			in := n.instance.Load()
			return xxhash.Sum64String(in.members().ClusterID()), in.id
		},
		DiskBytes: func() (bytes int64) {
			in := n.instance.Load()
			in.whileRunning(func() { bytes = in.store.Engine().Metrics().DiskBytes })
			return bytes
		},
	})
	n.wg.Go(func() { n.server.Serve(n.port) })
	return nil
}

// addresses lists the stores that a client might use.
func (n *Node) addresses() (list []*seampb.Address) {
	for _, m := range n.instance.Load().members().View().Members {
		if live := m.Status == placement.Live; m.Facts != nil && m.Status != placement.Gone && (live || !m.Leaving) {
			list = append(list, m.Address())
		}
	}
	return list
}
