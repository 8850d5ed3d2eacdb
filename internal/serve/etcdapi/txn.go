package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/txn/cell"
)

// maxTxnOps is etcd's default limit on the compares, or the operations of one
// branch, of a Txn and of those that it is nested in.
const maxTxnOps = 128

var (
	errBadCompare = status.Error(codes.InvalidArgument, "seam: a compare has an unknown target or result")
	errEmptyOp    = status.Error(codes.InvalidArgument, "seam: a transaction holds an empty operation")
)

// A txn is the survey of a Txn, and runs it if it names one key.
//
// All its compares, however nested, see the key as it was before. So what it
// does is a function of that one state: the range picks the write, from a chain
// of conditional mutations (plan.go), and returns the state, from which the
// whole response follows.
type txn struct {
	key        []byte
	several    bool // it names a span, or other keys besides
	writes     bool
	needsValue bool // the response depends on the previous value
	compares   bool // so it is never answered from the past
	ranges     int
	stale      int // how many of the ranges are serializable
	// past holds the answers to the ranges that name a revision. History does not
	// change, so they are read beforehand.
	past map[*pb.RangeRequest]pastRange
	// bytes is the size of the ranges' answers. Nested, thousands can name one value.
	bytes  int
	budget *budget

	header *pb.ResponseHeader
	before *mvccpb.KeyValue // nil if absent
	state  *mvccpb.KeyValue // as the operations so far have left it
}

type pastRange struct {
	resp *pb.RangeResponse
	err  error
}

// Txn runs a transaction. One on a single key, or that only reads, takes a cheaper way.
func (s *kvServer) Txn(ctx context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	t := txn{budget: s.budget}
	if err := t.survey(r, maxTxnOps); err != nil {
		return nil, err
	}
	if t.key == nil || t.several && !t.writes || t.readsOnlyThePast() && !t.serializable() {
		return rpc.Compose(ctx, func(ctx context.Context) (*pb.TxnResponse, error) { return s.readTxn(ctx, r) })
	}
	if t.writes {
		if err := s.reserve(ctx, returnedBy(r)); err != nil {
			return nil, err
		}
	}
	resp, err := s.runTxn(ctx, t, r)
	if read := t.uncoveredRead(r, resp, err); read != nil {
		return s.cover(ctx, t, r, read)
	}
	return resp, err
}

// uncoveredRead returns a Range of a Txn that might have written, if that only read after all.
func (t *txn) uncoveredRead(r *pb.TxnRequest, resp *pb.TxnResponse, err error) *pb.RangeRequest {
	if err != nil || !t.writes {
		return nil
	}
	read, _ := currentRead(r, resp)
	return read
}

// cover follows an uncovered read, since etcd's STM goes on to read other keys at its revision. Nothing
// has changed, so the Txn can run again, once one of its ranges is past every acknowledged write.
func (s *kvServer) cover(ctx context.Context, t txn, r *pb.TxnRequest, read *pb.RangeRequest) (*pb.TxnResponse, error) {
	for {
		span := spanOf(read.Key, nil)
		if len(read.Key) > client.MaxKeySize { // the start of a span need not be a key
			span = spanOf(read.Key, read.RangeEnd)
		}
		if at, err := s.c.CoveringInstant(ctx, span); err != nil {
			return nil, statusOf(ctx, err)
		} else if !client.Provisional(at) {
			return s.runTxn(ctx, t, r)
		}
		// Its revision must be provisional too, as only that of a read can be.
		if resp, err := s.readTxn(ctx, r); !errors.Is(err, errComesToAWrite) {
			return resp, err
		}
		resp, err := s.runTxn(ctx, t, r)
		if read = t.uncoveredRead(r, resp, err); read == nil {
			return resp, err
		}
	}
}

// afresh returns the survey of a transaction that has written nothing, as it was before that ran.
func (t txn) afresh() txn {
	t.bytes, t.header, t.before, t.state = 0, nil, nil, nil
	return t
}

// currentRead returns a Range that a Txn has read as of its own revision, if any, and whether it came to a write.
func currentRead(r *pb.TxnRequest, resp *pb.TxnResponse) (read *pb.RangeRequest, wrote bool) {
	branch := r.GetFailure()
	if resp.Succeeded {
		branch = r.GetSuccess()
	}
	for i, op := range branch {
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			if _, empty := stepEnd(op.RequestRange.Key, op.RequestRange.RangeEnd); !empty && op.RequestRange.Revision <= 0 {
				read = op.RequestRange
			}
		case *pb.RequestOp_RequestTxn:
			if inner, wrote := currentRead(op.RequestTxn, resp.Responses[i].GetResponseTxn()); wrote {
				return nil, true
			} else if inner != nil {
				read = inner
			}
		default:
			return nil, true
		}
	}
	return read, false
}

