package replica

import "github.com/seamkv/seam/internal/kv/replica/apply"

// CloneMachine is for a salvage, which applies the tail of a replica that was never started.
func (r *Replica) CloneMachine() *apply.Machine { return r.machine.Clone() }

// KnowsOfDifference reports whether it has one that its state lacks. Call it exclusively.
func (r *Replica) KnowsOfDifference() bool { return r.checker.Difference() != nil }
