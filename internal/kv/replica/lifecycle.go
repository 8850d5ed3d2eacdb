package replica

import (
	"fmt"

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

// assert is for bugs. A fault that can be expected gets an error instead.
func (r *Replica) assert(ok bool, what string) {
	if !ok {
		panic(fmt.Sprintf("store %d: range %d (%s): %s", r.env.Store, r.rangeID, r.gate.State(), what))
	}
}
