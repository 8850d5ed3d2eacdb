package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/seamkv/seam/client"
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
	if !isPlain(r) { // to fail on the key's state is what a Txn knows how to do
		resp, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: r}}}})
		if err != nil {
			return nil, err
		}
		return resp.Responses[0].GetResponsePut(), nil
	}
	if err := checkPut(r); err != nil {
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

// deleteSpan deletes a span. A range does not visit the keys that it deletes, so
// they are found afterwards, in the history: no other write of the range has a
// piece's timestamp, so the state just before it is exactly what was deleted.
func (s *kvServer) deleteSpan(ctx context.Context, r *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	gone := deletions{budget: s.budget, held: claimFor(ctx)}
	defer gone.held.release()
	revision, err := s.c.DeleteSpan(ctx, r.Key, endOf(r.Key, r.RangeEnd), client.ToEnd(), client.EachPiece(func(p client.Piece) error {
		before := client.AtConfirmed(p.Timestamp - 1)
		if !r.PrevKv {
			count, _, err := s.c.Count(ctx, p.Start, p.End, before)
			if err != nil {
				return err
			}
			return gone.add(count, nil)
		}
		for page, err := range s.c.Pages(ctx, p.Start, p.End, before) {
			if err == nil {
				err = gone.add(int64(len(page.Items)), page.Items)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}))
	if err != nil {
		return nil, statusOf(ctx, err)
	}
	slices.SortFunc(gone.kvs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return &pb.DeleteRangeResponse{Header: s.node.header(revision), Deleted: gone.count, PrevKvs: gone.kvs}, nil
}

// deletions gathers what the pieces of a span delete removed.
type deletions struct {
	budget *budget

	mu    sync.Mutex
	count int64
	kvs   []*mvccpb.KeyValue
	bytes int
	held  claim
}

func (g *deletions) add(count int64, items []client.Item) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count += count
	for _, item := range items {
		g.kvs = append(g.kvs, keyValueOf(item))
		g.bytes += footprint(item.Key, item.Value)
	}
	return cmp.Or(g.budget.checkResponse(g.bytes), g.held.resize(g.bytes))
}
