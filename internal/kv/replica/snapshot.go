package replica

import (
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// PinSnapshot returns a snapshot for a store's replica, or nils if it no longer
// needs one. The data is exactly that of the header's index. Call it on the worker.
func (r *Replica) PinSnapshot(store uint64) (*wire.SnapshotHeader, *mvcc.View) {
	h := r.raft.BeginSending(store)
	if h == nil {
		return nil, nil
	}
	data, ok := r.pin()
	if !ok {
		return nil, nil
	}
	h.RangeState, h.Progress, h.Tombstones = r.rangeState.RangeState, new(r.progress()), r.data.Tombstones.Encode()
	h.Sources = r.checker.lineage.from(r.env.Store)
	return h, data
}

// BeginSnapshot stops the replica, destroys those that the snapshot subsumes, and returns
// the records to write with the data, in one atomic step (R16). Call it exclusively, for a
// snapshot that the group wants, and FinishSnapshot when that step is durable.
func (r *Replica) BeginSnapshot(h *wire.SnapshotHeader, tombstones mvcc.Tombstones, subsumed []*Replica) []mvcc.MetaWrite {
	var records metaList
	for _, old := range subsumed {
		old.destroy(&records, h.RangeState.Range)
	}
	r.snapshots++
	r.checker.lineage = descendsFrom(h.Sources)
	r.beginInstall(&records, installation{
		state: rangestate.State{RangeState: h.RangeState}, data: dataFrom(h.Progress, tombstones),
		at: rangestate.Position{Index: h.Progress.Index, Term: h.Progress.Term}, leaderTerm: h.Term,
	})
	return records
}

// FinishSnapshot restarts the replica from what was installed. Call it on the worker.
func (r *Replica) FinishSnapshot(h *wire.SnapshotHeader) {
	r.finishInstall(r.clock.Jitter(raftgroup.CampaignRetry))
	r.host.AfterLog(func() { r.raft.AcknowledgeSnapshot(h) })
}
