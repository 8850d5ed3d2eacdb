package etcdapi

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

// oneKey is the response to a Range of one key, with memory for all that it points to but the key and the value.
type oneKey struct {
	response pb.RangeResponse
	header   pb.ResponseHeader
	kv       mvccpb.KeyValue
	kvs      [1]*mvccpb.KeyValue
}

// answer fills in an empty oneKey.
func (o *oneKey) answer(ctx context.Context, n Node, r *pb.RangeRequest, got client.Result, err error) (*pb.RangeResponse, error) {
	if err != nil {
		return nil, readStatusOf(ctx, r, err)
	}
	o.response.Header = n.headerIn(&o.header, got.Timestamp)
	if got.Found {
		o.response.Kvs = o.kvs[:0]
		addOne(&o.response, r, keyValueIn(&o.kv, got.Item))
	}
	return &o.response, nil
}

// rangeOfOne answers a Range of one key, whose state is kv.
func rangeOfOne(r *pb.RangeRequest, kv *mvccpb.KeyValue, header *pb.ResponseHeader) *pb.RangeResponse {
	resp := &pb.RangeResponse{Header: header}
	if kv != nil {
		addOne(resp, r, kv)
	}
	return resp
}

func addOne(resp *pb.RangeResponse, r *pb.RangeRequest, kv *mvccpb.KeyValue) {
	resp.Count = 1
	if r.CountOnly || !passes(r, kv.CreateRevision, kv.ModRevision) {
		return
	}
	if r.KeysOnly {
		kv = &mvccpb.KeyValue{Key: kv.Key, CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision, Version: kv.Version}
	}
	resp.Kvs = append(resp.Kvs, kv)
}

// An inlineGet is the memory of a Range of one key that was started inline. It is used again once the reply is encoded.
type inlineGet struct {
	s       *kvServer
	call    *rpc.Call
	encoded []byte
	request pb.RangeRequest
	oneKey
	done func(client.Result, error)
}

// keptBytes is the longest request whose memory an inlineGet keeps.
const keptBytes = 256

var inlineGets sync.Pool

func (in inline) startGet(call *rpc.Call, request []byte) bool {
	g, _ := inlineGets.Get().(*inlineGet)
	if g == nil {
		g = new(inlineGet)
		g.done = g.reply
	}
	g.s, g.call, g.encoded = in.s, call, append(g.encoded, request...)
	r := &g.request
	if !decodeRange(g.encoded, r) || checkRange(r) != nil || !isOneKey(r.Key, r.RangeEnd) || in.s.compacted(r) {
		g.release()
		return false
	}
	var when [3]client.ReadOption
	in.Go(call, client.OpGet(r.Key, in.s.consistency(when[:0], r)...), g.done)
	return true
}

func (g *inlineGet) reply(got client.Result, err error) {
	g.call.Reply(g.answer(g.call, g.s.node, &g.request, got, err))
	g.release()
}

func (g *inlineGet) release() {
	if clear(g.encoded); cap(g.encoded) <= keptBytes {
		*g = inlineGet{encoded: g.encoded[:0], done: g.done}
		inlineGets.Put(g)
	}
}
