package raftgroup

import (
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Host is the group's worker: its way to the network and the disk. Every callback runs on it.
type Host interface {
	// Post may be called from anywhere.
	Post(func())
	// Send and Answer take the message over, and hold it back if it WaitsForLog (R34).
	// One that IsAnswer goes by Answer, and reaches no process but the one that asked (R35).
	Send(store uint64, m *wire.Message)
	Answer(to Sender, m *wire.Message)
	// Link returns the way by which a range's appends go to a store, and come from it.
	Link(store, rangeID uint64) *Link
	// Draft returns an empty message, which lasts until the next call.
	Draft() *wire.Message
	// AfterLog waits until LogBatch, and all before it, is durable. Logged is the same for a call of Appended.Durable.
	AfterLog(func())
	Logged(Appended)
	// AwaitLog asks for those calls as soon as they can be made. Otherwise they may wait for the next round.
	AwaitLog()
	LogBatch() *raftlog.Batch
	// LogCommitLater asks for one call of LogCommit, before long.
	LogCommitLater(*Group)

	// ReplayAllowance is how many more entries the round may read for followers that
	// are behind. AwaitReplay asks for ResumeReplay, in a round that has some left.
	ReplayAllowance() *int
	AwaitReplay(*Group)
	// HurryReplay says that a range can commit nothing until then.
	HurryReplay()

	// Fetch runs a read of the disk in the background, and then a callback.
	Fetch(read func() error, then func())

	// Fail stops the store, whose disk cannot be trusted.
	Fail(error)
}

// Owner is the replica that the group works for.
type Owner interface {
	// Schedule asks for Advance, and for what is committed to be applied.
	Schedule()
	// Publish follows a change in the term, the leader or whose words count, and comes
	// before any message that reveals it. Route returns what was last published.
	Publish()
	Route() *seampb.Route

	// Started is called when a run begins, and Halted when the replica has halted.
	Started()
	Halted()
	// Elected is called when the replica begins to lead. RoleChanged follows any change of term
	// or leader.
	Elected()
	RoleChanged()

	// ProposeWaiting is a leader's last chance to add entries to the round.
	ProposeWaiting()
	// AdvanceTo is a follower's request to raise the closed timestamp.
	AdvanceTo(timestamp int64)
	// CollectIfObsolete is called while the replica hears from no leader.
	CollectIfObsolete()
	// QuietFor is how long an idle leader may leave its range alone.
	QuietFor() time.Duration

	// RightFrozen reports whether this store's right range is durably frozen for an attempt
	// at a merge. FreezeCommitted passes on the proof that it is going to be.
	RightFrozen(*wire.Attempt) bool
	FreezeCommitted(*wire.Freeze)

	// MaySendSnapshot reports whether the leader's data may replace an applied member's, and
	// SplitsFirst whether the snapshot had better wait for a split. After OfferSnapshot the
	// owner must call SnapshotEnded. SnapshotSettled is called when a snapshot has been
	// installed, or when they keep failing.
	MaySendSnapshot(replica uint64) bool
	SplitsFirst() bool
	OfferSnapshot(store uint64)
	SnapshotSettled(installed bool)
}

// Group is a replica's log, and its part in the elections and the replication that fill it.
type Group struct {
	steady
	// room is where run points, so that a replica is one object in memory.
	room run

	awaited   atomic.Pointer[wait]
	condition condition
	phase     phase
	// reloaded is set if the replica had data when the store started.
	reloaded bool
	// early holds the first messages that come while there is no run.
	early []received
}

// steady is the part of a group that every entry uses.
type steady struct {
	shared
	// run is nil unless the phase is running or halting.
	*run
	// runs counts them. cuts counts those too, and the times that the log has lost its tail.
	runs, cuts uint32

	env     *storeenv.Env
	host    Host
	owner   Owner
	clock   *storeenv.Alarm
	rangeID uint64

	log  *raftlog.Range
	meta raftlog.Meta
	// commitOwed is set while the host owes a call of LogCommit.
	commitOwed bool
	// mark is where the applied position is left for the next run, or nil.
	mark *atomic.Uint64
	// lastTerm and lastIndex are where the log ends, for operators' commands.
	lastTerm, lastIndex atomic.Uint64
	// changes are the structural entries in the log that are not yet applied.
	changes []loggedChange
	// state is as of applied. durable is the index up to which it would survive a power cut.
	state   rangestate.State
	applied rangestate.Position
	durable uint64
	// appliedMembers follows from state and changes. members, by which Raft counts, differs only if the replica is paused.
	members, appliedMembers *quorum.Config
	haltedBy                string
	paused                  *pause
}

// shared is what a read uses of a group, on any goroutine.
type shared struct {
	id uint64
	// committed is the commit index. It is stored before any message reveals it.
	committed atomic.Uint64
	// promised is the term. It is stored before any vote is sent.
	promised atomic.Uint64
}

// noPromise is the term of a replica that confirms no leader's reads.
const noPromise = math.MaxUint64

// Init readies a zero Group. Call Create, Load or LoadUninitialized next.
func (g *Group) Init(env *storeenv.Env, host Host, owner Owner, clock *storeenv.Alarm, rangeID uint64) {
	g.env, g.host, g.owner, g.clock, g.rangeID, g.log = env, host, owner, clock, rangeID, env.Log.Range(rangeID)
	g.promised.Store(noPromise)
	g.recountMembers()
}

// SetState must be called after every change to the range's replicated state.
func (g *Group) SetState(state rangestate.State) {
	g.state = state
	g.recountMembers()
}

// ID is the replica's ID within its range. It may be called from anywhere.
func (g *Group) ID() uint64 { return g.id }

// StartKey returns the range's first key, which even an uninitialized replica knows.
func (g *Group) StartKey() []byte { return g.meta.Start }

// Generation is that of the newest descriptor known to list the replica.
func (g *Group) Generation() uint64 {
	return max(g.meta.Generation, g.state.GetRange().GetGeneration())
}

// Term is the latest that the replica has seen.
func (g *Group) Term() uint64 { return g.meta.Term }

// Committed is the commit index. It may be called from anywhere.
func (g *Group) Committed() uint64 { return g.committed.Load() }

// LogEnd may be called from anywhere. It is exact only while the log stands still.
func (g *Group) LogEnd() (term, index uint64) { return g.lastTerm.Load(), g.lastIndex.Load() }

func (g *Group) setLogEnd(term, index uint64) {
	if g.lastIndex.Store(index); g.lastTerm.Load() != term {
		g.lastTerm.Store(term)
	}
}

// ConfirmsTerm answers a leader's ReadIndex (R2): it reports whether the replica has so far
// voted in no term after the given one. It may be called from anywhere.
func (g *Group) ConfirmsTerm(term uint64) bool { return g.promised.Load() <= term }

// Promised returns the latest term in which the replica may have voted, or false if it
// takes no part in its range. It may be called from anywhere.
func (g *Group) Promised() (term uint64, ok bool) {
	term = g.promised.Load()
	return term, term != noPromise
}

// Leads reports whether the replica is the leader, as far as it knows.
func (g *Group) Leads() bool { return g.run != nil && g.leader != nil }

// Serving reports whether the replica leads, and has applied all that earlier leaders committed.
func (g *Group) Serving() bool { return g.Leads() && g.applied.Term == g.meta.Term }

// HasLeader reports whether the replica leads, or follows another.
func (g *Group) HasLeader() bool { return g.run != nil && g.lead != 0 }

// LeaderStore returns the store of the leader, or 0.
func (g *Group) LeaderStore() uint64 {
	if g.run == nil {
		return 0
	}
	return g.storeOf(g.lead)
}

// desc is the descriptor by which Raft runs.
func (g *Group) desc() *seampb.Descriptor {
	state, _ := g.followed()
	return state.GetRange()
}

func (g *Group) logger() *slog.Logger { return g.env.Logger.With("range", g.rangeID) }

// assert is invariant.Check, and also names the replica.
func (g *Group) assert(ok bool, what string) {
	if !ok {
		g.broken(what)
	}
}

func (g *Group) broken(what string) {
	invariant.Broken("store %d: range %d: %s", g.env.Store, g.rangeID, what)
}
