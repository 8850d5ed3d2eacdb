package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// gate is the one way to a replica's data (R4).
//
// A reader checks the view and pins the data within one hold of the read lock.
// The worker publishes a restriction under the write lock before it changes the
// disk, and a permission, with no lock, after (R5). So whatever a reader pins
// holds everything that its view promised.
type gate struct {
	mu   sync.RWMutex
	view atomic.Pointer[View]

	// advancing is set while a request to raise the closed timestamp is on its way to the worker.
	advancing atomic.Bool
}

// View is a replica as its worker last published it. It is immutable.
type View struct {
	State State
	// RangeState is zero until the replica is initialized; Start is always known.
	RangeState rangestate.State
	Start      []byte
	Applied    uint64
	Closed     int64
	LiveBytes  int64
	// StoredBytes is the most that a snapshot would carry, and DataBytes the part that is not history.
	StoredBytes, DataBytes, HistoryBytes int64
	// Leader is a store, or 0.
	Leader, Term uint64
	// Members is the configuration by which the replica counts words.
	Members *quorum.Config
	// Unrecorded is set on a voter whose range has yet to record its incarnation (R19).
	Unrecorded bool
	// LoggedMemberChanges counts the changes of members that are logged and not yet applied.
	LoggedMemberChanges uint32
	// LoggedOutgoing is the store that the last of them takes out of the voters, or 0.
	LoggedOutgoing uint64
	// Halted says why the replica has stopped, if it has.
	Halted string
	// Latest is the descriptor as of all that is committed, if the replica is paused. Otherwise it is RangeState's.
	Latest *seampb.Descriptor
	// Followed is the index as of which Latest is. SplitOff are the ranges that it has shed since Applied.
	Followed uint64
	SplitOff []*seampb.Descriptor
	// Holds is nil if no transaction holds any key. Decisions counts those that are not closed.
	Holds     *holds.Set
	Decisions int

	span keys.Span
	// fresh is Closed, but no later than the clock was when it got there. One that
	// was pushed ahead says nothing of how long ago the replica had news.
	fresh       int64
	gcThreshold int64
	tombstones  mvcc.Tombstones
	// trusted is false until the replica has all that it may have forgotten,
	// and once it has diverged.
	trusted bool
	// serving is set on a leader that has applied an entry of its own term.
	serving bool
	// frozenDurably is set once the freeze would survive a power cut.
	frozenDurably bool
	// epoch counts changes of state and bounds, so a background job can tell that
	// its pinned data is no longer the replica's.
	epoch     uint64
	snapshots uint32
}

// View may be called from anywhere.
func (r *Replica) View() *View { return r.gate.view.Load() }

// Route returns what the view says about the range's whereabouts, or nil.
func (v *View) Route() *seampb.Route {
	if !v.RangeState.Initialized() {
		return nil
	}
	return &seampb.Route{Range: v.RangeState.Range, Leader: v.Leader, Term: v.Term}
}

// publish makes the worker's state visible. All that it describes must be
// committed to the engine.
func (r *Replica) publish() {
	old, v := r.View(), r.newView()
	v.epoch = old.epoch
	r.gate.view.Store(v)
	r.countHolds()
	if v.State.HasData() && (old.State == Installing || old.RangeState != v.RangeState || old.Leader != v.Leader) {
		r.env.Directory.Learn(v.Route())
	}
	r.countOutrun(v)
	r.countFellows(v)
	r.countAlone(v)
}

// restrict is publish for a view that allows less. When it returns, no reader
// is between checking the old view and pinning the data.
func (r *Replica) restrict() {
	var epoch uint64
	if old := r.View(); old != nil {
		epoch = old.epoch + 1
	}
	r.restrictIn(epoch)
}

// restrictHistory is restrict for a higher GC threshold alone. It does not end
// background jobs, which may well take longer than the threshold takes to rise again.
func (r *Replica) restrictHistory() { r.restrictIn(r.View().epoch) }

