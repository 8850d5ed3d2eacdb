package admission

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// handleSystemOp answers once the update would change nothing, and until then sees that it is in the log.
// The answer is confirmed like a current read, so it has every update that was acknowledged before the call (R2).
func (q *Queue) handleSystemOp(c Call, op *seampb.SystemOp) {
	records := system.Records(q.machine.State.System)
	if _, changes := records.Apply(op.Update); !changes {
		if v := q.gate.View(); v.Serving && v.Term == q.raft.Term() {
			q.host.Confirm(q.rangeID, Reading{Call: c, Response: &seampb.Response{System: records.Under(op.Prefixes...)}, View: v})
		} else {
			q.refuse(c, seampb.Error_UNAVAILABLE, "its leader has only just been elected")
		}
		return
	}
	logged := false
	for change := range q.raft.Log().Changes() {
		logged = logged || change.System.EqualVT(op.Update)
	}
	if !logged {
		q.raft.ProposeChange(&wire.Change{System: op.Update})
	}
	q.park(c, "the system keyspace has not been updated yet")
}
