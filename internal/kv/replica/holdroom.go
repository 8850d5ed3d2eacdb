package replica

import (
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// Holds have a limit in each range, and one for the whole store. Beyond either, a step is taken only
// from its caller's own ration, so whoever has used up the room does not keep the others out.

const maxHolds = 16 << 10

// A Responder is rationed if it knows its caller. Ration takes bytes of that caller's, if so many are left.
type rationed interface{ Ration(bytes int) bool }

// countHolds brings the replica's part of the store's total up to date.
func (r *Replica) countHolds() {
	var bytes int64
	if r.gate.State() < lifecycle.Destroyed {
		bytes = r.machine.Data.Holds.Bytes()
	}
	if bytes != r.countedHolds {
		r.env.holdBytes.Add(bytes - r.countedHolds)
		r.countedHolds = bytes
	}
}

// holdsReach reports whether the holds have come to so many times one of their limits.
func (r *Replica) holdsReach(times int64) bool {
	table, total := r.machine.Data.Holds, r.env.Settings().NodeMemory
	return int64(table.Holds().Len()) >= times*maxHolds || table.Bytes() >= times*memory.Holds(total) ||
		r.env.holdBytes.Load() >= times*memory.PlanFor(total).Holds
}

// ration charges a step that needs it to its caller, once however often it is handled.
func (r *Replica) ration(c *Call) {
	if step := c.Request.Write.Txn; step == nil || step.Finishes() || c.rationed || !r.holdsReach(1) {
		return
	}
	to, ok := c.To.(rationed)
	c.rationed = ok && to.Ration(c.Request.Footprint())
}

func (r *Replica) hasRoomForHolds(c Call) bool {
	return !r.holdsReach(1) || c.rationed && !r.holdsReach(memory.Overdraft)
}
