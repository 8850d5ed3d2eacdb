package etcdapi_test

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// -etcd shows whether the model misreads etcd. It is off by default, as it needs one that runs. Give it after a change to
// the model. It passed on etcd 3.7.5 (journal/decisions/etcd-api.md).
var realEtcd = flag.String("etcd", "", "run TestAgainstModel on the etcd at this `address`, to check the model itself")

// A model is what etcd does, written as plainly as possible: a copy of the whole
// state for each revision. It takes each write's revision from the server.
type model struct {
	keys      []string
	revisions []int64
	states    []state
}

type state map[string]*mvccpb.KeyValue

func (m *model) latest() state { return m.states[len(m.states)-1] }

func (m *model) at(revision int64) state {
	i, found := slices.BinarySearch(m.revisions, revision)
	if !found {
		i--
	}
	return m.states[i]
}

func (s state) in(key, end []byte) (kvs []*mvccpb.KeyValue) {
	for k, kv := range s {
		if len(end) == 0 && k == string(key) || len(end) > 0 && k >= string(key) && (k < string(end) || string(end) == "\x00") {
			kvs = append(kvs, proto.CloneOf(kv))
		}
	}
	slices.SortFunc(kvs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return kvs
}

// A step is one request under way: before is what compares see.
type step struct {
	m             *model
	before, after state
	revision      int64
}

const farFuture = 1 << 62

func (s *step) read(r *pb.RangeRequest) (*pb.RangeResponse, error) {
	from := s.after
	if r.Revision == farFuture {
		return nil, rpctypes.ErrGRPCFutureRev
	} else if r.Revision > 0 {
		from = s.m.at(r.Revision)
	}
	kvs := from.in(r.Key, r.RangeEnd)
	resp := &pb.RangeResponse{Count: int64(len(kvs))}
	if r.CountOnly {
		return resp, nil
	}
	kvs = slices.DeleteFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		return kv.ModRevision < r.MinModRevision || r.MaxModRevision != 0 && kv.ModRevision > r.MaxModRevision ||
			kv.CreateRevision < r.MinCreateRevision || r.MaxCreateRevision != 0 && kv.CreateRevision > r.MaxCreateRevision
	})
	slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int {
		order := [...]int{
			bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
			cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value),
		}[r.SortTarget]
		if r.SortOrder == pb.RangeRequest_DESCEND {
			return -order
		}
		return order
	})
	if resp.More = r.Limit > 0 && len(kvs) > int(r.Limit); resp.More {
		kvs = kvs[:r.Limit]
	}
	for _, kv := range kvs {
		if r.KeysOnly {
			kv.Value = nil
		}
	}
	resp.Kvs = kvs
	return resp, nil
}

func (s *step) put(r *pb.PutRequest) (*pb.PutResponse, error) {
	old := s.after[string(r.Key)]
	switch {
	case r.Lease != 0:
		return nil, rpctypes.ErrGRPCLeaseNotFound
	case old == nil && (r.IgnoreValue || r.IgnoreLease):
		return nil, rpctypes.ErrGRPCKeyNotFound
	}
	kv := &mvccpb.KeyValue{Key: r.Key, Value: r.Value, CreateRevision: s.revision, ModRevision: s.revision, Version: 1}
	resp := &pb.PutResponse{}
	if old != nil {
		kv.CreateRevision, kv.Version = old.CreateRevision, old.Version+1
		if r.IgnoreValue {
			kv.Value = old.Value
		}
		if r.PrevKv {
			resp.PrevKv = old
		}
	}
	s.after[string(r.Key)] = kv
	return resp, nil
}

func (s *step) delete(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	kvs := s.after.in(r.Key, r.RangeEnd)
	for _, kv := range kvs {
		delete(s.after, string(kv.Key))
	}
	if r.PrevKv {
		return &pb.DeleteRangeResponse{Deleted: int64(len(kvs)), PrevKvs: kvs}
	}
	return &pb.DeleteRangeResponse{Deleted: int64(len(kvs))}
}

func (s *step) txn(r *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, ops := &pb.TxnResponse{Succeeded: true}, r.Success
	for _, c := range r.Compare {
		kvs := s.before.in(c.Key, c.RangeEnd)
		if len(kvs) == 0 {
			kvs = append(kvs, nil)
		}
		for _, kv := range kvs {
			order := [...]int{
				cmp.Compare(kv.GetVersion(), c.GetVersion()), cmp.Compare(kv.GetCreateRevision(), c.GetCreateRevision()),
				cmp.Compare(kv.GetModRevision(), c.GetModRevision()), bytes.Compare(kv.GetValue(), c.GetValue()), cmp.Compare(0, c.GetLease()),
			}[c.Target]
			if ![...]bool{order == 0, order > 0, order < 0, order != 0}[c.Result] || kv == nil && c.Target == pb.Compare_VALUE {
				resp.Succeeded, ops = false, r.Failure
			}
		}
	}
	for _, op := range ops {
		answer, err := s.op(op)
		if err != nil {
			return nil, err
		}
		resp.Responses = append(resp.Responses, answer)
	}
	return resp, nil
}

