package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

var always = &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_GREATER, Number: -1}

// A translation turns a Txn that writes, on several keys or spans, into one of Seam's
// transactions with the same shape: a step for each operation.
type translation struct {
	past map[*pb.RangeRequest]pastRange
	// faults are the errors of etcd's that the transaction meets on some paths. The label
	// of a FAIL step is an index.
	faults []error
}

// writeTxn runs a Txn that has been surveyed, and whose reads of the past have been made and are held.
func (s *kvServer) writeTxn(ctx context.Context, t *txn, r *pb.TxnRequest, held *claim) (*pb.TxnResponse, error) {
	if _, err := writesOf(r); err != nil {
		return nil, err
	}
	tr := translation{past: t.past}
	request := tr.txn(r)
	request.Ordered = true
	if !namesAKey(request) { // it still needs a revision
		request.Checks = append(request.Checks, &seampb.Check{Key: t.key, Condition: always})
	}
	g := appendOnlyIn(ctx)
	if g != nil {
		if err := refusal(g, "write", g.ConfineSteps(slices.Concat(request.Then, request.Otherwise))); err != nil {
			return nil, err
		}
	}
	result, err := s.c.Transact(ctx, request)
	switch {
	case err != nil:
		return nil, statusOf(ctx, err)
	case result.Decline.GetReason() == seampb.Decline_READS_TOO_LARGE: // puts that keep their values
		return nil, rpctypes.ErrGRPCRequestTooLarge
	case result.Decline.GetReason() == seampb.Decline_APPEND_ONLY:
		return nil, declined(g, result.Decline.Key)
	case result.Decline != nil:
		return nil, tr.faults[binary.BigEndian.Uint32(result.Decline.Key)]
	}
	p := playback{s: s, past: t.past, header: s.node.header(result.Timestamp), bytes: t.bytes, held: held}
	if !wrote(request, result.Branch) {
		return p.txn(ctx, r, result.Branch)
	}
	return p.afterWrite(ctx, r, result.Branch)
}

// wrote reports whether a transaction came to a write.
func wrote(t *seampb.Txn, taken *seampb.Branch) bool {
	steps := t.Otherwise
	if taken.Succeeded {
		steps = t.Then
	}
	for i, s := range steps {
		if s.Kind != seampb.Step_READ && (s.Kind != seampb.Step_NESTED || wrote(s.Nested, taken.Steps[i].Nested)) {
			return true
		}
	}
	return false
}

func (tr *translation) txn(r *pb.TxnRequest) *seampb.Txn {
	t := new(seampb.Txn)
	for _, c := range r.GetCompare() {
		check := &seampb.Check{Key: c.Key, Condition: cmp.Or(conditionOf(c), always)}
		if end, empty := stepEnd(c.Key, c.RangeEnd); !empty {
			check.End = end
		} else if check.Condition = never; holds(c, nil) {
			check.Condition = always
		}
		t.Checks = append(t.Checks, check)
	}
	for _, op := range r.GetSuccess() {
		t.Then = append(t.Then, tr.step(op))
	}
	for _, op := range r.GetFailure() {
		t.Otherwise = append(t.Otherwise, tr.step(op))
	}
	return t
}

// stepEnd translates a range_end for a step, in which nil means one key.
func stepEnd(key, rangeEnd []byte) (end []byte, empty bool) {
	if isOneKey(key, rangeEnd) {
		return nil, false
	}
	if end = endOf(key, rangeEnd); end == nil {
		return []byte{}, false
	}
	return end, bytes.Equal(end, key)
}

func nested(t *seampb.Txn) *seampb.Step { return &seampb.Step{Kind: seampb.Step_NESTED, Nested: t} }

