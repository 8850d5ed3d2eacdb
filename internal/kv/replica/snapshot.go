package replica

import (
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Attachment is what a snapshot carries of a range besides the entries under its keys.
type Attachment struct {
	tombstones mvcc.Tombstones
	holds      *holds.Table
}

// encode returns the holds, each after its length, then a zero, and then the tombstones. An
// empty attachment has no bytes.
func (a Attachment) encode() []byte {
	data := a.holds.Encode(nil)
	if a.tombstones.Len() > 0 {
		data = append(append(data, 0), a.tombstones.Encode()...)
	}
	return data
}

// DecodeAttachment takes a snapshot's, and does not keep data.
func DecodeAttachment(data []byte) (a Attachment, err error) {
	if a.holds, data, err = holds.Decode(data); err == nil && len(data) > 0 {
		a.tombstones, err = mvcc.DecodeTombstones(data[1:])
	}
	return a, err
}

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
	h.RangeState, h.Progress, h.Attachment = r.rangeState.RangeState, new(r.progress()), Attachment{r.data.Tombstones, r.data.Holds}.encode()
	h.Sources, h.Compare = r.checker.lineage.from(r.env.Store), r.leading.NeedsWitness(store)
	return h, data
}

// Comparison returns one for the snapshot that has the attachment, with nothing in it yet.
func (a Attachment) Comparison(h *wire.SnapshotHeader) *mvcc.Comparison {
	return mvcc.NewComparison(a.tombstones, h.Progress.GcThreshold)
}

// CompareWith includes the replica's data in a snapshot's comparison, if the snapshot must follow from it. Call it exclusively.
func (r *Replica) CompareWith(h *wire.SnapshotHeader, c *mvcc.Comparison) {
	if !r.gate.State().HasData() || r.diverged() || r.data.GCThreshold > h.Progress.GcThreshold {
		return
	}
	desc := h.RangeState.Range
	earlier := r.desc().Generation < desc.Generation || r.rangeID == desc.Id && r.raft.Applied().Index <= h.Progress.Index
	if !earlier {
		return
	}
	data, err := r.env.Engine.Pin(r.span.Intersect(desc.Span()), r.data.Tombstones)
	if err != nil {
		r.host.Fail(err)
		return
	}
	c.Include(data, r.complete())
}

// complete returns the time up to which the replica has every write (R28).
func (r *Replica) complete() int64 {
	if unstored := r.data.Holds.Holds().Unstored(); unstored != 0 {
		return min(r.data.Closed, unstored-1)
	}
	return r.data.Closed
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
func (r *Replica) BeginSnapshot(h *wire.SnapshotHeader, attachment Attachment, subsumed []*Replica) []mvcc.MetaWrite {
	var records metaList
	for _, old := range subsumed {
		old.destroy(&records, h.RangeState.Range)
	}
	r.snapshots++
	attachment.holds.Arrived(r.host.Now())
	r.checker.lineage = descendsFrom(h.Sources)
	r.checker.keeping.done = false // any copy is of other data
	r.noCopy.Store(false)
	r.beginInstall(&records, installation{
		state: rangestate.State{RangeState: h.RangeState}, data: dataFrom(h.Progress, attachment),
		at: rangestate.Position{Index: h.Progress.Index, Term: h.Progress.Term}, leaderTerm: h.Term,
	})
	return records
}

// FinishSnapshot restarts the replica from what was installed. Call it on the worker.
func (r *Replica) FinishSnapshot(h *wire.SnapshotHeader) {
	r.finishInstall(r.clock.Jitter(raftgroup.CampaignRetry))
	r.host.AfterLog(func() { r.raft.AcknowledgeSnapshot(h) })
}
