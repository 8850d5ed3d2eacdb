package replica

import (
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Owners is a store's record of which replica owns which keys (R7).
type Owners interface {
	// Taken reports whether the store shows the ID of a split's right half to be another range's.
	Taken(desc *seampb.Descriptor) (bool, error)
	// RightHalf returns the uninitialized replica for a split's right half, made
	// now if need be, or nil if that replica has been removed already.
	RightHalf(desc *seampb.Descriptor) (*Replica, error)
	// Divide narrows left and gives the rest to right, unless that is nil.
	Divide(left, right *Replica)
	// Absorb gives right's keys to left.
	Absorb(left, right *Replica)
	// ClearAfterSync clears a Destroyed replica once the engine is next synced.
	ClearAfterSync(*Replica)
}

// reshapes reports whether an entry is a split or a merge's Commit, which involve two replicas.
func reshapes(e raftgroup.Entry) bool {
	return e.Change.GetSplit() != nil || e.Change.GetCommit() != nil
}

// Reshape applies the next entry, if it is a split or a merge's Commit. Call it
// exclusively, with an empty batch, which it commits.
func (r *Replica) Reshape(b *mvcc.Batch, owners Owners) error {
	e, ok := r.raft.Next()
	if !ok || !reshapes(e) || r.awaitsRight(e.Change.Commit) {
		return nil
	}
	next := r.machine.State.Apply(e.Change, e.Position)
	takesEffect := next != r.machine.State
	if commit := e.Change.Commit; takesEffect && commit != nil && !r.holdsRight(commit) {
		r.raft.Halt(e.Index, fmt.Errorf("it merges with range %d, which is not frozen here", commit.Right.Id))
		return nil
	}
	if takesEffect && e.Change.Split != nil {
		// The right half would pass for one that has been removed, and its keys be cleared (R11).
		if taken, err := owners.Taken(next.RightHalf().Range); err != nil {
			return err
		} else if taken {
			r.raft.Halt(e.Index, fmt.Errorf("it splits off range %d, whose ID is another range's", e.Change.Split.Right))
			return nil
		}
		right, err := owners.RightHalf(next.RightHalf().Range)
		if err != nil {
			return err
		}
		if right == nil && !r.handover.HasTestified(e.Change.Split.Key) { // its keys would be cleared (R22)
			r.clock.WakeIn(peers.Interval)
			return nil
		}
	}
	r.take(e)
	r.raft.FinishApplying()
	r.host.Schedule(r)
	switch {
	case !takesEffect:
		r.machine.Save(b, r.host.Scratch(), r.raft.Applied())
		return b.Commit()
	case e.Change.Split != nil:
		return r.applySplit(b, next, e.Change.Split.LeftBytes, owners)
	}
	return r.applyCommit(b, next, e.Change.Commit, owners)
}
