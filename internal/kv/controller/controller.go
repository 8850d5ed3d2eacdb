// Package controller is what a range's leader decides: when to split, merge, move, collect
// history and check its replicas. There is no master, so every leader has a Controller of
// its own, for one term.
//
// A Controller reads facts and proposes changes, one at a time. What a change does is package
// rangestate's business, and package placement is the policy on where replicas belong. Only the
// decision on a merge (merge.go) and the verdict of a consistency check (consistency.go, vouch.go) bear
// on safety. Any other mistake costs at worst a wasted entry.
//
// It belongs to its replica's worker.
package controller

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Group is the leader's Raft group, as package raftgroup describes it.
type Group interface {
	Serving() bool
	Applied() rangestate.Position
	HasLoggedChanges() bool
	ProposeChange(*wire.Change) (index uint64, ok bool)
}

// Replicator is that part of the group.
type Replicator interface {
	Review()
	HasQuorum() bool
	CaughtUp(replica uint64) bool
	LacksLog(replica uint64) bool
	LacksRoom(replica uint64) bool
	SnapshotIsDue() bool
	StalledFor(replica uint64) time.Duration
	HurryNotices()
	TransferLeadership(replica uint64)
	CancelTransfer()
}

// Elector is that part of the group.
type Elector interface {
	StepDownIfStuck()
}

// Tally is that part of the group.
type Tally interface{ ReachableVoters() []uint64 }

// Range is the leader's replica.
type Range interface {
	State() rangestate.State
	Route() *seampb.Route
	// Data must not be changed. Its sizes are not to be trusted while SizeStale.
	Data() *eval.State
	SizeStale() bool

	// FrozenRight returns the Commit of a merge, if this store's right range is durably frozen for it.
	FrozenRight(*wire.Attempt) *wire.Commit
	// ThresholdOf returns the GC threshold of this store's replica of another range, or 0.
	ThresholdOf(rangeID uint64) int64
	// RestorationOf is the same for how far a restore has got with that.
	RestorationOf(rangeID uint64) *seampb.Restoration
	// HasCommitted reports whether this store's replica of another range has
	// applied an entry of its own.
	HasCommitted(rangeID uint64) bool

	// SplitsAsked returns the keys at which callers are waiting for splits.
	SplitsAsked() [][]byte
	// HasRoomToSplit reports whether the store has the memory for both halves.
	HasRoomToSplit() bool
	// RefuseMerges answers the callers who are waiting for a merge.
	RefuseMerges(why string)
	// FindSplit looks in the background for the key that halves the range: its live data if
	// halveLive is true when the search starts, and otherwise all that it stores. It reports a
	// nil split if there is no such key, and generation 0 if it could not look.
	FindSplit(halveLive func() bool, report func(found *wire.Split, generation uint64))
	// DefersMuch reports whether the engine would be slow to make the range's data durable. MakeDurable does that, and then reconciles the range.
	DefersMuch() bool
	MakeDurable(done func())

	// Fenced reports whether a scan is holding the range still.
	Fenced() bool
	// FlushSeals proposes the seals that were put off.
	FlushSeals()
	// FlushWrites proposes all the writes that wait, fenced or not. RetryCalls gives
	// parked calls another try.
	FlushWrites()
	RetryCalls()
	CollectIfObsolete()

	// Difference returns two stores that the replica knows to differ, until its state has that. NoteDifference stops reads at once.
	Difference() []*wire.Party
	NoteDifference([]*wire.Party)
}

// Host is the leader's store.
type Host interface {
	Send(store uint64, m *wire.Message)
	// Held is how many replicas it has, and SnapshotBacklog how many of its
	// snapshots have not ended yet.
	Held() int
	SnapshotBacklog() int
	// NextRangeID returns an unused ID, or false while more are being fetched.
	NextRangeID() (uint64, bool)
	// Fail stops the store. ReadFailed is for work that has changed nothing, and leaves a store with a bad page running (R21).
	Fail(error)
	ReadFailed(error)
}

// mergesPerSecond bounds the automatic merges that one store's leaders begin.
const mergesPerSecond = 100

// idleTransfersPerSecond bounds the leaders that a store of very many hands over though they have no load, and it could keep them.
const idleTransfersPerSecond = 200

// Pacing spreads out the work of all of a store's leaders. It is safe for concurrent use.
type Pacing struct {
	reconcileShare time.Duration
	merges         *rate.Limiter
	idleTransfers  *rate.Limiter
	deletedMoves   *rate.Limiter // bytes
	learners       learnerPace
	// checkedUntil is when the consistency checks begun so far will have been within their rate.
	checkedUntil atomic.Int64
	// splitsRestUntil is when splits may again wait long for voters.
	splitsRestUntil atomic.Int64
}

// NewPacing returns a store's Pacing. Each of its replicas adds reconcileShare to the time
// between two reconciliations of an idle range.
func NewPacing(s *settings.Settings, reconcileShare time.Duration) *Pacing {
	return &Pacing{
		reconcileShare: reconcileShare, merges: rate.NewLimiter(mergesPerSecond, mergesPerSecond/10),
		idleTransfers: rate.NewLimiter(idleTransfersPerSecond, idleTransfersPerSecond/5),
		deletedMoves:  rate.NewLimiter(deletedMoveRate(s), int(placement.DeletedMoves(s))),
	}
}

// Adjust follows a change of the settings.
func (p *Pacing) Adjust(s *settings.Settings, now time.Duration) {
	p.deletedMoves.SetLimitAt(time.Unix(0, int64(now)), deletedMoveRate(s))
}

