package replica

import (
	"time"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// This file is a store's part in a merge: it reports that its right range is frozen, keeps
// that range for the Commit, and joins the two. rangestate/merge.go has the protocol.

// installPoll is how often a Commit looks whether its right range has finished installing.
const installPoll = 2 * time.Millisecond

// syncFreeze reports the freeze to every store, once a power cut could not undo it (R18).
func (r *Replica) syncFreeze() {
	index := r.machine.State.Frozen.At.Index
	r.host.AfterSync(func() {
		r.madeDurable(index)
		for _, store := range r.machine.Desc().Voters() {
			r.reportFrozen(store)
		}
	})
}

func (r *Replica) reportFrozen(store uint64) {
	if v := r.View(); v.FrozenDurably {
		attempt := v.RangeState.Frozen.Attempt
		r.tell(store, attempt.Left, &wire.Control{Frozen: attempt})
	}
}

// frozenRight returns the view of this store's right range, if that is durably frozen for the attempt.
func (r *Replica) frozenRight(a *wire.Attempt) *lifecycle.View {
	if right := r.host.Local(a.GetRight()); right != nil {
		if v := right.View(); v.FrozenDurably && v.RangeState.FrozenFor(a) {
			return v
		}
	}
	return nil
}

// PinnedBy returns the local replica whose log holds an unapplied Commit that
// needs this one, or nil (R9). Call it exclusively.
func (r *Replica) PinnedBy() *Replica {
	attempt := r.machine.State.GetFrozen().GetAttempt()
	left := r.host.Local(attempt.GetLeft())
	if left == nil {
		return nil
	}
	for c := range left.raft.Log().Changes() {
		if c.Commit.GetFreeze().GetAttempt().EqualVT(attempt) {
			return left
		}
	}
	return nil
}

// awaitsRight reports whether a Commit must wait for the right range to finish
// installing a snapshot of its own.
func (r *Replica) awaitsRight(c *wire.Commit) bool {
	right := r.host.Local(c.GetRight().GetId())
	if right == nil || right.gate.State() != lifecycle.Installing {
		return false
	}
	r.clock.WakeIn(installPoll)
	return true
}

// holdsRight reports whether this store has the right range, frozen just as a Commit says.
func (r *Replica) holdsRight(c *wire.Commit) bool {
	right := r.host.Local(c.Right.Id)
	return right != nil && right.gate.State() == lifecycle.Frozen && right.machine.State.Frozen.EqualVT(c.Freeze) && right.machine.Desc().EqualVT(c.Right)
}

// applyCommit widens the replica and retires the right one, in one write. No data moves.
func (r *Replica) applyCommit(b *mvcc.Batch, merged rangestate.State, c *wire.Commit, owners Owners) error {
	right := r.host.Local(c.Right.Id)
	if err := r.machine.Merge(merged, &right.machine); err != nil {
		return err
	}
	r.raft.Config().SetState(r.machine.State)
	r.gc.collectedTo = min(r.gc.collectedTo, right.gc.collectedTo)
	r.checker.DescendFrom(r.checker, right.checker)
	r.meter.NoteMerge(&right.meter)
	if right.machine.Data.Closed != c.Closed {
		// Unlike the rest, this depends on the data, so the leader's or this one's is wrong.
		// A healthy replica must survive that, to vote on which.
		r.logger().Error("the merged range had another closed timestamp on its leader", "here", right.machine.Data.Closed, "there", c.Closed)
		r.env.Counters.Disagreements.Add(1)
		r.machine.Data.Closed = max(r.machine.Data.Closed, c.Closed)
	}

	right.destroy(b, merged.Range)
	r.saveAll(b)
	if err := b.Commit(); err != nil {
		return err
	}
	r.restrict() // wider, but the GC threshold may have risen
	owners.Absorb(r, right)
	owners.ClearAfterSync(right)
	if r.raft.Leads() {
		r.env.Counters.Merges.Add(1)
		r.logger().Info("merged", "right", right.rangeID)
	}
	return nil
}
