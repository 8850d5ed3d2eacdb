package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/wire"
)

// stuckCommit is a Commit that a follower was sent and could not take.
type stuckCommit struct {
	index   uint64
	attempt *wire.Attempt
}

// admit cuts an append short before any Commit whose right range is not durably
// frozen on this store (R8). A committed merge is thus on a majority of stores
// that each hold both halves.
//
// Replicas are removed only exclusively, and by then the entry is in r.changes,
// where Pinned looks. So the check and the pin are one step (R9).
func (r *Replica) admit(m *wire.Message) *stuckCommit {
	for i, e := range m.Entries {
		at := wire.Position{Index: m.Index + 1 + uint64(i), Term: e.Term}
		change, err := DecodeChange(raftpb.EntryType(e.Type), e.Data)
		if err != nil { // it may ask for more than logging, as a Commit does, so it is not acknowledged
			r.halt(at.Index, err)
			m.Entries = m.Entries[:i]
			return nil
		}
		freeze := change.GetCommit().GetFreeze()
		if freeze == nil || r.holds(&at) || r.frozenHere(freeze.Attempt) != nil {
			continue
		}
		// The Commit proves that the Freeze is committed, which the right range's
		// own peers may no longer be there to say.
		if right := r.host.Local(freeze.Attempt.GetRight()); right != nil {
			right.host.Post(func() { right.learnCommitted(freeze.At) })
		}
		m.Entries = m.Entries[:i]
		return &stuckCommit{at.Index, freeze.Attempt}
	}
	return nil
}

// frozenHere returns the view of this store's right range, if that is durably frozen for the attempt.
func (r *Replica) frozenHere(a *wire.Attempt) *View {
	if right := r.host.Local(a.GetRight()); right != nil {
		if v := right.View(); v.frozenDurably && v.RangeState.Frozen.Attempt.EqualVT(a) {
			return v
		}
	}
	return nil
}

// stuckAt returns the index that this follower cannot get past, or 0.
func (r *Replica) stuckAt() uint64 {
	g := r.raft
	if g.stuck != nil && r.frozenHere(g.stuck.attempt) != nil {
		g.stuck = nil
	}
	if g.stuck == nil {
		return 0
	}
	return g.stuck.index
}

// noteStuck takes a follower's report. Entries were withheld from it while it
// was stuck, so Raft has to start over from what it matches.
func (r *Replica) noteStuck(f *follower, index uint64) {
	if index <= f.match {
		index = 0
	}
	switch {
	case index == f.stuck:
		return
	case index == 0:
		r.raft.node.ReportUnreachable(f.replica)
	default:
		r.env.Counters.StuckFollowers.Add(1)
	}
	f.stuck, f.stuckSince = index, r.host.Now()
}

// PinnedBy returns the local replica whose log holds an unapplied Commit that
// needs this one, or nil (R9). Call it exclusively.
func (r *Replica) PinnedBy() *Replica {
	attempt := r.layout.GetFrozen().GetAttempt()
	left := r.host.Local(attempt.GetLeft())
	if left == nil {
		return nil
	}
	left.Advance()
	if slices.ContainsFunc(left.changes, func(c loggedChange) bool { return c.Commit.GetFreeze().GetAttempt().EqualVT(attempt) }) {
		return left
	}
	return nil
}

// syncFreeze reports the freeze to every store, once a power cut could not undo it (R18).
func (r *Replica) syncFreeze() {
	index := r.applied.index
	r.host.AfterSync(func() {
		r.madeDurable(index)
		for _, store := range Voters(r.desc()) {
			r.reportFrozen(store)
		}
	})
}

func (r *Replica) reportFrozen(store uint64) {
	if v := r.View(); v.frozenDurably {
		attempt := v.RangeState.Frozen.Attempt
		r.tell(store, attempt.Left, &wire.Control{Frozen: attempt})
	}
}