func deletedMoveRate(s *settings.Settings) rate.Limit {
	return rate.Limit(float64(placement.DeletedMoves(s)) / max(s.HistoryKeep, time.Second).Seconds())
}

// Config is what a Controller works with.
type Config struct {
	Env        *storeenv.Env
	Pacing     *Pacing
	Host       Host
	Clock      *storeenv.Alarm
	Group      Group
	Replicator Replicator
	Elector    Elector
	Tally      Tally
	Range      Range
	Meter      *Meter
}

// Controller holds what a leader's decisions depend on, for one term.
type Controller struct {
	// fencedAt is when it began to put off changes for scans, or 0.
	fencedAt   time.Duration
	env        *storeenv.Env
	pacing     *Pacing
	host       Host
	clock      *storeenv.Alarm
	group      Group
	replicator Replicator
	elector    Elector
	tally      Tally
	replica    Range
	meter      *Meter

	// since is when the term began.
	since, reconcileAt time.Duration
	// changeIndex is the latest change proposed. One is in flight at a time.
	changeIndex      uint64
	changeProposedAt time.Duration

	moves       moves
	transfer    transfer
	Splitter    Splitter
	negotiation negotiation
	merging     merging
	checker     checker
	vouching    vouching
	home        homeWatch
	// sources are what each store has said of its data's since the last snapshot.
	sources map[uint64]*wire.Digest
	// objector is the store that last refused a snapshot, since its own data differs, until there is a verdict.
	objector uint64
}

// New returns the controller of a term that begins now.
func New(c Config) *Controller {
	now := c.Clock.Now()
	ctl := &Controller{
		env: c.Env, pacing: c.Pacing, host: c.Host, clock: c.Clock, replica: c.Range, meter: c.Meter,
		group: c.Group, replicator: c.Replicator, elector: c.Elector, tally: c.Tally,
		since: now, sources: map[uint64]*wire.Digest{}, moves: moves{settledAt: now + reconcileInterval/2, reserveAwayAt: now},
	}
	ctl.Splitter.ctl, ctl.checker.ctl = ctl, ctl
	return ctl
}

// Step takes a control message for a leader that is serving. Any leader may be told of a copy, or of sources.
func (ctl *Controller) Step(c *wire.Control) {
	switch {
	case c.MergeQuestion != nil:
		ctl.answerMergeQuestion(c.Origin, c.MergeQuestion)
	case c.MergeAnswer != nil:
		ctl.takeMergeAnswer(c.MergeAnswer)
	case c.MergeInvitation:
		ctl.takeMergeInvitation()
	case c.Freeze != nil:
		ctl.proposeFreeze(c.Origin, c.Freeze)
	case c.Frozen != nil:
		ctl.takeFrozenReport(c.Origin, c.Frozen)
	case c.FreezeRefused != nil:
		ctl.takeFreezeRefusal(c.FreezeRefused)
	case c.Thaw != nil:
		ctl.proposeThaw(c.Origin, c.Thaw)
	case c.Difference != nil:
		ctl.checker.takeReport(c.Origin, c.Difference)
	case c.DigestAnswer != nil:
		ctl.checker.takeDigest(c.Origin, c.DigestAnswer)
	case c.SourcesAnswer != nil:
		ctl.sources[c.Origin] = c.SourcesAnswer
	case c.Objection != nil:
		ctl.takeLateObjection(c.Origin, c.Objection.Generation)
	case c.CopyKept != 0:
		ctl.checker.takeKept(c.CopyKept)
	case c.IdsWanted != 0:
		ctl.group.ProposeChange(&wire.Change{GrantIds: &wire.IDRequest{Store: c.Origin, Boot: c.IdsWanted}})
	}
}

func (ctl *Controller) state() rangestate.State  { return ctl.replica.State() }
func (ctl *Controller) desc() *seampb.Descriptor { return ctl.state().Range }
func (ctl *Controller) data() *eval.State        { return ctl.replica.Data() }
func (ctl *Controller) logger() *slog.Logger     { return ctl.env.Logger.With("range", ctl.desc().Id) }

// changing reports whether the leader must wait before it proposes a change.
func (ctl *Controller) changing() bool {
	return ctl.group.Applied().Index < ctl.changeIndex || ctl.Transferring()
}

// propose reports whether the change is in the log.
func (ctl *Controller) propose(c *wire.Change) bool {
	ctl.replica.FlushSeals()
	// A backup may have what a wrong replica gave, and must not rest on that (R41).
	c.Suspect = len(c.Diverged) > 0 || c.Dispute == wire.Change_OPEN
	index, ok := ctl.group.ProposeChange(c)
	if ok {
		ctl.changeIndex, ctl.changeProposedAt = index, ctl.clock.Now()
		ctl.replicator.HurryNotices()
	} else {
		ctl.ReconcileIn(retrySoon)
	}
	return ok
}

// tell sends a control message to a store's replica of a range.
func (ctl *Controller) tell(store, rangeID uint64, c *wire.Control) {
	ctl.host.Send(store, ctl.env.Control(rangeID, c))
}

// tellLeader sends a control message to another range's leader: to the store that
// the route names if that answers and the route will be kept up to date, and otherwise to all. The caller repeats it
// until it is answered.
func (ctl *Controller) tellLeader(route *seampb.Route, c *wire.Control) {
	stores := []uint64{route.Leader}
	unsure := ctl.env.Directory.HidesIdleLeaders() && route.Range.OnStore(ctl.env.Store) == nil
	if unsure || route.Leader == 0 || ctl.env.Peers.Health(route.Leader) == peers.Silent {
		stores = route.Range.Voters()
	}
	for _, store := range stores {
		ctl.tell(store, route.Range.Id, c)
	}
}
