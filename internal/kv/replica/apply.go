package replica

import (
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Apply puts committed entries in the batch, up to one that involves another
// replica. Call it on the worker; commit the batch and call Publish next.
func (r *Replica) Apply(b *mvcc.Batch) error {
	if r.backlogged = false; r.raft.Paused() && r.raft.PassOver() {
		r.publish()
	}
	if !r.raft.CanApply() {
		return nil
	}
	handled, first := r.machine.Data.Handled, r.raft.Applied().Index+1
	for e, ok := r.raft.Next(); ok && !r.raft.Removed(); e, ok = r.raft.Next() {
		if r.machine.Data.Handled-handled > apply.MaxHandled || e.Change.GetConvert() != nil && e.Index > first {
			r.backlogged = true
			r.host.Schedule(r)
			break
		}
		if reshapes(e) {
			r.host.Reshape(r)
			break
		}
		if !r.ahead.ready(r, e) {
			break
		}
		writes, err := r.writesOf(e)
		if err != nil {
			r.raft.Halt(e.Index, err)
			break
		}
		if err := r.applyEntry(b, e, writes); err != nil {
			return err
		}
		if e.Change == nil && e.Writes == nil {
			r.checker.NoteTerm()
		} else if e.Change != nil {
			r.checker.NoteChange()
		}
		if e.Change.GetCheck() {
			r.checker.NoteCheck(e.Change)
			break
		}
	}
	if !r.raft.FinishApplying() {
		return nil
	}
	r.machine.Save(b, r.host.Scratch(), r.raft.Applied())
	return nil
}

// Backlogged reports whether the last Apply left entries for lack of time. Call it on the worker.
func (r *Replica) Backlogged() bool { return r.backlogged }

// Locked reports whether transactions are under way in the range, as far as it has applied. Call it on the worker.
func (r *Replica) Locked() bool { return r.machine.Data.Locks != nil }

// writesOf returns the writes in the next entry to apply, or nil. They last until it is next called.
func (r *Replica) writesOf(e raftgroup.Entry) (*wire.Writes, error) {
	if writes := r.requests.ProposedAt(e.Position); writes != nil {
		return writes, nil
	}
	writes, err := r.machine.Decode(r.host.Scratch(), e.Writes)
	r.pointsIntoLog = r.pointsIntoLog || e.Writes != nil && !r.host.Scratch().Plain(writes)
	if err == nil && e.Writes != nil && !wire.Intact(e.Writes) {
		return nil, raftgroup.ErrAltered
	}
	return writes, err
}

// take makes an entry the applied one, and returns the proposal that this replica made of it, or nil.
func (r *Replica) take(e raftgroup.Entry) *admission.Proposal {
	r.raft.Take(e)
	r.changed = r.changed || e.Change != nil
	return r.requests.TakeProposal(e.Position)
}

// applyEntry takes an entry from Raft to the machine, and the result to the parts that it concerns.
func (r *Replica) applyEntry(b *mvcc.Batch, e raftgroup.Entry, writes *wire.Writes) error {
	proposal, before := r.take(e), r.machine.State
	entry := apply.Entry{Position: e.Position, Change: e.Change, Encoded: e.Writes, Writes: writes, Now: r.host.Now()}
	entry.Responses, entry.Items = proposal.Responses()
	result, err := r.machine.Apply(b, r.host.Scratch(), &entry)
	if c := e.Change.GetConvert(); c != nil && err == nil {
		err = r.machine.Convert(r.env.Engine, b, b.Commit, c, entry.Now)
	}
	if err != nil {
		r.requests.GiveUp(proposal)
		return err
	}
	if r.machine.State != before {
		r.raft.Config().SetState(r.machine.State)
	}
	if result.Changed {
		r.followChange(e.Change)
	}
	for i, fate := range result.Fates {
		if fate != apply.Overtaken && fate != apply.PutOff {
			r.meter.CountWrite(writes.Writes[i])
		}
	}
	if proposal != nil {
		r.requests.TakeResult(proposal, result)
	}
	return nil
}

// followChange does what follows from a change that has taken effect, if it is no split or Commit.
func (r *Replica) followChange(c *wire.Change) {
	switch r.raft.ChangeApplied(c); {
	case c.Thresholds != nil:
		r.meter.NoteMarks(r.env.Peers.Witnessed())
	case c.Abort != nil && r.raft.Leads():
		r.env.Counters.MergeAborts.Add(1)
		r.logger().Info("merge aborted", "right", c.Abort.Right)
	case c.GrantIds != nil && r.raft.Serving(): // a block that is lost is never missed
		first := r.machine.State.NextRangeId - rangestate.IDBlock
		if !r.raft.Config().NeverWentBack() {
			first = r.env.DrawRangeIDs(first, rangestate.IDBlock)
		}
		r.host.GrantIDs(c.GrantIds.Store, &wire.IDGrant{Boot: c.GrantIds.Boot, First: first, Limit: first + rangestate.IDBlock})
	}
}

// Publish makes what Apply did visible, and answers the writes. Call it on the worker.
func (r *Replica) Publish() {
	v := r.View()
	if !r.raft.Running() {
		return
	}
	if v.Applied() != r.raft.Applied().Index || r.changed {
		if r.gate.State() != r.settledState() {
			r.become(r.settledState())
		}
		r.publishApplied(v)
		r.requests.Answer()
		r.afterApply(v)
	}
}

// afterApply starts whatever the new state calls for.
func (r *Replica) afterApply(before *lifecycle.View) {
	changed := r.changed
	r.changed = false
	r.raft.Log().ReleaseApplied(r.pointsIntoLog)
	r.pointsIntoLog = false
	r.checkpoint()
	if changed {
		r.checker.TakeDigest()
		r.checker.TakeVerdict(before.RangeState)
	}
	r.meter.Sample(r.host.Now(), &r.env.Env)
	r.meter.Weigh(r.host.Now(), r.machine.Data.LiveBytes, r.env.Settings())
	r.gc.consider()
	if r.gate.State() == lifecycle.Frozen && before.RangeState.Frozen != r.machine.State.Frozen {
		r.syncFreeze()
	}
	if r.raft.Removed() {
		r.host.Collect(r)
	}
	r.requests.Unpark()
	if r.machine.Data.Locks != nil {
		r.requests.WatchLocks()
	}
	r.raft.Settle(changed)
	if r.raft.Serving() && (changed || !before.Serving || r.leading.Splitter.WantsSearch()) {
		r.leading.ReconcileNow()
	}
}

// checkpoint has the applied state made durable before long, so the log can be truncated.
func (r *Replica) checkpoint() {
	if !r.checkpointing && r.raft.Log().Durable() < r.raft.Applied().Index && r.gate.State().HasData() {
		r.checkpointing = true
		r.host.Checkpoint(r, r.machine.Track)
	}
}

// Checkpointed follows each Host.Checkpoint. Call it on the worker.
func (r *Replica) Checkpointed() {
	r.madeDurable(r.machine.Track.Kept())
	r.checkpointing = false
	r.raft.Truncate()
	r.checkpoint()
}

func (r *Replica) madeDurable(index uint64) {
	r.raft.Log().MadeDurable(index)
	if r.gate.State() == lifecycle.Frozen {
		r.publish()
	}
}
