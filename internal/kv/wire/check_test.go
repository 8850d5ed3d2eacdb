package wire

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestSnapshotOfAnImpossibleRangeIsMalformed(t *testing.T) {
	good := &SnapshotHeader{
		Term: 2, Progress: &Progress{Index: 5, Term: 2},
		RangeState: &RangeState{Incarnations: &Incarnations{}, Range: &seampb.Descriptor{
			Id: 1, NextReplica: 3, Members: []*seampb.Member{{Store: 7, Replica: 1}, {Store: 8, Replica: 2, Learner: true}},
		}},
	}
	if !good.WellFormed() || (*SnapshotHeader)(nil).WellFormed() {
		t.Fatal("a good header must pass, and a missing one must not")
	}
	for name, spoil := range map[string]func(*SnapshotHeader){
		"no progress":         func(h *SnapshotHeader) { h.Progress = nil },
		"no state":            func(h *SnapshotHeader) { h.RangeState = nil },
		"the last term":       func(h *SnapshotHeader) { h.Term = 1<<64 - 1 },
		"no keys":             func(h *SnapshotHeader) { h.RangeState.Range.Start, h.RangeState.Range.End = []byte("b"), []byte("a") },
		"no voter":            func(h *SnapshotHeader) { h.RangeState.Range.Members[0].Learner = true },
		"a replica twice":     func(h *SnapshotHeader) { h.RangeState.Range.Members[1].Replica = 1 },
		"a store twice":       func(h *SnapshotHeader) { h.RangeState.Range.Members[1].Store = 7 },
		"frozen nowhere":      func(h *SnapshotHeader) { h.RangeState.Frozen = &Freeze{Attempt: &Attempt{}} },
		"a merge of nothing":  func(h *SnapshotHeader) { h.RangeState.Merge = &OpenMerge{} },
		"a split of one half": func(h *SnapshotHeader) { h.RangeState.Splits = []*OpenSplit{{At: &Position{}}} },
	} {
		h := good.CloneVT()
		if spoil(h); h.WellFormed() {
			t.Errorf("a header with %s passed", name)
		}
	}
}

func TestChangeWithAPartMissingIsMalformed(t *testing.T) {
	freeze := &Freeze{Attempt: &Attempt{}, At: &Position{}}
	for _, c := range []*Change{{Split: &Split{}}, {Commit: &Commit{Freeze: freeze}}, {Commit: &Commit{Right: &seampb.Descriptor{}}}} {
		if c.WellFormed() {
			t.Errorf("%v passed", c)
		}
	}
}
