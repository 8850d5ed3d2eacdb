package admission

import (
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// Holds have a limit in each range, and one for the whole store. Beyond either, a step is taken only
// from its caller's own ration, so whoever has used up the room does not keep the others out.

const maxHolds = 16 << 10

// A Responder is rationed if it knows its caller. Ration takes bytes of that caller's, if so many are left.
type rationed interface{ Ration(bytes int) bool }

// CountHolds brings the replica's part of the store's total up to date.
func (q *Queue) CountHolds() {
	var bytes int64
	if q.gate.State() < lifecycle.Destroyed {
		bytes = q.machine.Data.Holds.Bytes()
	}
	if bytes != q.countedHolds {
		q.shared.holdBytes.Add(bytes - q.countedHolds)
		q.countedHolds = bytes
	}
}

// holdsReach reports whether the holds have come to so many times one of their limits.
func (q *Queue) holdsReach(times int64) bool {
	table, total := q.machine.Data.Holds, q.env.Settings().NodeMemory
	return int64(table.Holds().Len()) >= times*maxHolds || table.Bytes() >= times*memory.Holds(total) ||
		q.shared.holdBytes.Load() >= times*memory.PlanFor(total).Holds
}

// ration charges a step that needs it to its caller, once however often it is handled.
func (q *Queue) ration(c *Call) {
	if step := c.Request.Write.Txn; step == nil || step.Finishes() || c.rationed || !q.holdsReach(1) {
		return
	}
	to, ok := c.To.(rationed)
	c.rationed = ok && to.Ration(c.Request.Footprint())
}

func (q *Queue) hasRoomForHolds(c Call) bool {
	return !q.holdsReach(1) || c.rationed && !q.holdsReach(memory.Overdraft)
}
