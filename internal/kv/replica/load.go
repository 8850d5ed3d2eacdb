package replica

import (
	"fmt"
	"math"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// LoadAll returns the replicas that a store has on disk; call Start on each. The
// engine must have been synced.
//
// The engine is the authority: a log is reset or dropped only after the state
// that replaces it is durable (R18), and this finishes what a crash interrupted.
func LoadAll(env *Env, hostOf func(rangeID uint64) Host) ([]*Replica, error) {
	var layouts []*wire.RangeState
	err := env.Engine.ScanMeta([]byte{layoutRecord}, func(_, value []byte) error {
		layout := &wire.RangeState{}
		if layout.UnmarshalVT(value) != nil || layout.Range == nil {
			return fmt.Errorf("%w: undecodable layout", ErrUndecodable)
		}
		layouts = append(layouts, layout)
		return nil
	})
	if err != nil {
		return nil, err
	}
	var all []*Replica
	initialized := map[uint64]bool{}
	for _, layout := range layouts {
		r, err := loadInitialized(env, hostOf(layout.Range.Id), layout)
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

func loadInitialized(env *Env, host Host, layout *wire.RangeState) (*Replica, error) {
	desc := layout.Range
	r := newReplica(env, host, desc.Id, 0)
	r.meta = r.log.Meta()
	if m := desc.OnStore(env.Store); m != nil && m.Replica != r.meta.Replica {
		r.meta = raftlog.Meta{Replica: m.Replica, Start: desc.Start, Generation: desc.Generation}
		host.LogBatch().Reset(r.log, 0, 0)
	}
	r.id, r.layout, r.reloaded = r.meta.Replica, layout, true

	if err := r.lineage.load(env, desc.Id); err != nil {
		return nil, err
	}
	var progress wire.Progress
	if err := env.readRecord(progressRecord, desc.Id, progress.UnmarshalVT); err != nil {
		return nil, err
	}
	if err := r.tombstones.load(env, desc.Id); err != nil {
		return nil, err
	}
	r.applied, r.durable = position{progress.Index, progress.Term}, progress.Index
	r.data, r.state = dataFrom(&progress, r.tombstones.saved), r.settledState()
	if r.id == 0 || r.applied.index == 0 || r.applied.index+1 < r.log.FirstIndex() {
		return nil, fmt.Errorf("%w: range %d has applied %d, but its log starts at %d", ErrCorrupt, desc.Id, r.applied.index, r.log.FirstIndex())
	}

	r.alignLog()
	if last := r.log.LastIndex(); last > r.applied.index {
		if err := r.noteUnapplied(last); err != nil {
			return nil, err
		}
	}
	r.meter.weigh(host.Now(), r.data.LiveBytes, env.Settings)
	r.restrict()
	return r, nil
}

// alignLog makes the log go on from the applied state, which must be durable.
func (r *Replica) alignLog() {
	batch := r.host.LogBatch()
	if term, err := r.log.Term(r.applied.index); err != nil || term != r.applied.term {
		batch.Reset(r.log, r.applied.index, r.applied.term)
	}
	r.meta.Commit = max(r.meta.Commit, r.applied.index)
	r.gate.committed.Store(r.meta.Commit)
	r.raiseTerm(r.applied.term)
	batch.SetMeta(r.log, r.meta)
}

func (r *Replica) raiseTerm(term uint64) {
	if term > r.meta.Term {
		r.meta.Term, r.meta.Vote = term, 0
	}
}

// noteUnapplied finds the changes in the log's tail, and with them R9's pins.
func (r *Replica) noteUnapplied(last uint64) error {
	entries, err := r.log.Entries(r.applied.index+1, last+1, math.MaxUint64)
	if err != nil {
		return err
	}
	r.noteAppended(entries)
	return nil
}

// loadUninitialized returns nil for the log of a replica that was destroyed.
func loadUninitialized(env *Env, host Host, log *raftlog.Range) (*Replica, error) {
	grave, err := env.ReplicaTombstone(log.ID())
	switch meta := log.Meta(); {
	case err != nil:
		return nil, err
	case meta.Replica <= grave.Replica:
		host.LogBatch().Drop(log)
		return nil, nil
	case log.LastIndex() > 0:
		return nil, fmt.Errorf("%w: range %d has a log but no state", ErrCorrupt, log.ID())
	default:
		r := newReplica(env, host, log.ID(), meta.Replica)
		r.meta = meta
		r.restrict()
		return r, nil
	}
}
