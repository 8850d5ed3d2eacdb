package replica

import (
	"fmt"
	"slices"
)

// State is where a replica is in its lifecycle. Whether Raft is running in it is a second axis,
// with a table of its own in raftgroup/phase.go.
type State int

const (
	// Uninitialized replicas can vote, but own no keys.
	Uninitialized State = iota
	// Installing replicas are being given their state by a snapshot or a split.
	// Until it is durable they neither run Raft nor answer (R18).
	Installing
	// Live replicas serve.
	Live
	// Frozen replicas are the right side of a merge. They run Raft and serve
	// reads at timestamps up to their closed timestamp.
	Frozen
	// Destroyed replicas answer nothing, so their data may be cleared.
	Destroyed
	// Cleared replicas have left nothing but a tombstone.
	Cleared
)

var transitions = map[State][]State{
	Uninitialized: {Installing, Destroyed},
	Installing:    {Live, Frozen},
	Live:          {Frozen, Installing, Destroyed},
	Frozen:        {Live, Installing, Destroyed},
	Destroyed:     {Cleared},
}

func (s State) String() string {
	return [...]string{"uninitialized", "installing", "live", "frozen", "destroyed", "cleared"}[s]
}

// HasData reports whether the replica's span on disk is its committed state.
func (s State) HasData() bool { return s == Live || s == Frozen }

func (r *Replica) become(next State) {
	r.assert(slices.Contains(transitions[r.state], next), "cannot become "+next.String())
	r.state = next
}

// settledState is the state that the replicated state calls for.
func (r *Replica) settledState() State {
	if r.rangeState.Frozen != nil {
		return Frozen
	}
	return Live
}

// assert is for bugs. A fault that can be expected gets an error instead.
func (r *Replica) assert(ok bool, what string) {
	if !ok {
		panic(fmt.Sprintf("store %d: range %d (%s): %s", r.env.Store, r.rangeID, r.state, what))
	}
}
