package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
)

// A playback makes the response to a Txn of several keys, once it has committed. Each
// operation sees the state before the transaction, under the writes of the operations
// ahead of it. For a key that state comes with the result. For a span it is read from
// the history, just before the transaction's revision.
type playback struct {
	s      *kvServer
	past   map[*pb.RangeRequest]pastRange
	header *pb.ResponseHeader
	// What has been written so far. A key that is in both was put last.
	puts    []client.Item // by key
	deletes []client.Span

	bytes int
	held  *claim
}

// fetchPatience is how long a Txn that has written tries to read what it must return, if its caller waits.
const fetchPatience, fetchPause = 30 * time.Second, 100 * time.Millisecond

// afterWrite is txn for a transaction that has written. Its room is reserved, so it claims none, and it outwaits an overload.
func (p *playback) afterWrite(ctx context.Context, r *pb.TxnRequest, taken *seampb.Branch) (*pb.TxnResponse, error) {
	ctx = memory.WithAccount(ctx, nil)
	p.s, p.held = &kvServer{c: p.s.c, node: p.s.node, budget: p.s.budget.afterWrite()}, new(claim)
	for began := time.Now(); ; {
		attempt := *p
		resp, err := attempt.txn(ctx, r, taken)
		if err == nil {
			return resp, nil
		}
		if !errors.Is(err, client.ErrOverloaded) || time.Since(began) > fetchPatience || !sleep.For(ctx, fetchPause) {
			return nil, committedWithout(p.header.Revision, err)
		}
	}
}

func (p *playback) txn(ctx context.Context, r *pb.TxnRequest, taken *seampb.Branch) (*pb.TxnResponse, error) {
	resp, branch := &pb.TxnResponse{Header: p.header, Succeeded: taken.Succeeded}, r.GetFailure()
	if taken.Succeeded {
		branch = r.GetSuccess()
	}
	for i, op := range branch {
		answer, err := p.op(ctx, op, taken.Steps[i])
		if err != nil {
			return nil, err
		}
		resp.Responses = append(resp.Responses, answer)
	}
	return resp, nil
}

func (p *playback) op(ctx context.Context, op *pb.RequestOp, result *seampb.StepResult) (*pb.ResponseOp, error) {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		resp, err := p.read(ctx, op.RequestRange, result)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: resp}}, err
	case *pb.RequestOp_RequestPut:
		resp, err := p.put(ctx, op.RequestPut, result)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: resp}}, err
	case *pb.RequestOp_RequestDeleteRange:
		r := op.RequestDeleteRange
		gone, err := p.read(ctx, &pb.RangeRequest{Key: r.Key, RangeEnd: r.RangeEnd, CountOnly: !r.PrevKv}, result)
		p.deletes = append(p.deletes, spanOf(r.Key, r.RangeEnd))
		p.puts = slices.DeleteFunc(p.puts, func(put client.Item) bool { return overlap(spanOf(r.Key, r.RangeEnd), spanOf(put.Key, nil)) })
		resp := &pb.DeleteRangeResponse{Header: p.header, Deleted: gone.GetCount(), PrevKvs: gone.GetKvs()}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: resp}}, err
	}
	resp, err := p.txn(ctx, op.GetRequestTxn(), result.Nested)
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: resp}}, err
}

func (p *playback) earlier() client.ReadOption { return client.AtConfirmed(p.header.Revision - 1) }

// before returns what a key held before the transaction.
func (p *playback) before(ctx context.Context, key []byte, result *seampb.StepResult) (client.Result, error) {
	if result.ValueOmitted {
		got, err := p.s.c.Get(ctx, key, p.earlier())
		if err != nil {
			return got, statusOf(ctx, err)
		}
		return got, nil
	}
	b := result.Before
	item := client.Item{Key: key, Value: b.GetValue(), Modified: b.GetModified(), Created: b.GetCreated(), Version: b.GetVersion()}
	return client.Result{Item: item, Found: b != nil}, nil
}

