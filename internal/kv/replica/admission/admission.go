// Package admission takes a replica's requests. It refuses each, parks it until something changes, reads for
// it through the gate, or proposes it to Raft and answers it with what applying its entry has returned.
//
// It reads the gate and the machine, and changes neither. Nothing in it is replicated.
//
// Begin with [Queue.Handle] in requests.go, and then read.go and write.go. A call is in exactly one place: parked,
// waiting for the round's entry, proposed, or answered. Whatever parks a call also bounds its wait, and a write
// is refused only while it is known not to be in the log. Otherwise its outcome is unknown (R3).
//
// A leader has three policies, which go with its term. No answer depends on any of them, so each may be wrong or lost:
//
//   - scanFences keeps writers out while a scan finds its timestamp, and keeps scans from starving them (R23).
//   - rivals gives a busy key to the session that has waited longest (R33).
//   - sweeper has the sessions of silent coordinators ended (R33).
//
// A Queue belongs to its replica's worker, but for its Reader.
package admission

import (
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Group is the replica's Raft group, as package raftgroup describes it.
type Group interface {
	ProposeChange(c *wire.Change) (index uint64, ok bool)
	ProposeWrites(writes *wire.Writes) (index uint64, ok bool)

	// The rest only ask.

	Applied() rangestate.Position
	Committed() uint64
	Halted() string
	HasLeader() bool
	CanApply() bool
	HasLoggedChanges() bool
	ID() uint64
	Leads() bool
	Paused() bool
	Running() bool
	Serving() bool
	Term() uint64

	// The parts have the rest.

	Log() *raftgroup.Log
	Tally() *raftgroup.Tally
	Replicator() *raftgroup.Replicator
	Elector() *raftgroup.Elector
}

// Host is the replica's worker, as package replica describes it.
type Host interface {
	Now() time.Duration
	Post(func())
	Resubmit(Call)
	Confirm(rangeID uint64, _ Reading)
}

// Owner is the replica.
type Owner interface {
	// Schedule asks for ProposeWaiting, and for what is committed to be applied.
	Schedule()
	// Info describes the replica as of a view. It may be called from anywhere.
	Info(*lifecycle.View) *seampb.ReplicaInfo
}

// Shared is what all the queues of a store have in common.
type Shared struct {
	Recoverer Recoverer
	// These are what the locks and batches of all the replicas take, and the span deletes of those that have few and many.
	lockBytes, fewTombstones, manyTombstones atomic.Int64
	// recovering is how much of recoveryWindow is taken.
	recovering atomic.Int64
}

// Config is what a Queue works with.
type Config struct {
	Env     *storeenv.Env
	Shared  *Shared
	Host    Host
	Clock   *storeenv.Alarm
	Group   Group
	Owner   Owner
	Gate    *lifecycle.Gate
	Machine *apply.Machine
	Meter   *controller.Meter
	RangeID uint64
}

// Init prepares a queue, which must not be copied afterwards.
func (q *Queue) Init(c Config) {
	*q = Queue{
		Reader: Reader{env: c.Env, host: c.Host, raft: c.Group, owner: c.Owner, gate: c.Gate, meter: c.Meter, rangeID: c.RangeID, queue: q},
		clock:  c.Clock, machine: c.Machine, shared: c.Shared,
	}
}
