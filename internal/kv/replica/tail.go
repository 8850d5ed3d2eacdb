package replica

import "github.com/seamkv/seam/internal/kv/replica/apply"

// CloneMachine is for a salvage, which applies the tail of a replica that was never started.
func (r *Replica) CloneMachine() *apply.Machine { return r.machine.Clone() }
