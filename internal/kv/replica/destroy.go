package replica

import (
	"cmp"
	"math"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A Dismissal is the proof that a store has no use for one of its replicas (R7). Only
// that replica can make one, and nothing else lets it be removed.
type Dismissal struct {
	of *Replica
	// by is the committed descriptor that leaves it out, if that is known.
	by *seampb.Descriptor
}

// Obsolete returns nil unless a committed descriptor dismisses the replica. Call it on the worker.
func (r *Replica) Obsolete() *Dismissal {
	if desc := r.dismissedBy(); desc != nil {
		return &Dismissal{r, desc}
	}
	return nil
}

// Succeeded returns nil unless a message introduces a later replica of the range to
// this store, which the range can have added only after removing this one.
func (r *Replica) Succeeded(m *wire.Message) *Dismissal {
	if m.Range == r.rangeID && m.To > r.ID() && m.Introduction != nil {
		return &Dismissal{of: r}
	}
	return nil
}

// dismissedBy looks in the directory, which holds only this cluster's descriptors.
//
// It is not enough that the range was merged away. If the range that took its
// keys is on this store, the merge may yet need this replica to commit; it goes
// when that merge is applied here, or when a snapshot subsumes it.
func (r *Replica) dismissedBy() *seampb.Descriptor {
	if r.raft.Removed() {
		return r.machine.Desc()
	}
	newer := r.raft.Config().Superseded()
	switch {
	case newer == nil:
		return nil
	case newer.Id == r.rangeID && newer.Replica(r.ID()) == nil, newer.OnStore(r.env.Store) == nil:
		return newer
	case newer.Id != r.rangeID && r.gate.State() == lifecycle.Uninitialized:
		// It holds nothing to subsume, so it goes once its keys' owner is here.
		if owner := r.host.Local(newer.Id); owner != nil {
			if v := owner.View(); v.State.HasData() && v.RangeState.Range.Generation >= newer.Generation {
				return newer
			}
		}
	}
	return nil
}

func (r *Replica) collectIfObsolete() {
	if r.gate.State() != lifecycle.Installing && r.gate.State() < lifecycle.Destroyed && r.Obsolete() != nil {
		r.host.Collect(r)
	}
}

// Remove destroys the replica and clears its data, unless it is busy, pinned or the last copy of some key.
// Call it exclusively, and commit the batch.
func (r *Replica) Remove(b *mvcc.Batch, proof *Dismissal) (removed bool, err error) {
	r.assert(proof.of == r, "removed on another replica's dismissal (R7)")
	if r.gate.State() == lifecycle.Installing || r.gate.State() >= lifecycle.Destroyed || r.PinnedBy() != nil {
		return false, nil
	}
	since := cmp.Or(r.dismissedAt, r.host.Now())
	r.dismissedAt = since
	heard := r.handover.HasTestified(nil)
	if by := proof.by; by == nil && !r.handover.MayClear(nil, since) || len(by.GetEnd()) > 0 && !r.handover.MayClear(by.End, since) || !heard {
		return false, nil
	}
	r.destroy(b, proof.by)
	return true, r.clearData(b)
}

// destroy closes the gate for good, and swaps the replica's records for a tombstone.
// Its data is the caller's to clear, replace or take over.
func (r *Replica) destroy(w apply.MetaWriter, proof *seampb.Descriptor) {
	r.raft.Destroy()
	r.become(lifecycle.Destroyed)
	r.restrict()

	tombstone := &wire.ReplicaTombstone{Replica: r.ID(), Proof: proof}
	if proof != nil && proof.Id != r.rangeID {
		tombstone.Replica = math.MaxUint64 // the range itself is gone
	}
	r.machine.Erase(w, r.host.Scratch(), tombstone)
	r.requests.Release()
}

func (r *Replica) clearData(b *mvcc.Batch) error {
	r.assert(r.View().State == lifecycle.Destroyed, "data cleared while readers can reach it (R5)")
	if !r.machine.State.Initialized() {
		return nil
	}
	return b.Clear(r.machine.Span())
}

// Clear drops the log of a replica whose tombstone is durable (R18). Call it on the worker.
func (r *Replica) Clear() {
	r.become(lifecycle.Cleared)
	r.raft.Log().Drop()
	r.publish()
}
