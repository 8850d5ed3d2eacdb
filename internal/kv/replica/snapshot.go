package replica

import (
	"slices"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// PinSnapshot returns a snapshot for a store's replica, or nils if it no longer
// needs one. The data is exactly that of the header's index. Call it on the worker.
func (r *Replica) PinSnapshot(store uint64) (*wire.SnapshotHeader, *mvcc.View) {
	h := r.raft.Replicator().BeginSending(store)
	if h == nil {
		return nil, nil
	}
	data, ok := r.pin()
	if !ok {
		return nil, nil
	}
	r.machine.Describe(h, r.raft.Applied())
	h.Sources, h.Compare = r.checker.Sources(), r.leading.NeedsWitness(store) || r.hasObjectionFrom(store)
	return h, data.Linger()
}

// hasObjectionFrom reports whether the log, applied or not, has a store's objection to this replica, and no verdict yet.
// Unlike the controller's memory, that outlasts the term.
func (r *Replica) hasObjectionFrom(store uint64) bool {
	has := rangestate.IsObjection(r.machine.State.Differing, r.env.Store, store)
	for c := range r.raft.Log().Changes() {
		has = has || rangestate.IsObjection(c.Differing, r.env.Store, store)
	}
	return has && !r.machine.State.UnderVerdict()
}

// CompareWith includes the replica's data in a snapshot's comparison, if the snapshot must follow from it. Call it exclusively.
func (r *Replica) CompareWith(h *wire.SnapshotHeader, c *mvcc.Comparison) {
	if !r.gate.State().HasData() || r.diverged() || r.machine.Data.GCThreshold > h.Progress.GcThreshold {
		return
	}
	if r.machine.Complete() < h.RangeState.Restoration.GetCleared() {
		return
	}
	desc := h.RangeState.Range
	earlier := r.machine.Desc().Generation < desc.Generation || r.rangeID == desc.Id && r.raft.Applied().Index <= h.Progress.Index
	if !earlier {
		return
	}
	data, err := r.env.Engine.Pin(r.machine.Span().Intersect(desc.Span()), r.machine.Data.Tombstones)
	if err != nil {
		r.host.Fail(err)
		return
	}
	c.Include(data, r.machine.Complete(), r.machine.ComparableRequests())
}

// NoteObjection is told that the store's data has contradicted a snapshot. Call it on the worker.
func (r *Replica) NoteObjection(h *wire.SnapshotHeader) {
	for _, store := range h.Sources {
		r.checker.NoteObjection(store)
	}
}

// HasContradicted reports whether a snapshot's data comes from a store that it has objected to. It may be called from anywhere.
func (r *Replica) HasContradicted(h *wire.SnapshotHeader) bool {
	return slices.ContainsFunc(r.checker.Contradicted(), func(store uint64) bool { return slices.Contains(h.Sources, store) })
}

// SnapshotContradicted is told that a store has refused a snapshot, as its own data differs. Call it on the worker.
func (r *Replica) SnapshotContradicted(store uint64) {
	if r.raft.Leads() {
		r.leading.TakeObjection(store)
	}
}

// BeginSnapshot stops the replica, destroys those that the snapshot subsumes, and returns
// the records to write with the data, in one atomic step (R16). Call it exclusively, for a
// snapshot that the group wants, and FinishSnapshot when that step is durable.
func (r *Replica) BeginSnapshot(h *wire.SnapshotHeader, attachment apply.Attachment, subsumed []*Replica) []mvcc.MetaWrite {
	var records apply.MetaList
	for _, old := range subsumed {
		old.destroy(&records, h.RangeState.Range)
	}
	r.snapshots++
	data := attachment.Data(h.Progress)
	data.Locks = data.Locks.Arrived(r.host.Now())
	r.checker.Refill(h.Sources)
	r.beginInstall(&records, installation{
		state: rangestate.Pack(h.RangeState), data: data,
		at: rangestate.Position{Index: h.Progress.Index, Term: h.Progress.Term}, leaderTerm: h.Term,
	})
	return records
}

// FinishSnapshot restarts the replica from what was installed. Call it on the worker.
func (r *Replica) FinishSnapshot(h *wire.SnapshotHeader) {
	r.finishInstall(r.clock.Jitter(raftgroup.CampaignRetry))
	r.host.AfterLog(func() { r.raft.AcknowledgeSnapshot(h) })
}
