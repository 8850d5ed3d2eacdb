package replica

import (
	"errors"
	"fmt"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// LoadAll returns the replicas that a store has on disk. Start the group of each next. The
// engine must have been synced.
//
// The engine is the authority: a log is reset or dropped only after the state
// that replaces it is durable (R18), and this finishes what a crash interrupted.
func LoadAll(env *Env, hostOf func(rangeID uint64) Host) ([]*Replica, error) {
	var states []*wire.RangeState
	err := env.Engine.ScanMeta([]byte{rangeStateRecord}, func(_, value []byte) error {
		state := &wire.RangeState{}
		if state.UnmarshalVT(value) != nil || state.Range == nil {
			return fmt.Errorf("%w: a range's state", ErrUndecodable)
		}
		states = append(states, state)
		return nil
	})
	if err != nil {
		return nil, err
	}
	var all []*Replica
	initialized := map[uint64]bool{}
	for _, state := range states {
		r, err := loadInitialized(env, hostOf(state.Range.Id), state)
		if err != nil {
			return nil, err
		}
		all, initialized[r.rangeID] = append(all, r), true
	}
	for _, log := range env.Log.Ranges() {
		if initialized[log.ID()] {
			continue
		}
		r, err := loadUninitialized(env, hostOf(log.ID()), log)
		if err != nil {
			return nil, err
		}
		if r != nil {
			all = append(all, r)
		}
	}
	return all, nil
}

func loadInitialized(env *Env, host Host, state *wire.RangeState) (*Replica, error) {
	r := newReplica(env, host, state.Range.Id)
	r.setRangeState(rangestate.State{RangeState: state})
	var progress wire.Progress
	if err := errors.Join(
		r.checker.lineage.load(env, r.rangeID),
		r.spanDeletes.load(env, r.rangeID),
		r.holdRecords.load(env, r.rangeID, host.Now()),
		env.readRecord(progressRecord, r.rangeID, progress.UnmarshalVT),
	); err != nil {
		return nil, err
	}
	r.data = dataFrom(&progress, Attachment{r.spanDeletes.saved, r.holdRecords.saved})
	r.become(lifecycle.Installing)
	r.become(r.settledState())
	if err := r.raft.Load(rangestate.Position{Index: progress.Index, Term: progress.Term}); err != nil {
		return nil, err
	}
	r.meter.Weigh(host.Now(), r.data.LiveBytes, env.Settings())
	r.restrict()
	return r, nil
}

// loadUninitialized returns nil for the log of a replica that was destroyed.
func loadUninitialized(env *Env, host Host, log *raftlog.Range) (*Replica, error) {
	tombstone, err := env.ReplicaTombstone(log.ID())
	if err != nil {
		return nil, err
	}
	if log.Meta().Replica <= tombstone.Replica {
		host.LogBatch().Drop(log)
		return nil, nil
	}
	r := newReplica(env, host, log.ID())
	if err := r.raft.LoadUninitialized(); err != nil {
		return nil, err
	}
	r.restrict()
	return r, nil
}
