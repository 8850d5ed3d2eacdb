package replica

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Owners is a store's record of which replica owns which keys (R7).
type Owners interface {
	// RightHalf returns the uninitialized replica for a split's right half, made
	// now if need be, or nil if that replica has been removed already.
	RightHalf(desc *seampb.Descriptor) (*Replica, error)
	// Divide narrows left and gives the rest to right, unless that is nil.
	Divide(left, right *Replica)
	// Absorb gives right's keys to left.
	Absorb(left, right *Replica)
	// Bury clears a Destroyed replica once the engine is next synced.
	Bury(*Replica)
}

// Reshape applies the next entry, if it is a split or a merge's Commit. Call it
// exclusively, with an empty batch, which it commits.
func (r *Replica) Reshape(b *mvcc.Batch, owners Owners) error {
	g := r.raft
	if g == nil || r.halted != "" || len(g.queue) == 0 || !r.reshapes(g.queue[0]) {
		return nil
	}
	if c := r.changes[0].Commit; c != nil && r.awaitsRight(c) {
		return nil
	}
	if err := r.checkCommit(r.changes[0].Commit); err != nil {
		r.halt(r.changes[0].index, err)
		return nil
	}
	change, _ := r.enter(g.queue[0])
	r.finishEntries(1)
	r.host.Schedule(r)
	switch {
	case r.layout.Frozen != nil:
	case change.Split != nil && r.maySplit(change):
		return r.applySplit(b, change.Split, owners)
	case change.Commit != nil && r.undecided(change.Commit.GetFreeze().GetAttempt()):
		return r.applyCommit(b, change.Commit, owners)
	}
	r.saveProgress(b)
	return b.Commit()
}
