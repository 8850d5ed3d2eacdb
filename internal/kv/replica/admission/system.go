package admission

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// handleSystemOp answers once the update would change nothing, and until then sees that it is in the log.
// The answer is confirmed like a current read, so it has every update that was acknowledged before the call (R2).
func (q *Queue) handleSystemOp(c Call, op *seampb.SystemOp) {
	records, update := system.Records(q.machine.State.System), op.Update
	if q.env.Versions.MayWrite(version.Five) {
		update = records.WithAllRoom(update)
	}
	if _, changes := records.Apply(update); !changes {
		if v := q.gate.View(); v.Serving && v.Term == q.raft.Term() {
			q.host.Confirm(q.rangeID, Reading{Call: c, Response: &seampb.Response{System: records.Under(op.Prefixes...)}, View: v})
		} else {
			q.refuse(c, seampb.Error_UNAVAILABLE, "its leader has only just been elected")
		}
		return
	}
	logged := false
	for change := range q.raft.Log().Changes() {
		logged = logged || change.System.EqualVT(update)
	}
	if !logged {
		q.raft.ProposeChange(&wire.Change{System: update})
	}
	q.park(c, "the system keyspace has not been updated yet")
}