func (p *playback) put(ctx context.Context, r *pb.PutRequest, result *seampb.StepResult) (*pb.PutResponse, error) {
	if !isPlain(r) {
		result = result.Nested.Steps[0]
	}
	if p.wasDeleted(spanOf(r.Key, nil)) {
		result = new(seampb.StepResult)
	}
	old, err := p.before(ctx, r.Key, result)
	if err != nil {
		return nil, err
	}
	now := p.header.Revision
	item := client.Item{Key: r.Key, Value: r.Value, Created: cmp.Or(old.Created, now), Modified: now, Version: old.Version + 1}
	if r.IgnoreValue {
		item.Value = old.Value
	}
	i, _ := p.findPut(r.Key)
	p.puts = slices.Insert(p.puts, i, item)
	resp := &pb.PutResponse{Header: p.header}
	if r.PrevKv {
		resp.PrevKv = foundIn(old)
	}
	return resp, p.weigh(footprint(r.Key, old.Value))
}

func (p *playback) findPut(key []byte) (int, bool) {
	return slices.BinarySearchFunc(p.puts, key, func(item client.Item, key []byte) int { return bytes.Compare(item.Key, key) })
}

func (p *playback) wasDeleted(span client.Span) bool {
	return slices.ContainsFunc(p.deletes, func(d client.Span) bool { return overlap(d, span) })
}

func (p *playback) read(ctx context.Context, r *pb.RangeRequest, result *seampb.StepResult) (resp *pb.RangeResponse, err error) {
	if answer, ok := p.past[r]; ok {
		return answer.resp, nil
	}
	span := spanOf(r.Key, r.RangeEnd)
	first, _ := p.findPut(span.Start)
	puts := p.puts[first:]
	if end, _ := p.findPut(span.End); len(span.End) > 0 {
		puts = p.puts[first:end]
	}
	switch one, deleted := isOneKey(r.Key, r.RangeEnd), p.wasDeleted(span); {
	case one && len(puts) > 0:
		resp = rangeOfOne(r, keyValueOf(puts[0]), p.header)
	case one && deleted, !overlap(span, span):
		resp = new(pb.RangeResponse)
	case one:
		var old client.Result
		old, err = p.before(ctx, r.Key, result)
		resp = rangeOfOne(r, foundIn(old), p.header)
	case len(puts) > 0 || deleted:
		resp, err = p.readWritten(ctx, r, span, puts)
	default:
		resp, err = p.s.read(ctx, r, []client.ReadOption{p.earlier()})
	}
	if err != nil {
		return nil, err
	}
	resp.Header = p.header
	return resp, p.weigh(weightOf(resp))
}

// readWritten answers a Range of a span that holds some of the writes so far, among them puts.
func (p *playback) readWritten(ctx context.Context, r *pb.RangeRequest, span client.Span, puts []client.Item) (*pb.RangeResponse, error) {
	resp, sel := new(pb.RangeResponse), newSelection(r)
	add := func(items ...client.Item) {
		if resp.Count += int64(len(items)); !r.CountOnly {
			sel.add(items)
		}
	}
	for item, err := range p.s.c.Iterate(ctx, span.Start, span.End, p.earlier()) {
		if err != nil {
			return nil, statusOf(ctx, err)
		}
		for len(puts) > 0 && bytes.Compare(puts[0].Key, item.Key) <= 0 {
			add(puts[0])
			puts = puts[1:]
		}
		if _, replaced := p.findPut(item.Key); !replaced && !p.wasDeleted(spanOf(item.Key, nil)) {
			add(item)
		}
		if err := p.s.budget.checkResponse(p.bytes + sel.bytes); err != nil {
			return nil, err
		}
	}
	add(puts...)
	resp.Kvs = sel.take()
	resp.More = sel.more
	return resp, nil
}

// weigh counts more of the response against the node's budget.
func (p *playback) weigh(bytes int) error {
	p.bytes += bytes
	if err := p.s.budget.checkResponse(p.bytes); err != nil {
		return err
	}
	return p.held.resize(p.bytes)
}
