package rangestate

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A merge joins a left range L and its right neighbor R, which are on the same
// stores. It needs only a majority of them, and L's log alone decides it.
//
//	L's log                  R's log
//	Begin  ----------------> Freeze      R stops changing
//	       <---- frozen ----             from each store, once it is durable
//	Commit                               L widens, and the local R is retired
//	  or
//	Abort  ----------------> Thaw        raises R's generation, frozen or not
//	Close  <--- the news ---
//
// This file is what the entries do. Commit, Abort and Close are checked by the attempt
// alone, so they cannot fail (R10). controller/merge.go is how L's leader gets them
// proposed, and raftgroup/follow_admit.go is how a store keeps a Commit out of its log until
// it could apply it (R8).

// Mergeable reports whether two ranges are adjacent, have one policy, and are on the same few stores.
func Mergeable(left, right *seampb.Descriptor) bool {
	return len(left.End) > 0 && bytes.Equal(left.End, right.Start) && !left.Joint() && !right.Joint() &&
		len(left.Members) == len(right.Members) && len(left.Members) <= left.Wanted() && left.Policy().EqualVT(right.Policy()) &&
		!slices.ContainsFunc(left.Members, func(m *seampb.Member) bool {
			other := right.OnStore(m.Store)
			return m.Learner || other == nil || other.Learner
		})
}

func (s State) begin(c *wire.Change, at Position) State {
	if !s.expectedBy(c) || !s.Steady() || !Mergeable(s.Range, c.Begin) || !s.mayMergeInPhase() {
		return s
	}
	next := s.edit()
	next.Merge = &wire.OpenMerge{Attempt: &wire.Attempt{
		Left: s.Range.Id, Index: at.Index, Right: c.Begin.Id, Generation: c.Begin.Generation,
	}}
	return next
}

// namedBy reports whether this generation of this range is an attempt's right side.
func (s State) namedBy(a *wire.Attempt) bool {
	return a.Right == s.Range.Id && a.Generation == s.Range.Generation
}

// MayFreeze reports whether a Freeze would take effect.
func (s State) MayFreeze(a *wire.Attempt) bool {
	return s.namedBy(a) && s.Steady() && s.mayMergeInPhase()
}

// FrozenFor reports whether the range is frozen for that very attempt.
func (s State) FrozenFor(a *wire.Attempt) bool {
	return s.GetFrozen() != nil && s.Frozen.Attempt.EqualVT(a)
}

func (s State) freeze(a *wire.Attempt, at Position) State {
	if !s.MayFreeze(a) {
		return s
	}
	next := s.edit()
	next.Frozen = &wire.Freeze{Attempt: a, At: at.Wire()}
	return next
}

// thaw raises the generation even if the range is not frozen, so that a
// Freeze which is still on its way will fail.
func (s State) thaw(a *wire.Attempt, at Position) State {
	if !s.namedBy(a) || s.Frozen != nil && !s.FrozenFor(a) {
		return s
	}
	next := s.nextGeneration(at)
	next.Frozen = nil
	return next
}

// Undecided reports whether the attempt is the open one, and has no decision yet.
func (s State) Undecided(a *wire.Attempt) bool {
	m := s.GetMerge()
	return m != nil && !m.Aborted && m.Attempt.EqualVT(a)
}

func (s State) commit(c *wire.Commit, at Position) State {
	if !s.Undecided(c.Freeze.Attempt) {
		return s
	}
	next := s.nextGeneration(at)
	next.Merge, next.Range.End = nil, c.Right.End
	next.Range.Generation = max(next.Range.Generation, c.Right.Generation+1)
	next.Range.Unheard = max(next.Range.Unheard, c.Right.Unheard)
	return next
}

func (s State) abort(a *wire.Attempt) State {
	if !s.Undecided(a) {
		return s
	}
	next := s.edit()
	next.Merge.Aborted = true
	return next
}

func (s State) closeMerge(a *wire.Attempt) State {
	if !s.Merge.GetAborted() || !s.Merge.Attempt.EqualVT(a) {
		return s
	}
	next := s.edit()
	next.Merge = nil
	return next
}
