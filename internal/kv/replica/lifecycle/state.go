// Package lifecycle has the states of a replica, and the gate through which any goroutine sees
// its state and reaches its data. Only the replica's worker changes either.
package lifecycle

import (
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

// State may be ahead of the view's. Call it on the worker.
func (g *Gate) State() State { return g.state }

// Become makes a transition, unless the table has no such one. Readers see it with the next view.
func (g *Gate) Become(next State) (allowed bool) {
	if allowed = slices.Contains(transitions[g.state], next); allowed {
		g.state = next
	}
	return allowed
}
