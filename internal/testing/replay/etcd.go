package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
)

func (c caller) viaEtcd(o *op, call func(context.Context, pb.KVClient)) {
	c.cfg().Node(c.IntN(len(c.cfg().Endpoints)), func(conn grpc.ClientConnInterface, _ string) {
		c.within(callTimeout, o, func(ctx context.Context) { call(ctx, pb.NewKVClient(conn)) })
	})
}

func etcdRetryable(err error) bool {
	return slices.Contains([]codes.Code{codes.Unavailable, codes.ResourceExhausted, codes.DeadlineExceeded}, status.Code(err))
}

func etcdRows(kvs ...*mvccpb.KeyValue) (rows []row) {
	for _, kv := range kvs {
		rows = append(rows, row{string(kv.GetKey()), string(kv.GetValue()), kv.GetModRevision(), kv.GetCreateRevision(), kv.GetVersion()})
	}
	return rows
}

func (c caller) etcdTransact() {
	o := c.newOp(etcdTxn, "etcd txn")
	defer c.readAfter(o)
	o.txn = c.transaction(false)
	c.giveReceipt(o)
	for _, s := range slices.Concat(o.txn.Then, o.txn.Otherwise) {
		s.WantValue = true
	}
	request := &pb.TxnRequest{Success: etcdOps(o.txn.Then), Failure: etcdOps(o.txn.Otherwise)}
	for _, check := range o.txn.Checks {
		request.Compare = append(request.Compare, etcdCompare(check))
	}
	c.viaEtcd(o, func(ctx context.Context, kv pb.KVClient) {
		resp, err := kv.Txn(ctx, request)
		if err == nil {
			c.conclude(o, answer{ts: resp.Header.Revision, text: etcdTxnText(resp)}, false)
			return
		}
		// DataLoss is for a transaction that may have committed, and has no response.
		if !etcdRetryable(err) && status.Code(err) != codes.DataLoss {
			c.fail(checkError, "%v\n%v", o, err)
		}
		c.conclude(o, answer{err: err}, true)
	})
}

var etcdRelations = map[seampb.Condition_Relation]pb.Compare_CompareResult{
	seampb.Condition_EQUAL:     pb.Compare_EQUAL,
	seampb.Condition_NOT_EQUAL: pb.Compare_NOT_EQUAL,
	seampb.Condition_LESS:      pb.Compare_LESS,
	seampb.Condition_GREATER:   pb.Compare_GREATER,
}

func etcdCompare(check *seampb.Check) *pb.Compare {
	k := check.Condition
	compare := &pb.Compare{Key: check.Key, RangeEnd: check.End, Result: etcdRelations[k.Relation]}
	switch k.Target {
	case seampb.Condition_VALUE:
		compare.Target, compare.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: k.Value}
	case seampb.Condition_VERSION:
		compare.Target, compare.TargetUnion = pb.Compare_VERSION, &pb.Compare_Version{Version: k.Number}
	case seampb.Condition_CREATED:
		compare.Target, compare.TargetUnion = pb.Compare_CREATE, &pb.Compare_CreateRevision{CreateRevision: k.Number}
	case seampb.Condition_MODIFIED:
		compare.Target, compare.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: k.Number}
	}
	return compare
}

func etcdOps(steps []*seampb.Step) (ops []*pb.RequestOp) {
	for _, s := range steps {
		op := new(pb.RequestOp)
		switch s.Kind {
		case seampb.Step_PUT:
			op.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: s.Key, Value: s.Value, PrevKv: true}}
		case seampb.Step_DELETE:
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: s.Key, RangeEnd: s.End, PrevKv: true}}
		default:
			op.Request = &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: s.Key, RangeEnd: s.End}}
		}
		ops = append(ops, op)
	}
	return ops
}

func etcdTxnText(resp *pb.TxnResponse) string {
	text := "else: "
	if resp.Succeeded {
		text = "then: "
	}
	for _, r := range resp.Responses {
		switch put, del, get := r.GetResponsePut(), r.GetResponseDeleteRange(), r.GetResponseRange(); {
		case put != nil:
			text += etcdRows(put.PrevKv)[0].text(true)
		case del != nil:
			text += fmt.Sprint(del.Deleted, " ", textOf(etcdRows(del.PrevKvs...), true))
		case int(get.GetCount()) == len(get.GetKvs()):
			text += textOf(etcdRows(get.GetKvs()...), true)
		default:
			text += "a wrong count"
		}
		text += "; "
	}
	return text
}

