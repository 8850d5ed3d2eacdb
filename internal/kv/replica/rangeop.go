package replica

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
)

// handleRangeOp answers an operation that is done, and otherwise sets it going
// and holds it. A caller that is kept too long asks again.
func (q *requests) handleRangeOp(c Call) {
	r := q.replica
	switch op := c.Request.RangeOp; op.Kind {
	case seampb.RangeOp_SPLIT:
		if bytes.Equal(op.Key, r.machine.Desc().Start) {
			q.describe(c)
			return
		}
		if c.since == r.host.Now() {
			r.leading.ReconcileIn(0)
		}
		q.park(c, "the split is not done yet")
	case seampb.RangeOp_SYSTEM:
		q.handleSystemOp(c, op.System)
	case seampb.RangeOp_HOLDS:
		q.listHolds(c, op)
	case seampb.RangeOp_MERGE:
		q.requestMerge(c, op)
	case seampb.RangeOp_KEEP:
		q.keepReplica(c, r.machine.Desc().OnStore(op.Store))
	case seampb.RangeOp_TRANSFER:
		switch m := r.machine.Desc().OnStore(op.Store); {
		case m == nil || m.Learner:
			q.refuse(c, seampb.Error_REFUSED, "the store has no voting replica")
		case m.Replica == r.ID():
			q.describe(c)
		case r.leading.fences.any(r.host.Now()) && !r.clock.Due(c.since+parkTimeout/2): // the fences would stay behind
			q.park(c, "a scan has fenced it")
		default:
			r.leading.TransferTo(op.Store)
			q.park(c, "leadership has not moved yet")
		}
	}
}

func (q *requests) describe(c Call) {
	info := q.replica.Info()
	info.MergeStatus = q.replica.leading.MergeStatus()
	c.Respond(&seampb.Response{Timestamp: info.Closed, Replica: info})
}

// keepReplica ends a dispute on an operator's word (R22).
func (q *requests) keepReplica(c Call, m *seampb.Member) {
	switch r := q.replica; {
	case m == nil || m.Learner:
		q.refuse(c, seampb.Error_REFUSED, "the store has no voting replica")
	case r.machine.State.HasDiverged(m.Replica):
		q.refuse(c, seampb.Error_REFUSED, "that replica has been ruled out, and is being rebuilt")
	case !r.machine.State.Disputed:
		q.describe(c)
	default:
		if why := r.leading.Keep(m); why != "" {
			q.refuse(c, seampb.Error_REFUSED, why)
		} else {
			q.park(c, "the dispute has not ended yet")
		}
	}
}

// requestMerge starts or keeps up a caller's merge.
func (q *requests) requestMerge(c Call, op *seampb.RangeOp) {
	r := q.replica
	desc := r.machine.Desc()
	switch {
	case desc.Span().Contains(op.Boundary) && !bytes.Equal(op.Boundary, desc.Start):
		q.describe(c)
	case len(desc.End) == 0:
		q.refuse(c, seampb.Error_REFUSED, "it is the last range, and has no right neighbor")
	case !bytes.Equal(op.Boundary, desc.End):
		q.refuse(c, seampb.Error_REFUSED, "it has split since the merge was asked for")
	default:
		r.leading.RequestMerge(parkTimeout)
		q.park(c, "the merge is not done yet: "+r.leading.MergeStatus())
	}
}

// splitsAsked returns the keys at which callers are waiting for splits.
func (q *requests) splitsAsked() (keys [][]byte) {
	for _, c := range q.parked {
		if op := c.Request.RangeOp; op.GetKind() == seampb.RangeOp_SPLIT && !bytes.Equal(op.Key, q.replica.machine.Desc().Start) {
			keys = append(keys, op.Key)
		}
	}
	return keys
}