// runTxn runs a Txn that names one key, or that may write.
func (s *kvServer) runTxn(ctx context.Context, t txn, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	held := claimFor(ctx)
	defer held.release()
	var latest int64
	for request := range t.past {
		resp, err := s.readPast(ctx, request)
		if err != nil && status.Code(err) != codes.OutOfRange {
			return nil, err
		}
		t.past[request], latest = pastRange{resp, err}, max(latest, resp.GetHeader().GetRevision())
		if err := t.weigh(resp); err != nil {
			return nil, err
		}
		if err := held.resize(t.bytes); err != nil {
			return nil, err
		}
	}
	if t.several || t.writes && appendOnlyIn(ctx) != nil { // which alone marks the puts that must create
		return s.writeTxn(ctx, &t, r, &held)
	}
	st, err := s.txnStep(&t, r)
	if errors.Is(err, errLongChain) {
		return s.writeTxn(ctx, &t, r, &held)
	} else if err != nil {
		return nil, err
	}
	if t.serializable() && t.readsOnlyThePast() && latest > 0 { // nothing depends on the key's present state
		return st.respond(ctx, client.Result{Timestamp: latest}, nil)
	}
	if err := held.resize(t.bytes + st.bytes); err != nil {
		return nil, err
	}
	return st.run(ctx, s.c)
}

// readPast answers a Range of a Txn that names a revision. If the node's own replica cannot, it
// asks another: etcd's clients do not repeat a Txn, and their STM makes all its reads so.
func (s *kvServer) readPast(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	resp, err := s.read(ctx, r, s.consistency(nil, r))
	if r.Serializable && status.Code(err) == codes.Unavailable {
		return s.read(ctx, r, []client.ReadOption{client.At(r.Revision), client.Covering()})
	}
	return resp, err
}

// txnStep makes the transaction's one request, which returns the key's state before it.
func (s *kvServer) txnStep(t *txn, r *pb.TxnRequest) (st step[*pb.TxnResponse], _ error) {
	var chain *seampb.Mutation
	if t.writes {
		plan, err := t.planTxn(r)
		if err != nil {
			return st, err
		}
		// Outcomes share their compares, until the request is copied or encoded.
		chain = plan.chain()
		if st.bytes = chain.SizeVT(); st.bytes > rpc.MaxMessage {
			return st, rpctypes.ErrGRPCRequestTooLarge
		}
		st.op = client.OpMutate(t.key, chain, withPrevious(t.needsValue))
	} else if t.serializable() { // the client asks the node's own replica first, and then others, as in readPast
		st.op = client.OpGet(t.key, client.Recent())
	} else {
		st.op = client.OpGet(t.key, client.Covering())
	}
	st.respond = func(ctx context.Context, result client.Result, err error) (*pb.TxnResponse, error) {
		if err != nil && !errors.Is(err, client.ErrConditionFailed) {
			return nil, statusOf(ctx, err)
		}
		t.header, t.before = s.node.header(result.Timestamp), foundIn(result)
		t.state = t.before
		if !chainWrote(chain, result.Skipped) {
			return t.respond(r)
		}
		t.budget = t.budget.afterWrite()
		resp, err := t.respond(r)
		if err != nil {
			err = committedWithout(result.Timestamp, err)
		}
		return resp, err
	}
	return st, nil
}

// serializable reports whether the transaction may be answered from the past.
func (t *txn) serializable() bool {
	return !t.writes && !t.compares && t.ranges > 0 && t.stale == t.ranges
}

// readsOnlyThePast reports whether nothing but its revision depends on the present.
func (t *txn) readsOnlyThePast() bool { return !t.writes && !t.compares && len(t.past) == t.ranges }

