package replica

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

type hostWith struct {
	*idleHost
	other *Replica
}

func (h hostWith) Local(uint64) *Replica { return h.other }

func TestReplayShowsTheDecisionsThatAMergeBringsIn(t *testing.T) {
	left, host := liveReplica(t)
	right, _ := liveReplica(t)
	left.host = hostWith{host, right}
	state, data, err := left.machine.Split(left.machine.State.Apply(&wire.Change{Generation: 1, Split: &wire.Split{Key: []byte("g"), Right: 2}}, left.raft.Applied()), 0)
	if err != nil {
		t.Fatal(err)
	}
	attempt := &wire.Attempt{Left: 1, Right: 2}
	state.Frozen, left.machine.State.Merge, data.Holds = &wire.Freeze{Attempt: attempt}, &wire.OpenMerge{Attempt: attempt}, new(holds.Table)
	data.Holds.Decide(&seampb.Decision{Nonce: 1, Born: 1, Home: []byte("h"), Outcome: &seampb.Outcome{}}, 0)
	right.machine.Install(state, data)
	right.become(lifecycle.Frozen)

	merge, shown := raftgroup.Entry{Change: &wire.Change{Commit: &wire.Commit{Freeze: state.Frozen, Right: state.Range}}}, 0
	merged, err := left.Replay(left.env.Engine.NewBatch(), []raftgroup.Entry{merge}, func(_ uint64, _ *wire.Writes, data *eval.State) {
		shown += data.Holds.Decisions()
	})
	if err != nil || merged.Holds.Decisions() != 1 || shown != 1 {
		t.Errorf("it showed %d decisions: %v", shown, err)
	}
}
