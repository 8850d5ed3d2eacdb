package salvage

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// AddTombstone notes a replica that the store no longer has.
func (s *Survivor) AddTombstone(rangeID uint64, t *wire.ReplicaTombstone) {
	if s.Removed == nil {
		s.Removed = map[uint64]uint64{}
	}
	if s.Removed[rangeID] = max(s.Removed[rangeID], t.Replica); t.Proof != nil {
		s.Known = append(s.Known, t.Proof)
	}
}

// Follow fills in the stages that lead from the applied state, up to any entry at which the replica would halt.
// A doubt that the tail raises counts at once.
func (r *Replica) Follow(state rangestate.State, applied rangestate.Position, tail []raftgroup.Entry) {
	r.Stages, r.Usable = []*Stage{{Index: applied.Index, Term: applied.Term, State: state.RangeState}}, applied.Index
	for _, e := range tail {
		if e.Change != nil {
			state = state.Apply(e.Change, e.Position)
			if t := cmp.Or(e.Change.Thresholds, e.Change.Restore.GetThresholds()); t.GetDoubt() > t.GetRequests() {
				r.InDoubt, r.Intact = true, leastIntact(r, t.Intact)
			}
		} else if e.Writes != nil && state.Legacy == nil && !applicable(e.Writes) {
			break
		}
		if last := r.Stages[len(r.Stages)-1]; state.RangeState != last.State || e.Term != last.Term {
			r.Stages = append(r.Stages, &Stage{Index: e.Index, Term: e.Term, State: state.RangeState})
		}
		r.Usable = e.Index
	}
	r.Committed = max(min(r.Committed, r.Usable), applied.Index)
}

// doubter is a Replica or a Source.
type doubter interface {
	GetInDoubt() bool
	GetIntact() int64
}

// leastIntact returns the time up to which no write is lost, once there is one more doubt.
func leastIntact(d doubter, intact int64) int64 {
	if d.GetInDoubt() {
		return min(d.GetIntact(), intact)
	}
	return intact
}

func logged(entries []*Entry) (log []raftgroup.Entry) {
	for _, e := range entries {
		log = append(log, raftgroup.Entry{Position: rangestate.Position{Index: e.Index, Term: e.Term}, Change: e.Change, Writes: e.Writes})
	}
	return log
}

func applicable(entry []byte) bool {
	writes, err := new(wire.WritesDecoder).Decode(entry)
	return err == nil && wire.Intact(entry) && !slices.ContainsFunc(writes.Writes, func(w *seampb.Write) bool { return eval.ValidateLogged(w) != nil })
}
