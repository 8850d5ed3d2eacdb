package replica

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// View may be called from anywhere.
func (r *Replica) View() *lifecycle.View { return r.gate.View() }

// publish makes the worker's state visible. All that it describes must be committed to the engine.
func (r *Replica) publish() {
	old, v := r.View(), r.newView()
	r.gate.Permit(v)
	r.announce(v, old.State == lifecycle.Installing || old.RangeState != v.RangeState || old.Leader != v.Leader)
}

// restrict is publish for a view that allows less, and comes before the disk changes (R5).
func (r *Replica) restrict() {
	r.gate.Restrict(r.newView())
	r.announce(r.View(), true)
}

// restrictHistory is restrict for higher thresholds alone.
func (r *Replica) restrictHistory() {
	r.gate.RestrictHistory(r.newView())
	r.announce(r.View(), true)
}

// announce brings the store's directory and counts up to date with a view.
func (r *Replica) announce(v *lifecycle.View, rerouted bool) {
	r.requests.CountMemory()
	switch {
	case !v.State.HasData() || !rerouted:
	case r.idle(v):
		r.env.Directory.LearnOfIdle(v.Route())
	default:
		r.env.Directory.Learn(v.Route())
	}
	r.counted.update(r.env, v)
}

// idle reports whether it can be of no consequence for a while who leads the range. The first range serves the whole cluster.
func (r *Replica) idle(v *lifecycle.View) bool {
	plain := v.State == lifecycle.Live && v.Roll.Open && v.Locks == nil && !v.Contested && v.Halted == "" && !v.Recall.InDoubt()
	return plain && len(v.Span.Start) > 0 && v.RangeState.Steady() && r.meter.Unused(r.host.Now())
}

// publishApplied is publish after applying entries. Plain writes only advance the view that there is.
func (r *Replica) publishApplied(v *lifecycle.View) {
	d := &r.machine.Data
	switch {
	case d.GCThreshold != v.GCThreshold, d.Recall() != v.Recall:
		r.restrictHistory()
	case r.changed, v.Contested, v.LoggedMemberChanges > 0, v.State != r.gate.State(), v.RangeState != r.machine.State, v.Serving != r.raft.Serving(),
		v.Locks != d.Locks, !v.Tombstones.Same(d.Tombstones):
		r.publish()
	default:
		v.Advance(r.progress())
		r.requests.CountMemory()
	}
}

func (r *Replica) progress() lifecycle.Progress {
	d := &r.machine.Data
	p := lifecycle.Progress{
		Applied: r.raft.Applied().Index, Closed: d.Closed, Written: r.machine.LastWritten(),
		Sizes: lifecycle.Sizes{Live: d.LiveBytes, Stored: d.SnapshotBytes(), Data: d.DataBytes(), History: d.GarbageBytes},
	}
	if !r.env.Used.Load() && p.Sizes.Stored > 0 && r.machine.State.Phase() == seampb.Restoration_NONE {
		r.env.Used.Store(true)
	}
	r.env.Peers.MayClose(p.Closed)
	if old := r.View(); old != nil && old.Closed() == p.Closed {
		p.Fresh = old.Fresh()
	} else if now := r.env.Peers.Committed(p.Closed); old != nil || p.Closed <= now {
		p.Fresh = min(p.Closed, now)
	}
	return p
}

// newView has publishApplied's list of whatever an entry of writes can change.
func (r *Replica) newView() *lifecycle.View {
	config := r.raft.Config().Summarize()
	v := &lifecycle.View{
		State: r.gate.State(), RangeState: r.machine.State, Start: config.Start, Term: r.raft.Term(),
		GCThreshold: r.machine.Data.GCThreshold, Tombstones: r.machine.Data.Tombstones,
		FrozenDurably: r.gate.State() == lifecycle.Frozen && r.raft.Log().Durable() >= r.machine.State.Frozen.At.Index,
		Snapshots:     r.snapshots, Span: r.machine.Span(),
		Locks: r.machine.Data.Locks, Recall: r.machine.Data.Recall(),
	}
	if old := r.View(); old != nil && old.RangeState == v.RangeState {
		v.Roll = old.Roll
	} else {
		v.Roll = rollOf(v.RangeState, r.env.Store)
	}
	v.Advance(r.progress())
	v.Members, v.Halted, v.Latest = config.Members, r.raft.Halted(), config.Latest
	v.PassedOver, v.SplitOff = config.Followed, config.SplitOff
	v.Unrecorded, v.Contested = config.Unrecorded, r.contested()
	v.LoggedMemberChanges, v.LoggedRange = config.LoggedMemberChanges, config.LoggedRange
	if r.raft.Running() {
		v.Leader = r.raft.LeaderStore()
		v.Trusted = config.Recorded && !r.diverged()
		v.Serving = r.raft.Serving()
	}
	return v
}

// contested does not wait for an entry to commit, since a leader can answer reads without that.
func (r *Replica) contested() bool {
	contested := r.machine.State.Contested() || r.checker.Difference() != nil
	for c := range r.raft.Log().Changes() {
		contested = contested || rangestate.Contests(c, r.raft.ID())
	}
	return contested
}

// pin opens the replica's data for a background job. The worker is the only one
// to restrict the gate, so here the check and the pin are one step by themselves.
func (r *Replica) pin() (*mvcc.View, bool) { return r.pinSpan(keys.Span{}) }

func (r *Replica) pinSpan(span keys.Span) (*mvcc.View, bool) {
	return r.pinBy(r.env.Engine.Pin, span)
}

func (r *Replica) pinBy(pin func(keys.Span, mvcc.Tombstones) (*mvcc.View, error), span keys.Span) (*mvcc.View, bool) {
	if !r.gate.State().HasData() {
		return nil, false
	}
	data, err := pin(r.machine.Span().Intersect(span), r.machine.Data.Tombstones)
	if err != nil {
		r.host.Fail(err)
	}
	return data, err == nil
}