func (c caller) etcdRead() {
	o := c.newOp(read, "etcd range")
	request := &pb.RangeRequest{
		Key: c.anyKey(), Serializable: c.IntN(2) == 0, KeysOnly: c.IntN(4) == 0, CountOnly: c.IntN(6) == 0, Limit: int64(c.IntN(2) * c.IntN(30)),
	}
	if c.IntN(4) > 0 {
		request.Key, request.RangeEnd = c.anySpan()
	}
	var of *op
	if c.IntN(2) == 0 {
		request.Revision, of = c.someTime()
	}
	if c.IntN(4) == 0 {
		targets := []pb.RangeRequest_SortTarget{pb.RangeRequest_KEY, pb.RangeRequest_VERSION, pb.RangeRequest_CREATE}
		request.SortOrder, request.SortTarget = pb.RangeRequest_DESCEND, targets[c.IntN(len(targets))]
	}
	if c.IntN(6) == 0 {
		request.MinModRevision, _ = c.someTime()
	}
	c.etcdRange(o, request, of)
}

// etcdReadOn reads one key, and then a span at the revision of that answer, as etcd's STM and
// its mirror do. They rely on it to hold every write that was acknowledged before they began.
func (c caller) etcdReadOn() {
	first := c.newOp(read, "etcd range")
	c.etcdRange(first, &pb.RangeRequest{Key: c.anyKey()}, nil)
	if first.ret == 0 {
		return
	}
	o := c.newOp(read, "etcd range at a header's revision")
	o.call, o.complete, o.continued = first.call, true, true
	request := &pb.RangeRequest{Revision: first.ts, Serializable: c.IntN(2) == 0}
	request.Key, request.RangeEnd = c.anySpan()
	c.etcdRange(o, request, first)
}

// etcdRange sends a read. If its revision was that of an earlier operation, of is that one.
func (c caller) etcdRange(o *op, request *pb.RangeRequest, of *op) {
	o.ts, o.span = request.Revision, spanOf(request.Key, request.RangeEnd)
	if o.ts == 0 && !request.Serializable {
		o.current, o.complete = true, true
	}
	o.want = func(rows []row) string { return etcdRangeText(request, rows) }
	c.viaEtcd(o, func(ctx context.Context, kv pb.KVClient) {
		switch resp, err := kv.Range(ctx, request); {
		case err == nil:
			o.got = fmt.Sprint(textOf(etcdRows(resp.Kvs...), !request.KeysOnly), resp.More, " ", resp.Count)
			c.keepRead(o, resp.Header.Revision)
		case rpctypes.Error(err) == rpctypes.ErrCompacted:
			c.checkTooOld(o, of, err)
		case rpctypes.Error(err) == rpctypes.ErrFutureRev:
			c.checkFuture(o, of, err)
		case !etcdRetryable(err):
			c.fail(checkError, "%v\n%v", o, err)
		}
	})
}

// etcdRangeText is the answer that a request should get from the rows of its span.
func etcdRangeText(request *pb.RangeRequest, rows []row) string {
	count := len(rows)
	rows = slices.DeleteFunc(rows, func(r row) bool { return request.CountOnly || r.modified < request.MinModRevision })
	if request.SortOrder == pb.RangeRequest_DESCEND {
		slices.SortStableFunc(rows, func(a, b row) int {
			switch request.SortTarget {
			case pb.RangeRequest_VERSION:
				return cmp.Compare(b.version, a.version)
			case pb.RangeRequest_CREATE:
				return cmp.Compare(b.created, a.created)
			}
			return strings.Compare(b.key, a.key)
		})
	}
	more := request.Limit > 0 && len(rows) > int(request.Limit)
	if more {
		rows = rows[:request.Limit]
	}
	return fmt.Sprint(textOf(rows, !request.KeysOnly), more, " ", count)
}
