package etcdapi

import (
	"context"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/client"
)

func checkPut(r *pb.PutRequest) error {
	switch {
	case len(r.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case len(r.Value) > client.MaxValueSize:
		return rpctypes.ErrGRPCRequestTooLarge
	case r.IgnoreValue && len(r.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case r.IgnoreLease && r.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

func withPrevious(wanted bool) (option client.WriteOption) {
	if wanted {
		option = client.WithPrevious()
	}
	return option
}

// isPlain reports whether a put succeeds whatever the key's state.
func isPlain(r *pb.PutRequest) bool { return !r.IgnoreValue && !r.IgnoreLease && r.Lease == 0 }

// Put sets a key.
func (s *kvServer) Put(ctx context.Context, r *pb.PutRequest) (*pb.PutResponse, error) {
	if !isPlain(r) || appendOnlyIn(ctx) != nil { // to fail on the key's state is what a Txn knows how to do
		resp, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: r}}}})
		if err != nil {
			return nil, err
		}
		return resp.Responses[0].GetResponsePut(), nil
	}
	if err := checkPut(r); err != nil {
		return nil, err
	}
	if err := s.reserve(ctx, previous(r.Key, r.PrevKv)); err != nil {
		return nil, err
	}
	return s.putStep(r).run(ctx, s.c)
}

func (s *kvServer) putStep(r *pb.PutRequest) step[*pb.PutResponse] {
	op := client.OpPut(r.Key, r.Value, withPrevious(r.PrevKv))
	return step[*pb.PutResponse]{op: op, respond: func(ctx context.Context, put client.Result, err error) (*pb.PutResponse, error) {
		if err != nil {
			return nil, statusOf(ctx, err)
		}
		resp := &pb.PutResponse{Header: s.node.header(put.Timestamp)}
		if r.PrevKv {
			resp.PrevKv = foundIn(put)
		}
		return resp, nil
	}}
}

// DeleteRange deletes a key or a span.
func (s *kvServer) DeleteRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if len(r.Key) == 0 {
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	if !isOneKey(r.Key, r.RangeEnd) {
		return s.deleteSpan(ctx, r)
	}
	if err := s.reserve(ctx, previous(r.Key, r.PrevKv)); err != nil {
		return nil, err
	}
	return s.deleteStep(r).run(ctx, s.c)
}

func (s *kvServer) deleteStep(r *pb.DeleteRangeRequest) step[*pb.DeleteRangeResponse] {
	op := client.OpDelete(r.Key, withPrevious(r.PrevKv))
	return step[*pb.DeleteRangeResponse]{op: op, respond: func(ctx context.Context, deleted client.Result, err error) (*pb.DeleteRangeResponse, error) {
		if err != nil {
			return nil, statusOf(ctx, err)
		}
		return deletionOfOne(r, foundIn(deleted), s.node.header(deleted.Timestamp)), nil
	}}
}

// deletionOfOne answers a DeleteRange of one key, whose state was kv.
func deletionOfOne(r *pb.DeleteRangeRequest, kv *mvccpb.KeyValue, header *pb.ResponseHeader) *pb.DeleteRangeResponse {
	resp := &pb.DeleteRangeResponse{Header: header}
	if kv != nil {
		resp.Deleted = 1
		if r.PrevKv {
			resp.PrevKvs = []*mvccpb.KeyValue{kv}
		}
	}
	return resp
}

// deleteSpan deletes a span by a transaction, so that no read finds half of it gone.
func (s *kvServer) deleteSpan(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if !r.PrevKv && s.c.TooWideToLock(ctx, r.Key, endOf(r.Key, r.RangeEnd)) {
		return s.deleteByRange(ctx, r)
	}
	gone := new(pb.DeleteRangeResponse) // nothing, if another call's delete serves this one
	revision, err := s.deletes.serve(ctx, lineName{s.node.Caller(ctx), string(r.Key), string(r.RangeEnd)}, func() (int64, error) {
		resp, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}}})
		if err != nil {
			return 0, err
		}
		gone = resp.Responses[0].GetResponseDeleteRange()
		return resp.Header.Revision, nil
	})
	if !r.PrevKv && status.Code(err) == codes.InvalidArgument { // as it is if its ranges' bounds do not fit in a commit
		return s.deleteByRange(ctx, r)
	} else if err != nil {
		return nil, err
	}
	gone.Header = s.node.header(revision)
	return gone, nil
}

// deleteByRange returns no values, since a piece's would be lost if another failed. A range does not visit the keys
// that it deletes, so they are counted afterwards, in the history: no other write of the range has a piece's timestamp.
func (s *kvServer) deleteByRange(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := s.reserve(ctx, nil); err != nil {
		return nil, err
	}
	var gone atomic.Int64
	revision, err := s.c.DeleteSpan(ctx, r.Key, endOf(r.Key, r.RangeEnd), client.ToEnd(), client.EachPiece(func(p client.Piece) error {
		count, _, err := s.c.Count(ctx, p.Start, p.End, client.AtConfirmed(p.Timestamp-1))
		gone.Add(count)
		return err
	}))
	if err != nil {
		return nil, statusOf(ctx, err)
	}
	return &pb.DeleteRangeResponse{Header: s.node.header(revision), Deleted: gone.Load()}, nil
}
