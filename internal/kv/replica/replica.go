package replica

import (
	"log/slog"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/consistency"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Replica is one copy of one range.
type Replica struct {
	front
	requests admission.Queue

	// The rest belongs to the worker.

	raft    raftgroup.Group
	machine apply.Machine
	turn

	snapshots uint32
	// dismissedAt is when it was first to be removed, or 0.
	dismissedAt time.Duration
	counted     counted

	checker  *consistency.Checker
	handover *consistency.Handover
}

// turn is the rest of what a round uses of a replica that has entries to apply.
type turn struct {
	// Queued is the worker's mark that the replica is in its list for the round.
	Queued bool
	// Late is the worker's too. It is set while the replica waits for its turn to apply.
	Late  bool
	host  Host
	clock storeenv.Alarm
	gc    collector
	// leading is valid only while the replica leads.
	leading *controller.Controller

	// changed is set from applying a change until it is published.
	changed bool
	// pointsIntoLog is set from decoding an entry whose bytes the machine may keep, until the applied ones are released.
	pointsIntoLog bool
	// backlogged is set if applying stopped for lack of time.
	backlogged bool
	// checkpointing is set while it waits to hear that the engine has made more of its state durable.
	checkpointing bool
	ahead         lookahead
}

// front is the part of a replica that a read uses, on any goroutine.
type front struct {
	env     *Env
	rangeID uint64

	gate  lifecycle.Gate
	meter controller.Meter
}

// New returns the uninitialized replica that a message introduces. Start its group next.
func New(env *Env, host Host, rangeID, id uint64, intro *wire.Introduction) *Replica {
	r := newReplica(env, host, rangeID)
	r.raft.Create(id, intro)
	r.restrict()
	return r
}

func newReplica(env *Env, host Host, rangeID uint64) *Replica {
	r := &Replica{front: front{env: env, rangeID: rangeID}, turn: turn{host: host}, machine: apply.New(rangeID)}
	r.clock = storeenv.NewAlarm(host, r)
	r.raft.Init(&env.Env, host, forRaft{r}, &r.clock, rangeID)
	r.meter.Begin(host.Now(), r.env.Peers.Witnessed())
	r.gc.replica = r
	r.requests.Init(admission.Config{
		Env: &env.Env, Shared: &env.Shared, Host: host, Clock: &r.clock, Group: &r.raft, Owner: forAdmission{r},
		Gate: &r.gate, Machine: &r.machine, Meter: &r.meter, RangeID: rangeID,
	})
	r.checker, r.handover = consistency.New(consistency.Config{
		Env: &env.Env, Host: host, Group: &r.raft, Owner: forConsistency{r}, Gate: &r.gate, Machine: &r.machine, Keeper: env.Keep, RangeID: rangeID,
	})
	return r
}

// RangeID may be called from anywhere.
func (r *Replica) RangeID() uint64 { return r.rangeID }

// ID is the replica's ID within its range. It may be called from anywhere.
func (r *Replica) ID() uint64 { return r.raft.ID() }

// Raft returns the replica's group, whose methods say where they may be called from.
func (r *Replica) Raft() *raftgroup.Group { return &r.raft }

// Requests returns the part that takes the replica's calls.
func (r *Replica) Requests() *admission.Queue { return &r.requests }

// Reading is a read that has passed a replica's gate.
type Reading struct {
	admission.Reading
	Replica *Replica
}

// Read is [admission.Reader.Read].
func (r *Replica) Read(c admission.Call, now int64) (reading Reading, wait bool, err error) {
	reading.Replica = r
	reading.Reading, wait, err = r.requests.Read(c, now)
	return reading, wait, err
}

// Handover returns the part that says when the replica may lose keys.
func (r *Replica) Handover() *consistency.Handover { return r.handover }

// Load is the small requests a second that the replica has seen lately. It may be
// called from anywhere.
func (r *Replica) Load() float64 { return r.meter.Load() }

// Wake has a quiescent replica find out at once whether its range still has a use for it,
// because it is in a snapshot's way or there is news of the range. Call it on the worker.
func (r *Replica) Wake() {
	r.collectIfObsolete()
	switch {
	case r.raft.Leads():
		r.leading.ReconcileIn(0)
	case r.raft.Running():
		r.raft.Elector().ProbeLeader()
	}
}

// Unquiesce has a leader reconcile its range soon. Call it on the worker.
func (r *Replica) Unquiesce() {
	if r.raft.Leads() {
		r.leading.Unquiesce()
	}
}

// Hurry is Unquiesce for what cannot wait a second.
func (r *Replica) Hurry() {
	if r.raft.Leads() {
		r.leading.Hurry()
	}
}

// diverged reports whether the log names this replica's data as wrong (R22).
func (r *Replica) diverged() bool { return r.machine.State.HasDiverged(r.ID()) }

// tell sends a control message to a store's replica of a range.
func (r *Replica) tell(store, rangeID uint64, c *wire.Control) {
	r.host.Send(store, r.env.Control(rangeID, c))
}

func (r *Replica) logger() *slog.Logger { return r.env.Logger.With("range", r.rangeID) }

// Info describes the replica as last published. It may be called from anywhere.
func (r *Replica) Info() *seampb.ReplicaInfo { return r.info(r.View()) }

// MayAil is true if Info may show anything that package health or a node's readiness looks for. It may be called from anywhere.
func (r *Replica) MayAil() bool {
	switch v := r.View(); {
	case v.State >= lifecycle.Destroyed:
		return false
	case v.State != lifecycle.Live, !v.Trusted, v.Leader == 0, v.Halted != "", !v.Roll.Open, v.Recall.InDoubt(), r.withholding(v):
		return true
	default:
		wait := r.raft.Tally().Wait()
		return len(wait.Stores)+len(wait.OldDisks) > 0 || r.requests.Timeouts() > 0 || r.checker.NoCopy() || v.Leader == r.env.Store && !r.raft.Replicator().Sound(v.Applied())
	}
}

func (r *Replica) withholding(v *lifecycle.View) bool {
	return v.Contested || v.State.HasData() && r.env.Inherited.Overlaps(v.Span)
}

func (r *Replica) info(v *lifecycle.View) *seampb.ReplicaInfo {
	info := &seampb.ReplicaInfo{
		Route: v.Route(), State: v.State.String(), Applied: v.Applied(), Closed: v.Closed(), GcThreshold: v.GCThreshold,
		LiveBytes: v.Sizes().Live, StoredBytes: v.Sizes().Stored, Load: r.Load(), WaitingFor: r.raft.Tally().Wait().Stores, Snapshots: v.Snapshots,
		Diverged: v.RangeState.HasDiverged(r.ID()), Disputed: v.RangeState.GetDisputed(), Halted: v.Halted, Timeouts: r.requests.Timeouts(),
	}
	info.OldDisks, info.Unrecorded, info.NoCopy = r.raft.Tally().Wait().OldDisks, v.Unrecorded, r.checker.NoCopy()
	info.LastTerm, info.LastIndex = r.raft.Log().End()
	info.LoggedMemberChanges = v.LoggedMemberChanges
	info.LoggedRange = v.LoggedRange
	info.InDoubt, info.Withholding = v.Recall.InDoubt(), r.withholding(v)
	info.Complete = v.Locks.Resolved(v.Closed())
	if v.Leader == r.env.Store {
		r.raft.Replicator().Describe(info)
	}
	if info.Route == nil {
		info.Route = &seampb.Route{Range: &seampb.Descriptor{Id: r.rangeID, Start: v.Start}}
	}
	return info
}
