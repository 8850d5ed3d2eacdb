package etcdapi

import (
	"context"
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/seamkv/seam/internal/client"
)

// maxTxnSpans bounds the different keys and spans of a Txn, with all that are nested in it.
const maxTxnSpans = 4 * maxTxnOps

// errComesToAWrite ends a readTxn whose compares lead to a put or a delete.
var errComesToAWrite = errors.New("the Txn has to write")

// A readTxn is a Txn that writes nothing, on any keys and spans. It finds one instant
// for all that either branch names, and reads everything as of then.
type readTxn struct {
	s        *kvServer
	revision int64
	bytes    int
	held     claim
}

type namedSpan struct{ start, end string }

func (s *kvServer) readTxn(ctx context.Context, r *pb.TxnRequest) (_ *pb.TxnResponse, err error) {
	named := make(map[namedSpan]client.Span)
	if gatherSpans(r, named); len(named) > maxTxnSpans {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	if key := firstRead(r); len(named) == 0 && key != nil { // it reads only the past, and its revision must need no other range, nor any key
		named[namedSpan{}] = client.Span{Start: key, End: key}
	}
	t := readTxn{s: s, held: claimFor(ctx)}
	defer t.held.release()
	if t.revision, err = s.c.CoveringInstant(ctx, slices.Collect(maps.Values(named))...); err != nil {
		return nil, statusOf(ctx, err)
	}
	return t.run(ctx, r)
}

func gatherSpans(r *pb.TxnRequest, named map[namedSpan]client.Span) {
	add := func(key, rangeEnd []byte) {
		span := spanOf(key, rangeEnd)
		named[namedSpan{string(span.Start), string(span.End)}] = span
	}
	for _, c := range r.GetCompare() {
		add(c.Key, c.RangeEnd)
	}
	for _, op := range slices.Concat(r.GetSuccess(), r.GetFailure()) {
		if get := op.GetRequestRange(); get == nil {
			gatherSpans(op.GetRequestTxn(), named)
		} else if get.Revision <= 0 {
			add(get.Key, get.RangeEnd)
		}
	}
}

// firstRead returns the first key that a Txn reads if its compares hold, or nil.
func firstRead(r *pb.TxnRequest) []byte {
	for _, op := range r.GetSuccess() {
		if get := op.GetRequestRange(); get != nil {
			return get.Key
		} else if key := firstRead(op.GetRequestTxn()); key != nil {
			return key
		}
	}
	return nil
}

func spanOf(key, rangeEnd []byte) client.Span {
	if len(rangeEnd) == 0 {
		return client.Span{Start: key, End: append(slices.Clip(key), 0)}
	}
	return client.Span{Start: key, End: endOf(key, rangeEnd)}
}

func (t *readTxn) run(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, branch := &pb.TxnResponse{Header: t.s.node.header(t.revision), Succeeded: true}, r.GetSuccess()
	for _, c := range r.GetCompare() {
		if ok, err := t.compare(ctx, c); err != nil {
			return nil, statusOf(ctx, err)
		} else if !ok {
			resp.Succeeded, branch = false, r.Failure
			break
		}
	}
	for _, op := range branch {
		answer, err := t.runOp(ctx, op)
		if err != nil {
			return nil, err
		}
		resp.Responses = append(resp.Responses, answer)
	}
	return resp, nil
}

// compare holds if it does for every key of its span, or else for an absent key.
func (t *readTxn) compare(ctx context.Context, c *pb.Compare) (bool, error) {
	span, empty := spanOf(c.Key, c.RangeEnd), true
	for item, err := range t.s.c.Iterate(ctx, span.Start, span.End, client.AtConfirmed(t.revision)) {
		if empty = false; err != nil || !holds(c, keyValueOf(item)) {
			return false, err
		}
	}
	return !empty || holds(c, nil), nil
}

func (t *readTxn) runOp(ctx context.Context, op *pb.RequestOp) (*pb.ResponseOp, error) {
	if op.GetRequestPut() != nil || op.GetRequestDeleteRange() != nil {
		return nil, errComesToAWrite
	}
	r := op.GetRequestRange()
	if r == nil {
		resp, err := t.run(ctx, op.GetRequestTxn())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: resp}}, err
	}
	resp, err := t.read(ctx, r)
	if err != nil {
		return nil, err
	}
	for _, kv := range resp.Kvs {
		t.bytes += footprint(kv.Key, kv.Value)
	}
	if err := t.s.budget.checkResponse(t.bytes); err != nil {
		return nil, err
	}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: resp}}, t.held.resize(t.bytes)
}

func (t *readTxn) read(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if r.Revision > 0 {
		return t.s.readPast(ctx, r)
	}
	return t.s.read(ctx, r, []client.ReadOption{client.AtConfirmed(t.revision)})
}
