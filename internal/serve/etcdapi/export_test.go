package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/internal/client"
)

// NewKV returns the KV service, on top of a client that is in no node.
func NewKV(c *client.Client) pb.KVServer {
	return &kvServer{c: c, budget: &budget{most: 1 << 30}, node: Node{
		History: allHistory{}, IDs: func() (cluster, store uint64) { return 1, 1 }, Caller: func(context.Context) string { return "" },
	}}
}

// allHistory has never been compacted.
type allHistory struct{ History }

func (allHistory) Compacted() int64    { return 0 }
func (allHistory) Kept() time.Duration { return 2 * time.Minute }

// DeleteByRange is DeleteRange as it goes on too many ranges.
func DeleteByRange(ctx context.Context, kv pb.KVServer, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	return kv.(*kvServer).deleteByRange(ctx, r)
}
