package raftgroup

import (
	"log/slog"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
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
	// LogCommitLater asks for one call of SaveCommit, before long.
	LogCommitLater(*Log)

	// ReplayAllowance is how many more entries the round may read for followers that
	// are behind. AwaitReplay asks for ResumeReplay, in a round that has some left.
	ReplayAllowance() *int
	AwaitReplay(*Replicator)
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
	// LogFloor comes before each change that a leader proposes, and must succeed (R70).
	LogFloor() bool
	// CollectIfObsolete is called while the replica hears from no leader.
	CollectIfObsolete()
	// QuietFor is how long an idle leader may leave its range alone.
	QuietFor() time.Duration
	// Idle reports whether the replica has seen no request lately, and knows of nothing that a leader should see to.
	Idle() bool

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

// wiring is who a replica is, and its ways out. All the parts of a group share one.
type wiring struct {
	env     *storeenv.Env
	host    Host
	owner   Owner
	clock   *storeenv.Alarm
	rangeID uint64
	id      uint64
}

// answer sends a message to the process that asked for it.
func (w *wiring) answer(to Sender, m *wire.Message) {
	m.Range, m.From = w.rangeID, w.id
	w.host.Answer(to, m)
}

// tell sends a control message to a store's replica of the range.
func (w *wiring) tell(store uint64, c *wire.Control) { w.host.Send(store, w.env.Control(w.rangeID, c)) }

func (w *wiring) logger() *slog.Logger { return w.env.Logger.With("range", w.rangeID) }

// assert is invariant.Check, and also names the replica.
func (w *wiring) assert(ok bool, what string) {
	if !ok {
		w.broken(what)
	}
}

func (w *wiring) broken(what string) {
	invariant.Broken("store %d: range %d: %s", w.env.Store, w.rangeID, what)
}
