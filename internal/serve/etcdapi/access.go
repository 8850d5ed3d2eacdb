package etcdapi

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/certs"
)

// guard holds a caller to its certificate. The node's own client, which does the work, may do anything.
func guard(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := permit(ctx, req); err != nil {
		return nil, err
	}
	if err := awaitJudgment(ctx); err != nil {
		return nil, err
	}
	if g := certs.GrantIn(ctx); len(g.AppendOnly) > 0 {
		ctx = context.WithValue(ctx, appendOnlyKey{}, g)
	}
	return handler(ctx, req)
}

// awaitJudgment sends a caller elsewhere, unless the node can soon tell that its certificate is in date.
func awaitJudgment(ctx context.Context) error {
	if err := certs.GrantIn(ctx).AwaitJudgment(ctx); err != nil {
		return status.Errorf(codes.Unavailable, "seam: %v", err)
	}
	return nil
}

// permit refuses in etcd's own words, by which its clients know the error. Their health check takes it for health.
func permit(ctx context.Context, req any) error {
	g := certs.GrantIn(ctx)
	if g.Unlimited() {
		return nil
	} else if _, reads := req.(*pb.RangeRequest); reads {
		return refusal(g, "read", allows(g, req))
	}
	return refusal(g, "write", allows(g, req))
}

func refusal(g *certs.Grant, what string, err error) error {
	if err == nil {
		return nil
	}
	g.Refused(what, err)
	return rpctypes.ErrGRPCPermissionDenied
}

// declined refuses a put that was made to create, and found a value.
func declined(g *certs.Grant, key []byte) error {
	g.Declined(key)
	return rpctypes.ErrGRPCPermissionDenied
}

// appendOnlyIn returns the grant of a call whose puts may have to create, and otherwise nil.
func appendOnlyIn(ctx context.Context) *certs.Grant {
	g, _ := ctx.Value(appendOnlyKey{}).(*certs.Grant)
	return g
}

type appendOnlyKey struct{}

// allows looks at both branches of a transaction, as etcd does. A put that must create passes, and is marked as it is translated.
func allows(g *certs.Grant, req any) (err error) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		return g.Allows(keys.Span(spanOf(r.GetKey(), r.GetRangeEnd())), false)
	case *pb.PutRequest:
		if r.GetIgnoreValue() || r.GetIgnoreLease() { // which need a value
			return g.Allows(keys.Only(r.GetKey()), true)
		}
		_, err = g.Creates(r.GetKey())
	case *pb.DeleteRangeRequest:
		return g.Allows(keys.Span(spanOf(r.GetKey(), r.GetRangeEnd())), true)
	case *pb.CompactionRequest:
		return g.Allows(keys.Span{}, true)
	case *pb.TxnRequest:
		for _, c := range r.GetCompare() {
			err = cmp.Or(err, g.Allows(keys.Span(spanOf(c.GetKey(), c.GetRangeEnd())), false))
		}
		for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
			err = cmp.Or(err, allows(g, requestOf(op)))
		}
	}
	return err
}

func requestOf(op *pb.RequestOp) any {
	switch r := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		return r.RequestRange
	case *pb.RequestOp_RequestPut:
		return r.RequestPut
	case *pb.RequestOp_RequestDeleteRange:
		return r.RequestDeleteRange
	}
	return op.GetRequestTxn()
}
