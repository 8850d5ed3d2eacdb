package replica

import (
	"errors"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// LoadAll returns the replicas that a store has on disk. Start the group of each next. The
// engine must have been synced.
//
// The engine is the authority: a log is reset or dropped only after the state
// that replaces it is durable (R18), and this finishes what a crash interrupted.
func LoadAll(env *Env, hostOf func(rangeID uint64) Host) ([]*Replica, error) {
	states, err := apply.LoadStates(env.Engine)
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
		if initialized[log.ID()] || log.ID() == FloorLog {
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

func loadInitialized(env *Env, host Host, state rangestate.State) (*Replica, error) {
	r := newReplica(env, host, state.Range.Id)
	applied, err := r.machine.Load(env.Engine, state, host.Now())
	if err := errors.Join(err, r.checker.Load()); err != nil {
		return nil, err
	}
	r.raft.Config().SetState(state)
	r.become(lifecycle.Installing)
	r.become(r.settledState())
	if err := r.raft.Load(applied); err != nil {
		return nil, err
	}
	r.meter.Weigh(host.Now(), r.machine.Data.LiveBytes, env.Settings())
	r.restrict()
	return r, nil
}

// loadUninitialized returns nil for the log of a replica that was destroyed.
func loadUninitialized(env *Env, host Host, log *raftlog.Range) (*Replica, error) {
	tombstone, err := apply.ReplicaTombstone(env.Engine, log.ID())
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
