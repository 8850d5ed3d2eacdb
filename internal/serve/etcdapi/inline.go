package etcdapi

import (
	"bytes"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

const (
	// inlineBytes is the size of the largest request that is started inline.
	inlineBytes = 16 << 10
	// inlineRanges bounds how many copies of a value are encoded on one of the store's workers.
	inlineRanges = 4
	// inlineParts bounds the compares and operations of a Txn, as an inline call is charged only for its bytes.
	inlineParts = 16
)

// A step is a call that takes one operation on one key.
type step[Response any] struct {
	op      client.Op
	respond func(context.Context, client.Result, error) (Response, error)
	// bytes is the size of the operation, if that may be much more than the request's.
	bytes int
}

func (st step[Response]) run(ctx context.Context, c *client.Client) (Response, error) {
	result, err := c.Do(ctx, st.op)
	return st.respond(ctx, result, err)
}

func (st step[Response]) start(call *rpc.Call, b *client.Batch) {
	respond := st.respond
	b.Go(call, st.op, func(result client.Result, err error) { call.Reply(respond(call, result, err)) })
}

// inline starts a connection's small and valid steps, which are nearly all calls,
// without a goroutine. The rest is left to the handlers.
type inline struct {
	s *kvServer
	*client.Batch
}

func (in inline) Start(call *rpc.Call, method string, request []byte) bool {
	if len(request) > inlineBytes {
		return false
	}
	if method == "Range" {
		return in.startGet(call, request)
	}
	switch request = bytes.Clone(request); method {
	case "Put":
		r := new(pb.PutRequest)
		if decodePut(request, r) && checkPut(r) == nil && reserveUnread(call, previous(r.Key, r.PrevKv)) {
			in.s.putStep(r).start(call, in.Batch)
			return true
		}
	case "DeleteRange":
		r := new(pb.DeleteRangeRequest)
		if decodeDelete(request, r) && len(r.Key) > 0 && isOneKey(r.Key, r.RangeEnd) && reserveUnread(call, previous(r.Key, r.PrevKv)) {
			in.s.deleteStep(r).start(call, in.Batch)
			return true
		}
	case "Txn":
		r := new(pb.TxnRequest)
		return decodeTxn(request, r) && in.startTxn(call, r)
	}
	return false
}

func (in inline) startTxn(call *rpc.Call, r *pb.TxnRequest) bool {
	s, t := in.s, &txn{budget: in.s.budget}
	if t.survey(r, maxTxnOps) != nil || t.key == nil || t.several || t.past != nil || t.ranges > inlineRanges {
		return false
	}
	st, err := s.txnStep(t, r)
	if err != nil || st.bytes > inlineBytes || t.writes && !reserveUnread(call, returnedBy(r)) {
		return false
	}
	respond := st.respond
	in.Go(call, st.op, func(result client.Result, err error) {
		resp, err := respond(call, result, err)
		if read := t.uncoveredRead(r, resp, err); read != nil {
			call.Go(func(ctx context.Context) (any, error) { return s.cover(ctx, t.afresh(), r, read) })
		} else {
			call.Reply(resp, err)
		}
	})
	return true
}
