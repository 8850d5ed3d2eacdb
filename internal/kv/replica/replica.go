package replica

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// Replica is one copy of one range.
type Replica struct {
	env         *Env
	host        Host
	rangeID, id uint64

	gate      gate
	meter     meter
	awaited   atomic.Pointer[[]uint64]
	condition condition

	// The rest belongs to the worker.
	state State
	// reloaded is set if the replica had data when the store started.
	reloaded bool
	// layout is nil until the replica is initialized.
	layout *wire.RangeState
	// config is what members returns, for as long as configOf is the layout.
	config   *quorum.Config
	configOf *wire.RangeState
	data     eval.State
	lull     lull
	applied  position
	lineage  lineage
	// durable is the index up to which the applied state would survive a power cut.
	durable uint64
	// tombstones is how much of data.Tombstones the engine has.
	tombstones tombstoneRecords

	log  *raftlog.Range
	meta raftlog.Meta
	// changes are the structural entries in the log that are not yet applied.
	changes []loggedChange
	// raft is nil while the replica is installing or destroyed.
	raft *group
	// halted says why the replica will apply nothing more, if it will not.
	halted string
	// early holds the first messages that come while raft is nil.
	early []earlyMessage

	writes   []Call
	proposed []proposal
	parked   []Call
	outcome  applyOutcome
	upkeep   upkeep
	timer    time.Duration

	// Queued is the worker's mark that the replica is in its list for the round.
	Queued bool
}

type position struct{ index, term uint64 }

func (p position) wire() *wire.Position { return &wire.Position{Index: p.index, Term: p.term} }

// New returns the uninitialized replica that a message introduces. Call Start next.
func New(env *Env, host Host, rangeID, id uint64, intro *wire.Introduction) *Replica {
	r := newReplica(env, host, rangeID, id)
	r.meta = raftlog.Meta{Replica: id, Start: intro.Start, Generation: intro.Generation}
	host.LogBatch().SetMeta(r.log, r.meta)
	r.restrict()
	return r
}

func newReplica(env *Env, host Host, rangeID, id uint64) *Replica {
	r := &Replica{env: env, host: host, rangeID: rangeID, id: id, log: env.Log.Range(rangeID)}
	r.gate.promised.Store(noPromise)
	r.meter.begin(host.Now())
	r.upkeep.markedAt = host.Now()
	return r
}

// RangeID may be called from anywhere.
func (r *Replica) RangeID() uint64 { return r.rangeID }

// ID is the replica's ID within its range. It may be called from anywhere.
func (r *Replica) ID() uint64 { return r.id }

func (r *Replica) desc() *seampb.Descriptor { return r.layout.GetRange() }

func (r *Replica) logger() *slog.Logger { return r.env.Logger.With("range", r.rangeID) }

// Info describes the replica as last published. It may be called from anywhere.
func (r *Replica) Info() *seampb.ReplicaInfo { return r.info(r.View()) }

func (r *Replica) info(v *View) *seampb.ReplicaInfo {
	info := &seampb.ReplicaInfo{
		Route: v.Route(), State: v.State.String(), Applied: v.Applied, Closed: v.Closed, GcThreshold: v.horizon,
		LiveBytes: v.LiveBytes, StoredBytes: v.StoredBytes, Load: r.meter.load(), WaitingFor: r.WaitingFor(), Snapshots: v.snapshots,
	}
	info.Diverged, info.Halted = v.RangeState.GetDiverged() == r.id, v.Halted
	if v.Leader == r.env.Store {
		r.condition.describe(info)
	}
	info.Disputed = v.RangeState.GetDisputed()
	if info.Route == nil {
		info.Route = &seampb.Route{Range: &seampb.Descriptor{Id: r.rangeID, Start: v.Start}}
	}
	return info
}

// Load is the requests a second that the replica has seen lately. It may be
// called from anywhere.
func (r *Replica) Load() float64 { return r.meter.load() }