func (s *step) op(op *pb.RequestOp) (*pb.ResponseOp, error) {
	switch {
	case op.GetRequestRange() != nil:
		resp, err := s.read(op.GetRequestRange())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: resp}}, err
	case op.GetRequestPut() != nil:
		resp, err := s.put(op.GetRequestPut())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: resp}}, err
	case op.GetRequestDeleteRange() != nil:
		resp := s.delete(op.GetRequestDeleteRange())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: resp}}, nil
	}
	for _, key := range s.m.keys {
		if writes([]*pb.RequestOp{op}, key).clash {
			return nil, rpctypes.ErrGRPCDuplicateKey
		}
	}
	resp, err := s.txn(op.GetRequestTxn())
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: resp}}, err
}

// uses is what operations may do to a key. A wipe is a delete with no end, and a put that keeps something needs the key to exist.
type uses struct{ puts, keeps, deletes, wipes, clash bool }

func (u uses) or(o uses) uses {
	return uses{u.puts || o.puts, u.keeps || o.keeps, u.deletes || o.deletes, u.wipes || o.wipes, u.clash || o.clash}
}

// writes finds a clash if anything is done to a key besides a put, but for wipes.
func writes(ops []*pb.RequestOp, key string) (all uses) {
	for _, op := range ops {
		var u uses
		if r := op.GetRequestPut(); string(r.GetKey()) == key {
			u.puts, u.keeps = true, r.IgnoreValue || r.IgnoreLease
		} else if r := op.GetRequestDeleteRange(); r != nil && len(state{key: {}}.in(r.Key, r.RangeEnd)) > 0 {
			u.wipes = string(r.RangeEnd) == "\x00"
			u.deletes = !u.wipes
		}
		u = u.or(writes(op.GetRequestTxn().GetSuccess(), key)).or(writes(op.GetRequestTxn().GetFailure(), key))
		u.clash = u.clash || u.puts && (all.puts || all.deletes) || u.keeps && all.wipes || u.deletes && all.puts
		all = all.or(u)
	}
	return all
}

// A generator makes requests that are likely to matter in the model's state.
type generator struct {
	*rand.Rand
	m *model
}

func (g generator) oneIn(n int) bool { return g.IntN(n) == 0 }
func (g generator) key() []byte      { return []byte(g.m.keys[g.IntN(len(g.m.keys))]) }
func (g generator) value() []byte    { return []byte(values[g.IntN(len(values))]) }

// The last value is too large to come with a transaction's result.
var values = []string{"", "x", "y", "z", "x", "y", strings.Repeat("z", 5000)}

func (g generator) revision() int64 {
	return g.m.revisions[max(0, len(g.m.revisions)-1-g.IntN(20))]
}

func (g generator) read(key, end []byte) *pb.RequestOp {
	r := &pb.RangeRequest{Key: key, RangeEnd: end, KeysOnly: g.oneIn(4), CountOnly: g.oneIn(6), Limit: int64(g.IntN(5) - 1)}
	if g.oneIn(2) {
		// Without an order, etcd applies the limit before it sorts.
		r.SortTarget, r.SortOrder = pb.RangeRequest_SortTarget(g.IntN(5)), pb.RangeRequest_SortOrder(1+g.IntN(2))
	}
	for _, field := range []*int64{&r.Revision, &r.MinModRevision, &r.MaxModRevision, &r.MinCreateRevision, &r.MaxCreateRevision} {
		if g.oneIn(6) {
			*field = g.revision()
		}
	}
	if r.Serializable = r.Revision > 0 && g.oneIn(2); g.oneIn(30) {
		r.Revision = farFuture
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

func (g generator) delete(key, end []byte) *pb.RequestOp {
	r := &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: g.oneIn(2)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}}
}

func (g generator) put(key []byte) *pb.RequestOp {
	r := &pb.PutRequest{Key: key, Value: g.value(), PrevKv: g.oneIn(2)}
	switch g.IntN(15) {
	case 0:
		r.Value, r.IgnoreValue = nil, true
	case 1:
		r.IgnoreLease = true
	case 2:
		r.Lease = 42
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: r}}
}

