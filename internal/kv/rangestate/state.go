// Package rangestate is the part of a range's replicated state that seldom changes, and
// what each structural entry does to it: splits, merges, changes of members, records of
// incarnations, and verdicts on replicas.
//
// It is pure. A State is never modified, and Apply depends on nothing but its arguments,
// so every replica comes to the same one. A change whose conditions no longer hold does
// nothing. Package controller proposes changes, and package replica moves the data.
package rangestate

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// FirstRange starts at the empty key, so no merge can remove it.
	FirstRange = 1
	// IDBlock is how many range IDs a store is granted at a time.
	IDBlock = 256
)

// Position names a log entry.
type Position struct{ Index, Term uint64 }

// Wire returns the position as it is stored and sent.
func (p Position) Wire() *wire.Position { return &wire.Position{Index: p.Index, Term: p.Term} }

// Origin is the log position at which every range starts. It is above 0 so that
// a replica with an empty log can only be filled by a snapshot.
var Origin = Position{Index: 1, Term: 1}

// State is zero for a replica that is not initialized. Two are equal only if one was
// copied from the other, so comparing them tells whether a change took effect.
type State struct{ *wire.RangeState }

// Founded returns the state of a range whose only replica is on a store in that incarnation.
func Founded(desc *seampb.Descriptor, incarnation uint64) State {
	s := State{&wire.RangeState{Range: desc, Incarnations: &wire.Incarnations{}}}
	s.Incarnations.Set(desc.Members[0].Replica, incarnation)
	return s
}

// First returns the state with which a store founds a cluster.
func First(cluster string, store, incarnation uint64) State {
	s := Founded(&seampb.Descriptor{
		Cluster: cluster, Id: FirstRange, Generation: 1, NextReplica: 2, Members: []*seampb.Member{{Store: store, Replica: 1}},
	}, incarnation)
	s.NextRangeId = FirstRange + 1
	return s
}

// Initialized reports whether the State is not zero.
func (s State) Initialized() bool { return s.RangeState != nil }

// Reshaping reports whether a split or a merge is open.
func (s State) Reshaping() bool { return s.Merge != nil || s.Frozen != nil || len(s.Splits) > 0 }

// Steady reports whether the range is free to merge.
func (s State) Steady() bool { return s.Checkable() && !s.Disputed && len(s.Differing) == 0 }

// Apply returns the state after the change in the entry at a position.
func (s State) Apply(c *wire.Change, at Position) State {
	next := s.apply(c, at)
	if invariant.Thorough && next != s {
		s.assertMayBecome(next)
	}
	return next
}

func (s State) apply(c *wire.Change, at Position) State {
	switch {
	case c.Record != nil:
		return s.record(c.Record)
	case c.Thaw != nil:
		return s.thaw(c.Thaw, at)
	case s.Frozen != nil:
		return s
	case c.Restore != nil:
		return s.restore(c.Restore)
	case c.Split != nil:
		return s.split(c, at)
	case c.SettleSplit != 0, c.CloseSplit != 0:
		return s.advanceSplit(c)
	case c.Begin != nil:
		return s.begin(c, at)
	case c.Freeze != nil:
		return s.freeze(c.Freeze, at)
	case c.Commit != nil:
		return s.commit(c.Commit, at)
	case c.Abort != nil:
		return s.abort(c.Abort)
	case c.CloseMerge != nil:
		return s.closeMerge(c.CloseMerge)
	case c.Members != nil:
		return s.changeMembers(c, at)
	case c.Policy != nil:
		return s.takePolicy(c, at)
	case len(c.Diverged) > 0, c.Dispute != wire.Change_UNCHANGED:
		return s.judge(c)
	case len(c.Differing) > 0:
		return s.noteDifference(c)
	case len(c.Thresholds.GetRequestMarks()) > 0:
		next := s.edit()
		next.RequestMarks = c.Thresholds.RequestMarks
		return next
	case c.System != nil && s.Range.Id == FirstRange:
		return s.updateSystem(c.System)
	case c.GrantIds != nil && s.Range.Id == FirstRange:
		next := s.edit()
		next.NextRangeId += IDBlock
		return next
	}
	return s
}

func (s State) updateSystem(u *seampb.SystemUpdate) State {
	records, changed := system.Records(s.System).Apply(u)
	if !changed {
		return s
	}
	next := s.edit()
	next.System = records
	return next
}

// edit returns a copy that the caller may change.
func (s State) edit() State { return Pack(s.CloneVT()) }

// nextGeneration is edit for a change to the descriptor (R6), which comes to name the
// entry that made it. Whoever holds that entry can thus tell that it is committed.
func (s State) nextGeneration(at Position) State {
	next := s.edit()
	next.Range.Generation++
	next.Range.ChangeIndex, next.Range.ChangeTerm = at.Index, at.Term
	return next
}

// expectedBy reports whether a change was proposed for this generation (R6).
func (s State) expectedBy(c *wire.Change) bool { return c.Generation == s.Range.Generation }
