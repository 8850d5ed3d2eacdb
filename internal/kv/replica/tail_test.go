package replica

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/locks"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

type hostWith struct {
	*idleHost
	other *Replica
}

func (h hostWith) Local(uint64) *Replica { return h.other }

func TestReplayShowsTheBatchesThatAMergeBringsIn(t *testing.T) {
	left, host := liveReplica(t)
	right, _ := liveReplica(t)
	left.host = hostWith{host, right}
	state, data, err := left.machine.Split(left.machine.State.Apply(&wire.Change{Generation: 1, Split: &wire.Split{Key: []byte("g"), Right: 2}}, left.raft.Applied()), 0)
	if err != nil {
		t.Fatal(err)
	}
	attempt := &wire.Attempt{Left: 1, Right: 2}
	batch := locks.New(locks.Batch, locks.AppendSession(nil, &seampb.Session{Home: []byte("h")}), 1, nil, nil, 0)
	state.Frozen, left.machine.State.Merge, data.Locks = &wire.Freeze{Attempt: attempt}, &wire.OpenMerge{Attempt: attempt}, locks.NewTable(batch)
	right.machine.Install(state, data)
	right.become(lifecycle.Frozen)

	merge, shown := raftgroup.Entry{Change: &wire.Change{Commit: &wire.Commit{Freeze: state.Frozen, Right: state.Range}}}, 0
	merged, err := left.Replay(left.env.Engine.NewBatch(), []raftgroup.Entry{merge}, func(_ uint64, _ *wire.Writes, data *eval.State) {
		shown += len(data.Locks.Records())
	})
	if err != nil || len(merged.Locks.Records()) != 1 || shown != 1 {
		t.Errorf("it showed %d batches: %v", shown, err)
	}
}