func (g generator) compare(key []byte) *pb.Compare {
	c := &pb.Compare{Key: key, Target: pb.Compare_CompareTarget(g.IntN(5)), Result: pb.Compare_CompareResult(g.IntN(4))}
	kv, off := g.m.latest()[string(key)], int64(g.IntN(3)-1)
	switch c.Target {
	case pb.Compare_VERSION:
		c.TargetUnion = &pb.Compare_Version{Version: kv.GetVersion() + off}
	case pb.Compare_CREATE:
		c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: kv.GetCreateRevision() + off}
	case pb.Compare_MOD:
		c.TargetUnion = &pb.Compare_ModRevision{ModRevision: kv.GetModRevision() + off}
	case pb.Compare_VALUE:
		c.TargetUnion = &pb.Compare_Value{Value: g.value()}
	case pb.Compare_LEASE:
		c.TargetUnion = &pb.Compare_Lease{Lease: off}
	}
	return c
}

func (g generator) txn(key []byte, depth int) *pb.RequestOp {
	r := &pb.TxnRequest{}
	for range g.IntN(3) {
		r.Compare = append(r.Compare, g.compare(key))
	}
	for _, branch := range []*[]*pb.RequestOp{&r.Success, &r.Failure} {
		for _, kind := range g.Perm(8)[:g.IntN(4)] {
			switch {
			case kind == 0:
				*branch = append(*branch, g.put(key))
			case kind == 1:
				*branch = append(*branch, g.delete(key, nil))
			case kind == 2 && depth < 3:
				*branch = append(*branch, g.txn(key, depth+1))
			case kind < 5:
				*branch = append(*branch, g.read(key, nil))
			}
		}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r}}
}

// wideTxn makes a Txn of several keys and spans. A branch has one nested Txn at most, since
// etcd overlooks a put in one that a later one deletes.
func (g generator) wideTxn(depth int, writes bool) *pb.RequestOp {
	end := func() []byte { return [][]byte{nil, g.key()}[g.IntN(2)] }
	r := &pb.TxnRequest{}
	for range g.IntN(3) {
		c := g.compare(g.key())
		c.RangeEnd = end()
		r.Compare = append(r.Compare, c)
	}
	for _, branch := range []*[]*pb.RequestOp{&r.Success, &r.Failure} {
		nested := depth == 2
		for range g.IntN(5) {
			switch n := g.IntN(12); {
			case n < 2 && !nested:
				*branch, nested = append(*branch, g.wideTxn(depth+1, writes)), true
			case n < 6 && writes:
				*branch = append(*branch, g.put(g.key()))
			case n < 7 && writes:
				*branch = append(*branch, g.delete(g.key(), end()))
			default:
				*branch = append(*branch, g.read(g.key(), end()))
			}
		}
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: r}}
}

func (g generator) request() *pb.RequestOp {
	switch n := g.IntN(60); {
	case n == 0:
		return g.delete(g.key(), g.key())
	case n < 3:
		return g.delete(g.key(), nil)
	case n < 6:
		return g.read(g.key(), nil)
	case n < 14:
		return g.read(g.key(), g.key())
	case n < 22:
		return g.put(g.key())
	case n < 26:
		return g.wideTxn(0, false)
	case n < 46:
		return g.wideTxn(0, true)
	}
	return g.txn(g.key(), 0)
}

// onceCaughtUp repeats a serializable read, as etcd's client would, while the node's own replica says that it lags:
// it lacks the revision, or the end of a transaction before that. Any other request, and any other error, gets one try.
func onceCaughtUp(r *pb.RangeRequest, read func() (*pb.RangeResponse, error)) (*pb.RangeResponse, error) {
	for deadline := time.Now().Add(10 * time.Second); ; {
		resp, err := read()
		lags := status.Code(err) == codes.Unavailable &&
			(strings.Contains(err.Error(), "has not reached the timestamp") || strings.Contains(err.Error(), "a transaction has locked the key"))
		if !r.Serializable || !lags || time.Now().After(deadline) {
			return resp, err
		}
	}
}

// send makes a request, and returns the response and its revision.
func send(t *testing.T, kv pb.KVClient, op *pb.RequestOp) (*pb.ResponseOp, int64, error) {
	switch ctx := t.Context(); {
	case op.GetRequestRange() != nil:
		r := op.GetRequestRange()
		resp, err := onceCaughtUp(r, func() (*pb.RangeResponse, error) { return kv.Range(ctx, r) })
		if err == nil {
			checkStream(t, kv, r, resp)
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: resp}}, resp.GetHeader().GetRevision(), err
	case op.GetRequestPut() != nil:
		resp, err := kv.Put(ctx, op.GetRequestPut())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: resp}}, resp.GetHeader().GetRevision(), err
	case op.GetRequestDeleteRange() != nil:
		resp, err := kv.DeleteRange(ctx, op.GetRequestDeleteRange())
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: resp}}, resp.GetHeader().GetRevision(), err
	}
	resp, err := kv.Txn(t.Context(), op.GetRequestTxn())
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: resp}}, resp.GetHeader().GetRevision(), err
}

