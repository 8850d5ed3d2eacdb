package replica

import (
	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
)

// FloorLog is the range ID under which the log keeps the store's floor, as a term. No range has it.
const FloorLog = 0

// A Row is what a replica adds to its store's promise of a floor (R70).
type Row struct {
	View *lifecycle.View
	// Digest is the same on two voters only if they agree about the range's bounds, its term, and whose words count (R19).
	Digest uint64
	Leads  bool
	// Idle is set on a leader that has written nothing since the time that was asked about, and has nothing under way.
	Idle bool
}

// Row may be called from anywhere, once every worker has seen the floor. It reports false if the replica's word does not count.
func (r *Replica) Row(since int64) (Row, bool) {
	v, last := r.View(), uint64(0)
	if v.Serving { // a view that has applied this much has all that was proposed below the floor
		_, last = r.raft.Log().End()
	}
	term, takesPart := r.raft.Log().Promised()
	if !takesPart || v.Roll.Voters == 0 || !v.Trusted || v.State != lifecycle.Live && v.State != lifecycle.Frozen {
		return Row{}, false
	}
	row := Row{View: v, Digest: mix(v.Roll.Digest, term), Leads: v.Serving && v.Term == term}
	row.Idle = row.Leads && v.Applied() >= last && v.Written() <= since && v.Locks == nil && v.State == lifecycle.Live && r.readsPlainly(v, since)
	return row, true
}

// readsPlainly reports whether a read of the changes since a time would have nothing else to tell, such as an error or a doubt.
func (r *Replica) readsPlainly(v *lifecycle.View, since int64) bool {
	return v.GCThreshold <= since && v.Recall.Doubt == 0 && v.Recall.Suspect == 0 && !v.Contested && v.Roll.Open && v.Halted == "" && !r.env.Inherited.Overlaps(v.Span)
}

// rollOf sums up a state. It is zero unless the store is a voter, and the voters are not changing.
func rollOf(state rangestate.State, store uint64) (roll lifecycle.Roll) {
	if !state.Initialized() {
		return roll
	}
	d := state.Range
	if m := d.OnStore(store); m == nil || m.Learner || d.Joint() {
		return roll
	}
	roll = lifecycle.Roll{Digest: mix(mix(0, d.Id), d.Generation), Start: xxhash.Sum64(d.Start), End: xxhash.Sum64(d.End), Open: !state.Restoring() && !state.Stopped() && state.Legacy == nil}
	for _, m := range d.Members {
		if !m.Learner {
			roll.Digest, roll.Voters = mix(roll.Digest, state.IncarnationOf(m.Replica)), roll.Voters+mix(0, m.Store)
		}
	}
	return roll
}

// mix is a step of a hash, after SplitMix64. Stores compare its results, so it must never change.
func mix(sum, word uint64) uint64 {
	x := (sum^sum>>29+0x9e3779b97f4a7c15)*0xd6e8feb86659fd93 ^ word
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// BeginsStretch is true of one range in about so many, and on all its stores.
func (r Row) BeginsStretch(every uint64) bool { return r.View.Roll.Digest%every == 0 }
