package remains

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/txn/locks"
)

func TestReplayShowsTheBatchesThatAMergeBringsIn(t *testing.T) {
	left, right, attempt := apply.New(1), apply.New(2), &wire.Attempt{Left: 1, Right: 2}
	batch := locks.New(locks.Batch, locks.AppendSession(nil, &seampb.Session{Home: []byte("h")}), 1, nil, nil, 0)
	left.Install(rangestate.State{RangeState: &wire.RangeState{Range: &seampb.Descriptor{Id: 1, End: []byte("g")}, Merge: &wire.OpenMerge{Attempt: attempt}}}, eval.State{})
	right.Install(rangestate.State{RangeState: &wire.RangeState{Range: &seampb.Descriptor{Id: 2, Start: []byte("g")}, Frozen: &wire.Freeze{Attempt: attempt}}}, eval.State{Locks: locks.NewTable(batch)})
	merge := raftgroup.Entry{Position: rangestate.Position{Index: 11}, Change: &wire.Change{Commit: &wire.Commit{Freeze: right.State.Frozen, Right: right.Desc()}}}
	drafts, shown := map[uint64]*Draft{1: {Machine: &left, Applied: 10, Tail: []raftgroup.Entry{merge}}, 2: {Machine: &right, Applied: 20}}, 0
	p := replay{load: func(id uint64) *Draft { return drafts[id] }}
	merged, err := p.run(nil, &salvage.Source{Range: 1, Through: 11}, func(index uint64, _ *wire.Writes, data *eval.State) {
		if index <= 10 {
			shown += len(data.Locks.Records())
		}
	})
	if err != nil || len(merged.Locks.Records()) != 1 || shown != 1 {
		t.Errorf("it showed %d batches: %v", shown, err)
	}
}
