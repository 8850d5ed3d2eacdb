package admission

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// handleRangeOp answers an operation that is done, and otherwise sets it going
// and holds it. A caller that is kept too long asks again.
func (q *Queue) handleRangeOp(c Call) {
	switch op := c.Request.RangeOp; op.Kind {
	case seampb.RangeOp_SPLIT:
		if bytes.Equal(op.Key, q.machine.Desc().Start) {
			q.describe(c)
			return
		}
		if c.since == q.host.Now() {
			q.leading.ReconcileIn(0)
		}
		q.park(c, "the split is not done yet")
	case seampb.RangeOp_SYSTEM:
		q.handleSystemOp(c, op.System)
	case seampb.RangeOp_RESTORE, seampb.RangeOp_CLEAR_DOUBT:
		switch status, err := q.leading.Restore(op); {
		case err != nil:
			q.refuse(c, seampb.Error_UNAVAILABLE, "the store cannot read the data")
		case status != nil:
			c.Respond(&seampb.Response{Restore: status})
		default:
			q.park(c, "it is in the middle of a change")
		}
	case seampb.RangeOp_CHECK:
		switch m := q.machine.Desc().OnStore(op.Store); {
		case m == nil || m.Learner || m.Replica == q.raft.ID():
			q.refuse(c, seampb.Error_REFUSED, "the store is not one of the leader's fellow voters")
		case q.leading.TakeDifference(m):
			q.describe(c)
		default:
			q.park(c, "the difference is not in its log yet")
		}
	case seampb.RangeOp_LOCKS:
		q.listLocks(c, op)
	case seampb.RangeOp_MERGE:
		q.requestMerge(c, op)
	case seampb.RangeOp_KEEP:
		q.keepReplica(c, q.machine.Desc().OnStore(op.Store))
	case seampb.RangeOp_TRANSFER:
		switch m := q.machine.Desc().OnStore(op.Store); {
		case m == nil || m.Learner:
			q.refuse(c, seampb.Error_REFUSED, "the store has no voting replica")
		case m.Replica == q.raft.ID():
			q.describe(c)
		case q.leading.scans.anyStarved(q.host.Now()), q.leading.scans.any(q.host.Now()) && !q.clock.Due(c.since+parkTimeout/2): // the fences would stay behind
			q.park(c, "a scan has fenced it")
		default:
			q.leading.TransferTo(op.Store)
			q.park(c, "leadership has not moved yet")
		}
	}
}

func (q *Queue) describe(c Call) {
	info := q.owner.Info(q.gate.View())
	info.MergeStatus = q.leading.MergeStatus()
	c.Respond(&seampb.Response{Timestamp: info.Closed, Replica: info})
}

// keepReplica ends a dispute on an operator's word (R22).
func (q *Queue) keepReplica(c Call, m *seampb.Member) {
	switch {
	case m == nil || m.Learner:
		q.refuse(c, seampb.Error_REFUSED, "the store has no voting replica")
	case q.machine.State.HasDiverged(m.Replica):
		q.refuse(c, seampb.Error_REFUSED, "that replica has been ruled out, and is being rebuilt")
	case !q.machine.State.Disputed:
		q.describe(c)
	default:
		if why := q.leading.Keep(m); why != "" {
			q.refuse(c, seampb.Error_REFUSED, why)
		} else {
			q.park(c, "the dispute has not ended yet")
		}
	}
}

// requestMerge starts or keeps up a caller's merge.
func (q *Queue) requestMerge(c Call, op *seampb.RangeOp) {
	desc := q.machine.Desc()
	switch {
	case desc.Span().Contains(op.Boundary) && !bytes.Equal(op.Boundary, desc.Start):
		q.describe(c)
	case len(desc.End) == 0:
		q.refuse(c, seampb.Error_REFUSED, "it is the last range, and has no right neighbor")
	case !bytes.Equal(op.Boundary, desc.End):
		q.refuse(c, seampb.Error_REFUSED, "it has split since the merge was asked for")
	default:
		q.leading.RequestMerge(parkTimeout)
		q.park(c, "the merge is not done yet: "+q.leading.MergeStatus())
	}
}

// RefuseMerges answers the callers who are waiting for the range to absorb its right neighbor.
func (q *Queue) RefuseMerges(why string) {
	var refused []Call
	q.parked = slices.DeleteFunc(q.parked, func(c Call) bool {
		op := c.Request.RangeOp
		waits := op.GetKind() == seampb.RangeOp_MERGE && bytes.Equal(op.Boundary, q.machine.Desc().End)
		if waits {
			refused = append(refused, c)
		}
		return waits
	})
	for _, c := range refused {
		q.refuse(c, seampb.Error_REFUSED, why)
	}
}

// SplitsAsked returns the keys at which callers are waiting for splits.
func (q *Queue) SplitsAsked() (keys [][]byte) {
	for _, c := range q.parked {
		if op := c.Request.RangeOp; op.GetKind() == seampb.RangeOp_SPLIT && !bytes.Equal(op.Key, q.machine.Desc().Start) {
			keys = append(keys, op.Key)
		}
	}
	return keys
}
