package replica

import (
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

func (r *Replica) become(next lifecycle.State) {
	r.assert(r.gate.Become(next), "cannot become "+next.String())
}

// settledState is the state that the replicated state calls for.
func (r *Replica) settledState() lifecycle.State {
	if r.machine.State.Frozen != nil {
		return lifecycle.Frozen
	}
	return lifecycle.Live
}

// assert is invariant.Check, and also names the replica.
func (r *Replica) assert(ok bool, what string) {
	if !ok {
		invariant.Broken("store %d: range %d (%s): %s", r.env.Store, r.rangeID, r.gate.State(), what)
	}
}