func (tr *translation) step(op *pb.RequestOp) *seampb.Step {
	spanStep := func(kind seampb.Step_Kind, key, rangeEnd []byte, wantValue bool) *seampb.Step {
		end, empty := stepEnd(key, rangeEnd)
		if empty {
			return nested(new(seampb.Txn))
		}
		return &seampb.Step{Kind: kind, Key: key, End: end, WantValue: wantValue && end == nil}
	}
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		r := op.RequestRange
		if answer, ok := tr.past[r]; ok && answer.err != nil {
			return tr.fail(answer.err)
		} else if ok {
			return nested(new(seampb.Txn))
		}
		return spanStep(seampb.Step_READ, r.Key, r.RangeEnd, !r.KeysOnly && !r.CountOnly)
	case *pb.RequestOp_RequestDeleteRange:
		r := op.RequestDeleteRange
		return spanStep(seampb.Step_DELETE, r.Key, r.RangeEnd, r.PrevKv)
	case *pb.RequestOp_RequestPut:
		return tr.put(op.RequestPut)
	}
	return nested(tr.txn(op.GetRequestTxn()))
}

// put nests the step in a check if it needs the key to exist.
func (tr *translation) put(r *pb.PutRequest) *seampb.Step {
	put := &seampb.Step{Kind: seampb.Step_PUT, Key: r.Key, Value: r.Value, WantValue: r.PrevKv}
	switch {
	case r.Lease != 0:
		return tr.fail(rpctypes.ErrGRPCLeaseNotFound)
	case isPlain(r):
		return put
	case r.IgnoreValue:
		put.Kind, put.WantValue = seampb.Step_TOUCH, true
	}
	return nested(&seampb.Txn{
		Checks: []*seampb.Check{{Key: r.Key, Condition: exists}},
		Then:   []*seampb.Step{put}, Otherwise: []*seampb.Step{tr.fail(rpctypes.ErrGRPCKeyNotFound)},
	})
}

func (tr *translation) fail(err error) *seampb.Step {
	tr.faults = append(tr.faults, err)
	return &seampb.Step{Kind: seampb.Step_FAIL, Key: binary.BigEndian.AppendUint32(nil, uint32(len(tr.faults)-1))}
}

func namesAKey(t *seampb.Txn) bool {
	return len(t.Checks) > 0 || slices.ContainsFunc(slices.Concat(t.Then, t.Otherwise), func(s *seampb.Step) bool {
		return s.Kind != seampb.Step_FAIL && (s.Kind != seampb.Step_NESTED || namesAKey(s.Nested))
	})
}

// A write is a put or a delete that a Txn may make.
type write struct {
	client.Span
	put bool
	// keeps is set for a put that needs its key to exist.
	keeps bool
}

// clashes reports whether a write must not follow another. etcd lets a put meet a delete that has no end.
func (w write) clashes(earlier write) bool {
	anew := w.put && !w.keeps && len(earlier.End) == 0
	return (w.put || earlier.put) && !anew && len(w.End) > 0 && overlap(earlier.Span, w.Span)
}

func overlap(a, b client.Span) bool {
	below := func(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }
	return below(a.Start, a.End) && below(b.Start, b.End) && below(a.Start, b.End) && below(b.Start, a.End)
}

// maxTxnWrites bounds the pairs of writes that writesOf compares.
const maxTxnWrites = 8 * maxTxnOps

// writesOf lists what either branch may write. As in etcd, a key may be deleted again and
// again, but a put must be its only write on any path, but for deletes with no end.
func writesOf(r *pb.TxnRequest) (all []write, _ error) {
	for _, branch := range [...][]*pb.RequestOp{r.GetSuccess(), r.GetFailure()} {
		first := len(all)
		for _, op := range branch {
			writes, err := writesOfOp(op)
			if err != nil {
				return nil, err
			}
			for _, w := range writes {
				if slices.ContainsFunc(all[first:], w.clashes) {
					return nil, rpctypes.ErrGRPCDuplicateKey
				}
			}
			if all = append(all, writes...); len(all) > maxTxnWrites {
				return nil, rpctypes.ErrGRPCTooManyOps
			}
		}
	}
	return all, nil
}

func writesOfOp(op *pb.RequestOp) ([]write, error) {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestPut:
		return []write{{spanOf(op.RequestPut.Key, nil), true, op.RequestPut.IgnoreValue || op.RequestPut.IgnoreLease}}, nil
	case *pb.RequestOp_RequestDeleteRange:
		return []write{{Span: spanOf(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd)}}, nil
	}
	return writesOf(op.GetRequestTxn())
}
