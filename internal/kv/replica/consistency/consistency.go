// Package consistency is a replica's part in keeping wrong data from taking the place of right data. Its Checker
// takes digests (R22), and its Handover gives up no key that may be the last copy, or the last right one (R16, R22).
// Package rangestate has the verdicts, and package controller the leader's part.
//
// Both belong to the replica's worker, unless a method says otherwise.
package consistency

import (
	"iter"
	"log/slog"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Host is the replica's worker, as package replica describes it.
type Host interface {
	Now() time.Duration
	Post(func())
	Send(store uint64, m *wire.Message)
	AfterSync(func())
	Background(urgency storeenv.Urgency, start func() storeenv.Job)
	Digest(storeenv.Urgency, storeenv.Job) bool
}

// Group is the replica's Raft group, as package raftgroup describes it.
type Group interface {
	ID() uint64
	Applied() rangestate.Position
	Term() uint64
	Running() bool
	Removed() bool
	HasLeader() bool
	LeaderStore() uint64
}

// Owner is the replica.
type Owner interface {
	// Pin opens its data in a span for a background job, if it has any.
	Pin(keys.Span) (*mvcc.View, bool)
	// CollectIfObsolete is called when it may have become free to go.
	CollectIfObsolete()
	// LoggedChanges yields those that its log has, and it has not applied.
	LoggedChanges() iter.Seq[*wire.Change]
	// Publish renews the view that reads go by.
	Publish()
	// WakeIn has Tick called within some time.
	WakeIn(time.Duration)
}

// Config is what a Checker works with. It changes neither the gate nor the machine.
type Config struct {
	Env     *storeenv.Env
	Host    Host
	Group   Group
	Owner   Owner
	Gate    *lifecycle.Gate
	Machine *apply.Machine
	Keeper  Keeper
	RangeID uint64
}

// replica is what the Checker and the Handover see of theirs.
type replica struct {
	env     *storeenv.Env
	host    Host
	raft    Group
	owner   Owner
	gate    *lifecycle.Gate
	machine *apply.Machine
	rangeID uint64
}

// New returns the two parts for a replica.
func New(c Config) (*Checker, *Handover) {
	both := new(struct { // one object for the collector
		Checker
		Handover
	})
	both.Checker.replica, both.keeper = replica{c.Env, c.Host, c.Group, c.Owner, c.Gate, c.Machine, c.RangeID}, c.Keeper
	both.Handover.replica, both.checker = &both.Checker.replica, &both.Checker
	return &both.Checker, &both.Handover
}

// tell sends a control message to a store's replica of a range.
func (r *replica) tell(store, rangeID uint64, c *wire.Control) {
	r.host.Send(store, r.env.Control(rangeID, c))
}

func (r *replica) logger() *slog.Logger { return r.env.Logger.With("range", r.rangeID) }