// checkStream requires the chunks of a RangeStream to add up to the answer to Range.
func checkStream(t *testing.T, kv pb.KVClient, r *pb.RangeRequest, want *pb.RangeResponse) {
	got, err := onceCaughtUp(r, func() (*pb.RangeResponse, error) {
		got := new(pb.RangeResponse)
		stream, err := kv.RangeStream(t.Context(), r)
		for err == nil {
			var chunk *pb.RangeStreamResponse
			if chunk, err = stream.Recv(); err == nil {
				proto.Merge(got, chunk.RangeResponse)
			}
		}
		return got, err
	})
	if *realEtcd != "" && status.Code(err) == codes.Unimplemented { // for sorting and filters
		return
	}
	if got.Header = want.Header; !errors.Is(err, io.EOF) || !proto.Equal(got, want) {
		t.Fatalf("%v\nstreamed %v (%v)\nwant %v", r, got, err, want)
	}
}

func dropHeaders(op *pb.ResponseOp) {
	switch resp := op.Response.(type) {
	case *pb.ResponseOp_ResponseRange:
		resp.ResponseRange.Header = nil
	case *pb.ResponseOp_ResponsePut:
		resp.ResponsePut.Header = nil
	case *pb.ResponseOp_ResponseDeleteRange:
		resp.ResponseDeleteRange.Header = nil
	case *pb.ResponseOp_ResponseTxn:
		resp.ResponseTxn.Header = nil
		for _, op := range resp.ResponseTxn.Responses {
			dropHeaders(op)
		}
	}
}

// TestAgainstModel sends random requests, each to a random node, and compares
// every field of every answer with the model's.
//
// All of etcd's writes have rising revisions, and so do those of one range. For half of the
// seeds the keys are in several ranges, which a current read after each write brings level.
func TestAgainstModel(t *testing.T) {
	t.Parallel()
	endpoints := []string{*realEtcd}
	if *realEtcd == "" {
		cluster := startCluster(t)
		for seed := 1; seed < 8; seed += 2 {
			split(t, cluster, fmt.Sprintf("model%d/b", seed), fmt.Sprintf("model%d/e", seed), fmt.Sprintf("model%d/f", seed))
		}
		endpoints = cluster.Endpoints()
	}
	var nodes []pb.KVClient
	for _, addr := range endpoints {
		conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		nodes = append(nodes, pb.NewKVClient(conn))
	}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := generator{rand.New(rand.NewPCG(seed, 0)), &model{}}
			for c := 'a'; c <= 'h'; c++ {
				g.m.keys = append(g.m.keys, fmt.Sprintf("model%d/%c", seed, c))
			}
			all := &pb.RangeRequest{Key: []byte(g.m.keys[0]), RangeEnd: []byte(g.m.keys[7] + "z")}
			first, err := nodes[0].Range(t.Context(), all)
			check(t, err)
			g.m.revisions, g.m.states = []int64{first.Header.Revision}, []state{{}}
			for range 900 {
				versions := len(g.m.states)
				if g.m.compare(t, nodes[g.IntN(len(nodes))], g.request()); len(g.m.states) > versions && seed%2 == 1 {
					g.m.compare(t, nodes[g.IntN(len(nodes))], &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: all}})
				}
			}
		})
	}
}

func (m *model) compare(t *testing.T, kv pb.KVClient, op *pb.RequestOp) {
	got, revision, err := send(t, kv, op)
	s := step{m: m, before: m.latest(), after: maps.Clone(m.latest()), revision: revision}
	want, wantErr := s.op(op)
	if (err == nil) != (wantErr == nil) || status.Code(err) != status.Code(wantErr) && op.GetRequestTxn() == nil {
		// Of several faults in a Txn, any may be reported.
		t.Fatalf("%v\ngave %v\nwant %v", op, err, wantErr)
	}
	if err != nil {
		return
	}
	dropHeaders(got)
	if !proto.Equal(got, want) {
		t.Fatalf("%v\ngave %v\nwant %v", op, got, want)
	}
	if last := m.revisions[len(m.revisions)-1]; !maps.Equal(s.before, s.after) {
		if revision <= last {
			t.Fatalf("%v\nhas revision %d, after %d", op, revision, last)
		}
		m.revisions, m.states = append(m.revisions, revision), append(m.states, s.after)
	}
}
