package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// WantsSnapshot says why the replica should not install a snapshot, or nil. It
// makes every check that Raft would, so Raft never gets to ignore one (R14).
// Call it exclusively.
func (r *Replica) WantsSnapshot(h *wire.SnapshotHeader) error {
	r.Advance()
	at := &wire.Position{Index: h.Progress.Index, Term: h.Progress.Term}
	switch {
	case h.To != r.id:
		return errors.New("it is for another replica")
	case r.halted != "":
		return errors.New("the replica has halted")
	case r.raft == nil:
		return fmt.Errorf("the replica is %s, and not running", r.state)
	case h.Term < r.meta.Term || h.Term == r.meta.Term && r.leads():
		return errors.New("its sender no longer leads")
	case !r.env.takesData(h.Pressing):
		return errors.New("the disk is full")
	case r.holds(at):
		r.learnCommitted(at)
		return errors.New("the log already reaches that far")
	}
	r.noteLag()
	for _, split := range h.RangeState.Splits {
		if split.At.GetIndex() > r.applied.index && r.holds(split.At) {
			// This store may be one of the few that can give the right half its state (R12).
			r.learnCommitted(split.At)
			return errors.New("a split in the log must be applied first")
		}
	}
	return nil
}

// BeginSnapshot stops the replica, destroys those that the snapshot subsumes, and
// returns the records to write with the data, in one atomic step (R16). Call it
// exclusively, and FinishSnapshot when that step is durable.
func (r *Replica) BeginSnapshot(h *wire.SnapshotHeader, tombstones mvcc.Tombstones, subsumed []*Replica) []mvcc.MetaWrite {
	var records metaList
	for _, old := range subsumed {
		old.destroy(&records, h.RangeState.Range)
	}
	r.stopRaft()
	r.raiseTerm(h.Term)
	r.upkeep.snapshots++
	r.lineage = descendsFrom(h.Sources)
	r.beginInstall(&records, h.RangeState, position{h.Progress.Index, h.Progress.Term}, dataFrom(h.Progress, tombstones))
	return records
}

// FinishSnapshot restarts the replica from what was installed. Call it on the worker.
func (r *Replica) FinishSnapshot(h *wire.SnapshotHeader) {
	r.finishInstall(r.jitter(campaignRetry))
	r.host.AfterLog(func() {
		if r.raft != nil && r.meta.Term == h.Term {
			r.send(&wire.Message{Type: uint32(raftpb.MsgAppResp), To: h.From, Term: h.Term, Index: h.Progress.Index})
		}
	})
}

// beginInstall closes the gate, and gives the replica a whole new state. It keeps
// its term and its vote (R11).
func (r *Replica) beginInstall(w metaWriter, layout *wire.RangeState, at position, data eval.State) {
	r.stopRaft()
	r.become(Installing)
	r.layout, r.applied, r.data = layout, at, data
	r.upkeep.swept, r.upkeep.markedAt = 0, r.host.Now()
	r.restrict()
	r.saveAll(w)
	r.releaseCalls()
}

// finishInstall runs once the state is durable. Only now may the old log go, and
// with it the pins that it held (R18).
func (r *Replica) finishInstall(campaignDelay time.Duration) {
	r.durable, r.changes, r.config = r.applied.index, nil, nil
	r.alignLog()
	r.host.AfterLog(func() {
		r.become(r.settledState())
		r.meter.weigh(r.host.Now(), r.data.LiveBytes, r.env.Settings)
		r.startRaft(campaignDelay)
		r.reportFrozen(r.env.Store)
		if campaignDelay > 0 && r.raft.lead == 0 {
			r.pokeMembers()
		}
	})
}
