package admission

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// handleSystemOp answers once the update would change nothing, and until then sees that it is in the log.
// The answer is committed state. A leader that has just been deposed may not have the latest.
func (q *Queue) handleSystemOp(c Call, op *seampb.SystemOp) {
	records := system.Records(q.machine.State.System)
	if _, changes := records.Apply(op.Update); !changes {
		c.Respond(&seampb.Response{System: records.Under(op.Prefixes...)})
		return
	}
	logged := false
	for change := range q.raft.LoggedChanges() {
		logged = logged || change.System.EqualVT(op.Update)
	}
	if !logged {
		q.raft.ProposeChange(&wire.Change{System: op.Update})
	}
	q.park(c, "the system keyspace has not been updated yet")
}
