package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/internal/client"
)

// NewKV returns the KV service, on top of a client that is in no node.
func NewKV(c *client.Client) pb.KVServer {
	return &kvServer{c: c, budget: &budget{most: 1 << 30}, node: Node{IDs: func() (cluster, store uint64) { return 1, 1 }}}
}
