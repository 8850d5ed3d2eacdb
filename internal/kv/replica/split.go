package replica

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// makeDurable ends the deferral of all that the replica has applied.
func (r *Replica) makeDurable(done func()) {
	r.env.Engine.Undefer(r.machine.Track)
	r.host.AfterSync(func() {
		if done(); r.raft.Leads() {
			r.leading.ReconcileNow()
		}
	})
}

// applySplit hands part of the replica's keys to the right half. No data moves.
// rangestate/split.go has the protocol.
func (r *Replica) applySplit(b *mvcc.Batch, left rangestate.State, leftBytes int64, owners Owners) error {
	state, data, err := r.machine.Split(left, leftBytes)
	if err != nil {
		return err
	}
	desc := state.Range
	r.raft.Config().SetState(r.machine.State)

	right, err := owners.RightHalf(desc)
	if err != nil {
		return err
	}
	r.restrict()
	r.saveAll(b)
	if right != nil {
		r.meter.NoteSplit(r.host.Now(), &right.meter)
		right.checker.DescendFrom(r.checker)
		right.beginInstall(b, installation{state: state, data: data, at: rangestate.Origin})
	} else {
		r.meter.NoteSplit(r.host.Now(), nil)
		if err := b.Clear(desc.Span()); err != nil { // no view covers these keys any more
			return err
		}
	}
	owners.Divide(r, right)
	if err := b.Commit(); err != nil {
		return err
	}
	r.env.Directory.Learn(&seampb.Route{Range: desc})
	delay := raftgroup.CampaignRetry
	if r.raft.Leads() {
		delay = 0
		r.env.Counters.Splits.Add(1)
		r.logger().Info("split", "key", string(desc.Start), "right", desc.Id)
	}
	if right != nil {
		right.host.AfterSync(func() { right.finishInstall(delay) })
	}
	return nil
}

// splitSettled reports whether the split that made this range can no longer be
// lost. If a store installed this range while only a minority knew that the split
// is committed, it would for ever refuse the rest's wider left half (R12).
func (r *Replica) splitSettled() bool {
	parent := r.host.Local(r.machine.State.Parent)
	return r.raft.Applied().Index > rangestate.Origin.Index || parent == nil || !parent.View().RangeState.Unsettled(r.rangeID)
}
