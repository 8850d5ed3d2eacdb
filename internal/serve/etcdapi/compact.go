package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// History says which revisions are served.
type History interface {
	// Kept is the setting history.keep.
	Kept() time.Duration
	// Compacted is the latest revision that Compact was given, as far as this node knows, or 0. It must be cheap.
	Compacted() int64
	// Compact raises that for the whole cluster, and reports whether it was lower.
	Compact(ctx context.Context, revision int64) (raised bool, _ error)
}

// Compact has this API refuse older revisions. It deletes nothing, so pins, backups and the other APIs are unaffected.
func (s *kvServer) Compact(ctx context.Context, r *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	if err := s.node.awaitTime(ctx); err != nil {
		return nil, err
	}
	latest := s.c.Now()
	if r.Revision > latest { // another node's clock may have given it
		var err error
		if latest, err = s.c.CoveringTimestamp(ctx); err != nil {
			return nil, statusOf(ctx, err)
		} else if r.Revision > latest {
			return nil, rpctypes.ErrGRPCFutureRev
		}
	}
	switch raised, err := s.node.History.Compact(ctx, r.Revision); {
	case err != nil:
		return nil, err
	case !raised:
		return nil, rpctypes.ErrGRPCCompacted
	}
	return &pb.CompactionResponse{Header: s.node.header(latest)}, nil
}

func (s *kvServer) compacted(r *pb.RangeRequest) bool {
	return r.Revision > 0 && r.Revision < s.node.History.Compacted()
}
