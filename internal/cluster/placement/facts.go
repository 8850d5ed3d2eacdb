// Package placement decides where replicas and leaders belong, and when ranges
// split and merge. It is pure: facts go in and a decision comes out. Every
// range's leader asks for itself, so no decision may rely on being the only
// one made from the same facts.
package placement

import "time"

// A range should have Replication voters, unless its policy asks for MostReplicas.
const Replication, MostReplicas = 3, 5

// Status is what the cluster believes about a store.
type Status int

const (
	// Live stores answer.
	Live Status = iota
	// Silent stores have stopped answering, and are expected back.
	Silent
	// Dead stores have been silent for node.dead-after, or a new store has their address.
	Dead
	// Gone stores will never return: an operator said so, or their own node
	// set them aside. Ranges may go on without them, so it is never a guess.
	Gone
)

// Store is the gossiped facts about one store, a few seconds old.
type Store struct {
	ID uint64
	// Incarnation changes whenever the store restarts without proof that its disk is current.
	Incarnation   uint64
	Zone, Machine string
	Status        Status
	// SilentFor is how long it has not answered. It is 0 if it does, or is known to have lost its disk.
	SilentFor time.Duration
	// Unusable stores answer gossip, but not their peers' data: behind a firewall, say,
	// or with a hung disk. They are Silent, and then Dead, like any other.
	Unusable bool
	// Draining stores take no leaders and no new replicas.
	Draining bool
	// Leaving stores are being decommissioned, and shed their replicas too.
	Leaving bool
	// WrittenOff stores may have been declared Gone, on nodes that are now silent.
	WrittenOff bool
	// Full stores are short of disk. They take no leaders and no new replicas, and
	// lose those that they can no longer keep up to date.
	Full              bool
	Replicas, Leaders int
	// So many of those are of ranges that should have five replicas, and so many leaders prefer a zone.
	ReplicasOfFive, LeadersOfFive, ZonedLeaders int
	// Load is the cost of what the ranges that it leads serve, in small requests a second.
	Load float64
	// Shed is as a Member has it, but older.
	Shed float64
	// Bytes is the data of its replicas. DiskBytes is 0 if the disk's size is not known.
	Bytes, DiskBytes, FreeBytes int64
	// ClockFloor is its clock, if committed timestamps hold that ahead of the wall clocks.
	ClockFloor int64
}

// Member is a replica as its leader sees it.
type Member struct {
	Store uint64
	// Joining and Leaving mark the voters that a joint configuration adds and takes
	// away. A Learner that is Leaving has been taken away, and only waits to be removed.
	Learner, Joining, Leaving bool
	// Reserve marks a learner that was dropped early.
	Reserve bool
	// Reachable is first-hand and fresh, unlike Store.Status.
	Reachable bool
	CaughtUp  bool
	// Exhausted replicas have no room for more data, or for a snapshot that they need, and fall behind.
	Exhausted bool
	// Lagging is about its whole store, which is catching up or overwhelmed.
	Lagging bool
	// SlowToTakeOver is set if its disk would make a transfer take long, and is no better than the leader's.
	SlowToTakeOver bool
	// Wait is what its store adds to a write that it leads. Shed is the part of its ranges,
	// from 0 to 1, that the store should not lead, because it is slower than its peers.
	Wait time.Duration
	Shed float64
	// StalledFor is how long a learner has made no progress.
	StalledFor time.Duration
	// Diverged replicas hold wrong data.
	Diverged bool
}

// Range is what a leader knows about its range.
type Range struct {
	ID     uint64
	Leader uint64
	// Replicas is how many voters it should have. LeaderZone, if set, should hold one of them, which leads.
	Replicas   int
	LeaderZone string
	// Members are in the order in which they were added.
	Members []Member
	Load    float64
	// Bytes is its data, without history. Dying is as Size has it.
	Bytes int64
	Dying bool
	// Left and Right are the stores that the neighbors are on or heading for, where known.
	Left, Right []uint64
	// Align is the stores that the range must move to in order to merge.
	Align []uint64
	// Heading is that of the last step taken.
	Heading []uint64
	// Failed is the stores whose learners were lately given up on.
	Failed []uint64
	// Settled is false while the range is about to merge or has just changed.
	// Only a settled range is moved for balance.
	Settled bool
	// Newborn is set for about one look after the range was split.
	Newborn bool
	// Splitting is set if it is due to split, and has not just moved.
	Splitting bool
	// SplitWaits is set if it is due to split, and could once it has no learner.
	SplitWaits bool
	// CallerWaits is set if somebody has asked for that split, and the members have not changed for a few seconds.
	CallerWaits bool
	// Disputed is set while its replicas differ. It then keeps its voters, since any may be the only right one (R22).
	Disputed bool
	// MayDropEarly is set if nothing but placement keeps a dead voter from being dropped before it has a successor.
	MayDropEarly bool
	// Backlog is how many learners and snapshots the leader's store is busy with,
	// and Held how many replicas it has. Both are first-hand.
	Backlog, Held int
}

// Action is a kind of step.
type Action int

const (
	// Stay does nothing.
	Stay Action = iota
	// AddLearner starts a new replica on the store.
	AddLearner
	// EnterJoint begins to make the store's learner a voter, and Outgoing's voter a
	// learner. Either may be 0.
	EnterJoint
	// LeaveJoint finishes that.
	LeaveJoint
	// Remove drops the store's learner.
	Remove
	// Transfer hands leadership to the store.
	Transfer
	// Reserve keeps the store's learner, which has just left the voters.
	Reserve
)

// Step is the next single change to a range.
type Step struct {
	Action          Action
	Store, Outgoing uint64
	// Second joins the voters with Store, or if that is 0, leaves them with Outgoing.
	Second uint64
	// Repair marks a step that restores safety, and so goes before any merge.
	Repair bool
	// Early marks the drop of a dead voter that keeps its data.
	Early bool
	// BeforeSplit marks a step of a move that a split should wait for, or with Stay,
	// a move that is waiting for its turn.
	BeforeSplit bool
	// Heading is the stores that a move of several steps is to end on. The range
	// must remember it along with the step, as its leader will change on the way.
	Heading []uint64
	Reason  string
}