func (r *Replica) restrictIn(epoch uint64) {
	v := r.newView()
	v.epoch = epoch
	r.gate.mu.Lock()
	r.gate.view.Store(v)
	r.gate.mu.Unlock()
	r.countHolds()
	if v.State.HasData() {
		r.env.Directory.Learn(v.Route())
	}
	r.countOutrun(v)
	r.countFellows(v)
	r.countAlone(v)
}

func (r *Replica) newView() *View {
	v := &View{
		State: r.state, RangeState: r.rangeState, Start: r.raft.StartKey(), Applied: r.raft.Applied().Index, Term: r.raft.Term(),
		Closed: r.data.Closed, LiveBytes: r.data.LiveBytes, gcThreshold: r.data.GCThreshold, tombstones: r.data.Tombstones,
		frozenDurably: r.state == Frozen && r.raft.Durable() >= r.rangeState.Frozen.At.Index,
		snapshots:     r.snapshots, span: r.span,
		StoredBytes: r.data.SnapshotBytes(), DataBytes: r.data.DataBytes(), HistoryBytes: r.data.GarbageBytes,
		Holds: r.data.Holds.View(), Decisions: r.data.Holds.Decisions(),
	}
	r.env.Peers.MayClose(v.Closed)
	if old := r.View(); old != nil && old.Closed == v.Closed {
		v.fresh = old.fresh
	} else if now := r.env.Peers.Committed(v.Closed); old != nil || v.Closed <= now {
		v.fresh = min(v.Closed, now)
	}
	v.Members, v.Halted, v.Latest = r.raft.Members(), r.raft.Halted(), r.raft.Latest()
	v.Followed, v.SplitOff = r.raft.Followed()
	v.Unrecorded = r.raft.Unrecorded()
	v.LoggedMemberChanges, v.LoggedOutgoing = r.raft.LoggedMemberChanges()
	if r.raft.Running() {
		v.Leader = r.raft.LeaderStore()
		v.trusted = r.raft.Recorded() && !r.diverged()
		v.serving = r.raft.Serving()
	}
	return v
}

// pin opens the replica's data for a background job. The worker is the only one
// to restrict the gate, so here the check and the pin are one step by themselves.
func (r *Replica) pin() (*mvcc.View, bool) { return r.pinSpan(keys.Span{}) }

func (r *Replica) pinSpan(span keys.Span) (*mvcc.View, bool) {
	if !r.state.HasData() {
		return nil, false
	}
	data, err := r.env.Engine.Pin(r.span.Intersect(span), r.data.Tombstones)
	if err != nil {
		r.host.Fail(err)
	}
	return data, err == nil
}

// whileUnchanged runs a background job's write, unless the job's epoch has ended.
func (g *gate) whileUnchanged(epoch uint64, write func() error) (bool, error) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.view.Load().epoch != epoch {
		return false, nil
	}
	return true, write()
}

// Span returns the keys that the replica owns, if it is initialized.
func (v *View) Span() keys.Span { return v.span }

// countAlone counts the replica from the joint configuration on, so before it can commit anything by itself.
func (r *Replica) countAlone(v *View) {
	alone := v.State < Destroyed && v.RangeState.Initialized() &&
		!slices.ContainsFunc(v.RangeState.Range.Members, func(m *seampb.Member) bool { return m.VotesAfter() && m.Store != r.env.Store })
	recount(&r.env.alone, &r.alone, alone)
}

// VotesAlone reports whether some range has no other voter to tell this store what its log has lost (R21).
func (e *Env) VotesAlone() bool { return e.alone.Load() > 0 }

// recount keeps a replica in a store's count while something holds of it.
func recount(count *atomic.Int64, counted *bool, holds bool) {
	switch {
	case holds && !*counted:
		count.Add(1)
	case !holds && *counted:
		count.Add(-1)
	}
	*counted = holds
}
