// Package placement decides where replicas and leaders belong, and when ranges
// split and merge. It is pure: facts go in and a decision comes out. Every
// range's leader asks for itself, so no decision may rely on being the only
// one made from the same facts.
package placement

import "time"

// Replication is the number of voters that a range should have.
const Replication = 3

// Status is what the cluster believes about a store.
type Status int

const (
	// Live stores answer.
	Live Status = iota
	// Silent stores have stopped answering, and are expected back.
	Silent
	// Dead stores have been silent for node.dead-after.
	Dead
	// Gone stores will never return: an operator said so, or a new store has
	// taken their address.
	Gone
)

// Store is the gossiped facts about one store, a few seconds old.
type Store struct {
	ID uint64
	// Life changes whenever the store restarts without proof that its disk is current.
	Life          uint64
	Zone, Machine string
	Status        Status
	// Draining stores take no leaders and no new replicas.
	Draining bool
	// Leaving stores are being decommissioned, and shed their replicas too.
	Leaving bool
	// Full stores are short of disk. They take no leaders and no new replicas, and
	// lose those that they can no longer keep up to date.
	Full              bool
	Replicas, Leaders int
	// Load is the requests a second served by the ranges that it leads.
	Load float64
}

// Member is a replica as its leader sees it.
type Member struct {
	Store   uint64
	Learner bool
	// Reachable is first-hand and fresh, unlike Store.Status.
	Reachable bool
	CaughtUp  bool
	// Lagging is about its whole store, which is catching up or overwhelmed.
	Lagging bool
	// StalledFor is how long a learner has made no progress.
	StalledFor time.Duration
	// Outvoted replicas hold wrong data.
	Outvoted bool
}

// Range is what a leader knows about its range.
type Range struct {
	ID     uint64
	Start  []byte
	Leader uint64
	// Members are in the order in which they were added.
	Members []Member
	Load    float64
	// Left and Right are the stores of the neighbors, where known.
	Left, Right []uint64
	// Align is the stores that the range must move to in order to merge.
	Align []uint64
	// Failed is the stores whose learners were lately given up on.
	Failed []uint64
	// Settled is false while the range is about to merge or has just changed.
	// Only a settled range is moved for balance.
	Settled bool
	// Backlog is how many snapshots the leader's store has yet to send.
	Backlog int
}

// Action is a kind of step.
type Action int

const (
	// Stay does nothing.
	Stay Action = iota
	// AddLearner starts a new replica on the store.
	AddLearner
	// Promote makes the store's learner a voter.
	Promote
	// Remove drops the store's replica, which is never the leader.
	Remove
	// Transfer hands leadership to the store.
	Transfer
)

// Step is the next single change to a range.
type Step struct {
	Action Action
	Store  uint64
	// Repair marks a step that restores safety, and so goes before any merge.
	Repair bool
	Reason string
}
