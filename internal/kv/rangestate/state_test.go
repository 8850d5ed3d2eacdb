package rangestate

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// twoNeighbors returns ranges [-,g) and [g,-) at generation 5, on one store.
func twoNeighbors() (left, right State) {
	members := func() []*seampb.Member { return []*seampb.Member{{Store: 1, Replica: 1}} }
	return Founded(&seampb.Descriptor{Id: FirstRange, End: []byte("g"), Generation: 5, Members: members(), NextReplica: 2}, 1),
		Founded(&seampb.Descriptor{Id: 2, Start: []byte("g"), Generation: 5, Members: members(), NextReplica: 2}, 1)
}

var somewhere = Position{Index: 7, Term: 2}

// No schedule leads here, since a leader proposes a change only when it has applied
// all those before. The log must not depend on that (R6).
func TestChangeActsOnlyAtTheGenerationThatItNames(t *testing.T) {
	s, right := twoNeighbors()
	for name, change := range map[string]func(generation uint64) *wire.Change{
		"split": func(g uint64) *wire.Change {
			return &wire.Change{Generation: g, Split: &wire.Split{Key: []byte("c"), Right: 3}}
		},
		"begin": func(g uint64) *wire.Change { return &wire.Change{Generation: g, Begin: right.Range} },
		"freeze": func(g uint64) *wire.Change {
			return &wire.Change{Freeze: &wire.Attempt{Right: FirstRange, Generation: g}}
		},
		"thaw": func(g uint64) *wire.Change {
			return &wire.Change{Thaw: &wire.Attempt{Right: FirstRange, Generation: g}}
		},
		"members": func(g uint64) *wire.Change {
			return &wire.Change{Generation: g, Members: &wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 2}}
		},
		"policy":  func(g uint64) *wire.Change { return &wire.Change{Generation: g, Policy: &seampb.Policy{Replicas: 5}} },
		"verdict": func(g uint64) *wire.Change { return &wire.Change{Generation: g, Diverged: []uint64{1}} },
	} {
		before := s.CloneVT()
		if s.Apply(change(4), somewhere) != s {
			t.Errorf("a stale %s acted", name)
		} else if s.Apply(change(5), somewhere) == s {
			t.Errorf("a current %s did not act", name)
		} else if !s.EqualVT(before) {
			t.Fatalf("a %s modified the state that it was applied to", name)
		}
	}
}

func TestPolicyAndMergeExcludeEachOther(t *testing.T) {
	left, right := twoNeighbors()
	five := &wire.Change{Generation: 5, Policy: &seampb.Policy{Replicas: 5}}
	if left.Apply(&wire.Change{Generation: 5, Begin: right.Apply(five, somewhere).Range}, somewhere) != left {
		t.Error("a merge began between ranges of different policies")
	}
	left = left.Apply(&wire.Change{Generation: 5, Begin: right.Range}, somewhere)
	frozen := right.Apply(&wire.Change{Freeze: left.Merge.Attempt}, somewhere)
	if left.Apply(five, somewhere) != left || frozen.Apply(five, somewhere) != frozen {
		t.Error("a range took a policy during a merge")
	}
}

func TestMergeHasOneOutcome(t *testing.T) {
	left, right := twoNeighbors()
	left = left.Apply(&wire.Change{Generation: 5, Begin: right.Range}, somewhere)
	attempt := left.Merge.Attempt
	frozen := right.Apply(&wire.Change{Freeze: attempt}, somewhere)
	if split := (&wire.Change{Generation: 5, Split: &wire.Split{Key: []byte("m"), Right: 3}}); frozen.Apply(split, somewhere) != frozen {
		t.Error("a frozen range split")
	}
	commit, abort := &wire.Change{Commit: &wire.Commit{Freeze: frozen.Frozen, Right: frozen.Range}}, &wire.Change{Abort: attempt}

	merged := left.Apply(commit, somewhere)
	if len(merged.Range.End) != 0 || merged.Range.Generation != 6 || merged.Apply(abort, somewhere) != merged {
		t.Errorf("after the Commit, the state is %v", merged)
	}
	aborted, thawed := left.Apply(abort, somewhere), frozen.Apply(&wire.Change{Thaw: attempt}, somewhere)
	if aborted.Apply(commit, somewhere) != aborted || thawed.Frozen != nil || thawed.MayFreeze(attempt) {
		t.Errorf("after the Abort, the states are %v and %v", aborted, thawed)
	}
}

func TestVotersChangeOnlyThroughAJointConfiguration(t *testing.T) {
	s, _ := twoNeighbors()
	for _, step := range []struct {
		change *wire.MemberChange
		acts   bool
		voters int
	}{
		{&wire.MemberChange{Kind: wire.MemberChange_ENTER_JOINT, Outgoing: 1}, false, 1},
		{&wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 2}, true, 1},
		{&wire.MemberChange{Kind: wire.MemberChange_REMOVE_LEARNER, Store: 1}, false, 1},
		{&wire.MemberChange{Kind: wire.MemberChange_ENTER_JOINT, Store: 2, Outgoing: 1}, true, 2},
		{&wire.MemberChange{Kind: wire.MemberChange_ADD_LEARNER, Store: 3}, false, 2},
		{&wire.MemberChange{Kind: wire.MemberChange_LEAVE_JOINT}, true, 1},
		{&wire.MemberChange{Kind: wire.MemberChange_ENTER_JOINT, Store: 1}, false, 1},
		{&wire.MemberChange{Kind: wire.MemberChange_REMOVE_LEARNER, Store: 1}, true, 1},
	} {
		next := s.Apply(&wire.Change{Generation: s.Range.Generation, Members: step.change}, somewhere)
		if (next != s) != step.acts || len(next.Range.Voters()) != step.voters {
			t.Fatalf("%v took %v to %v", step.change, s.Range, next.Range)
		}
		s = next
	}
}