// survey checks a transaction, and notes what it needs.
func (t *txn) survey(r *pb.TxnRequest, budget int) error {
	if budget -= max(len(r.GetCompare()), len(r.GetSuccess()), len(r.GetFailure())); budget < 0 {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, c := range r.GetCompare() {
		if err := t.name(c.GetKey(), c.GetRangeEnd()); err != nil {
			return err
		}
		if c.Target < pb.Compare_VERSION || c.Target > pb.Compare_LEASE || c.Result < pb.Compare_EQUAL || c.Result > pb.Compare_NOT_EQUAL {
			return errBadCompare
		}
		t.compares, t.needsValue = true, t.needsValue || c.Target == pb.Compare_VALUE
	}
	for _, branch := range [...][]*pb.RequestOp{r.GetSuccess(), r.GetFailure()} {
		for _, op := range branch {
			if err := t.surveyOp(op, budget); err != nil {
				return err
			}
		}
	}
	return nil
}

// Kubernetes takes a revision to name one change, and so would lose watch events. Its API server creates its first objects by
// transactions as it starts, and those begin with kubernetesObject. A plain put of one, as from a mirror, does no harm.
var (
	kubernetesObject = []byte("k8s\x00\n")
	errKubernetes    = status.Error(codes.InvalidArgument, "seam: Kubernetes would lose watch events here, since revisions repeat across ranges: give it etcd")
)

func (t *txn) surveyOp(op *pb.RequestOp, budget int) error {
	switch op := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		r := op.RequestRange
		if err := checkRange(r); err != nil {
			return err
		}
		if t.ranges++; r.Serializable {
			t.stale++
		}
		if r.Revision > 0 {
			if t.past == nil {
				t.past = make(map[*pb.RangeRequest]pastRange)
			}
			t.past[r] = pastRange{}
		}
		t.needsValue = true
		return t.name(r.Key, r.RangeEnd)
	case *pb.RequestOp_RequestPut:
		if err := checkPut(op.RequestPut); err != nil {
			return err
		} else if bytes.HasPrefix(op.RequestPut.GetValue(), kubernetesObject) {
			return errKubernetes
		}
		t.writes, t.needsValue = true, t.needsValue || op.RequestPut.PrevKv
		return t.name(op.RequestPut.Key, nil)
	case *pb.RequestOp_RequestDeleteRange:
		r := op.RequestDeleteRange
		t.writes, t.needsValue = true, t.needsValue || r.GetPrevKv()
		return t.name(r.GetKey(), r.GetRangeEnd())
	case *pb.RequestOp_RequestTxn:
		return t.survey(op.RequestTxn, budget)
	}
	return errEmptyOp
}

// name notes the keys that a compare or an operation names.
func (t *txn) name(key, rangeEnd []byte) error {
	switch {
	case len(key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case !isOneKey(key, rangeEnd), t.key != nil && !bytes.Equal(t.key, key):
		t.several = true
	}
	t.key = key
	return nil
}

// respond plays the transaction through. Unless the response is too large, it fails
// just where the plan made sure that nothing was written.
func (t *txn) respond(r *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, branch := &pb.TxnResponse{Header: t.header, Succeeded: true}, r.GetSuccess()
	for _, c := range r.GetCompare() {
		if !holds(c, t.before) {
			resp.Succeeded, branch = false, r.Failure
			break
		}
	}
	for _, op := range branch {
		answer, err := t.respondOp(op)
		if err != nil {
			return nil, err
		}
		resp.Responses = append(resp.Responses, answer)
	}
	return resp, nil
}

func (t *txn) respondOp(op *pb.RequestOp) (*pb.ResponseOp, error) {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		answer, ok := t.past[op.RequestRange]
		if !ok {
			answer.resp = rangeOfOne(op.RequestRange, t.state, t.header)
			answer.err = t.weigh(answer.resp)
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: answer.resp}}, answer.err
	case *pb.RequestOp_RequestPut:
		resp, err := t.respondPut(op.RequestPut)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: resp}}, err
	case *pb.RequestOp_RequestDeleteRange:
		resp := deletionOfOne(op.RequestDeleteRange, t.state, t.header)
		t.state = nil
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: resp}}, nil
	}
	resp, err := t.respond(op.GetRequestTxn())
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: resp}}, err
}

func (t *txn) weigh(resp *pb.RangeResponse) error {
	t.bytes += weightOf(resp)
	return t.budget.checkResponse(t.bytes)
}

func (t *txn) respondPut(r *pb.PutRequest) (*pb.PutResponse, error) {
	old := t.state
	switch {
	case r.Lease != 0:
		return nil, rpctypes.ErrGRPCLeaseNotFound // there are none
	case old == nil && (r.IgnoreValue || r.IgnoreLease):
		return nil, rpctypes.ErrGRPCKeyNotFound
	}
	now := t.header.Revision
	t.state = &mvccpb.KeyValue{
		Key: t.key, Value: r.Value,
		CreateRevision: cmp.Or(old.GetCreateRevision(), now), ModRevision: now, Version: old.GetVersion() + 1,
	}
	if r.IgnoreValue {
		t.state.Value = old.Value
	}
	resp := &pb.PutResponse{Header: t.header}
	if r.PrevKv {
		resp.PrevKv = old
	}
	return resp, nil
}

// holds evaluates a compare on a key's state, which is nil if it is absent.
func holds(c *pb.Compare, kv *mvccpb.KeyValue) bool {
	key := cell.Cell{Value: kv.GetValue(), Modified: kv.GetModRevision(), Created: kv.GetCreateRevision(), Version: kv.GetVersion()}
	return key.Meets(cmp.Or(conditionOf(c), always))
}
