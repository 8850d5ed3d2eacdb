package replica

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Rebuild replaces some survivors of lost ranges with the new ranges that take over their
// data, in one crash-atomic write. Package inquiry says why that is enough. It takes what
// LoadAll returned, none of it started, and returns the replicas that the store then has.
func Rebuild(env *Env, all []*Replica, hostOf func(rangeID uint64) Host, req *seampb.RecoverRequest) ([]*Replica, error) {
	for _, r := range all {
		if slices.Contains(req.Keep, r.rangeID) {
			if err := r.keepPassedOver(); err != nil {
				return nil, fmt.Errorf("keeping a copy of range %d: %w", r.rangeID, err)
			}
		}
	}
	survivors, err := findSurvivors(all, req)
	if err != nil {
		env.Logger.Warn("rebuilt nothing, as the plan is out of date", "why", err)
		return all, nil
	}
	restorations := make([]Restoration, len(req.Rebuilds))
	for i, rebuild := range req.Rebuilds {
		if rebuild.Remnant != "" && survivors[i] == nil {
			if restorations[i], err = env.Remnants.Load(rebuild.Remnant, rebuild.Range.Span()); err != nil {
				env.Logger.Error("rebuilt nothing, as a remnant cannot be used: move it away to do without it", "why", err)
				return all, nil
			}
		}
	}
	b := env.Engine.NewBatch()
	successors := map[*Replica][]*seampb.Rebuild{}
	for i, rebuild := range req.Rebuilds {
		successors[survivors[i]] = append(successors[survivors[i]], rebuild)
	}
	for _, old := range all {
		if successors[old] != nil {
			if err := old.retireSurvivor(b, successors[old], all); err != nil {
				return nil, err
			}
		}
	}
	for i, rebuild := range req.Rebuilds {
		data, err := restorations[i].write(b, rebuild.Range.Span())
		if err != nil {
			return nil, err
		}
		createSuccessor(env, hostOf(rebuild.Range.Id), b, rebuild, survivors[i], data, req)
	}
	if err := b.Commit(); err != nil {
		return nil, err
	}
	if err := env.Engine.Sync(); err != nil {
		return nil, err
	}
	// The replicas so far are dropped, and must count no longer. Env.alone errs on the safe side, and the log reads it meanwhile.
	env.fellows.forget()
	env.outrun.Store(0)
	env.holdBytes.Store(0)
	return LoadAll(env, hostOf)
}

// keepPassedOver saves what a replica has applied, where an operator can find it.
func (r *Replica) keepPassedOver() error {
	if !r.state.HasData() {
		return nil
	}
	data, err := r.env.Engine.Pin(r.desc().Span(), r.data.Tombstones)
	if err != nil {
		return err
	}
	defer data.Close()
	path, err := r.env.Keep(r.desc(), r.ID(), data, r.data.Closed)
	if err == nil {
		r.logger().Warn("kept a copy of a replica that a recovery passes over", "kept", path)
	}
	return err
}

// retireSurvivor destroys a survivor, and clears whatever of its data no new range takes over.
func (r *Replica) retireSurvivor(b *mvcc.Batch, rebuilds []*seampb.Rebuild, all []*Replica) error {
	if err := r.replayTail(b, all); err != nil {
		return err
	}
	var proof *seampb.Descriptor
	unwanted := keys.NewMap[bool]().Assign(r.desc().Span(), true)
	for _, rebuild := range rebuilds {
		if unwanted = unwanted.Assign(rebuild.Range.Span(), false); rebuild.Range.Span().Contains(r.desc().Start) {
			proof = rebuild.Range
		}
	}
	r.destroy(b, proof)
	for p := range unwanted.Overlapping(keys.Span{}) {
		if p.Value {
			if err := b.Clear(p.Span); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSurvivors returns the replica for each rebuild, which is nil for one that starts empty.
func findSurvivors(all []*Replica, req *seampb.RecoverRequest) ([]*Replica, error) {
	holders := keys.NewMap[*Replica]()
	for _, r := range all {
		if r.rangeState.Initialized() {
			holders = holders.Assign(r.desc().Span(), r)
		}
	}
	survivors, replaced := make([]*Replica, len(req.Rebuilds)), map[uint64]bool{}
	for i, rebuild := range req.Rebuilds {
		span := rebuild.Range.Span()
		for p := range holders.Overlapping(span) {
			if p.Value != nil {
				survivors[i], replaced[p.Value.rangeID] = p.Value, true
			}
		}
		switch r := survivors[i]; {
		case r == nil && rebuild.From == nil:
		case r == nil || !r.desc().EqualVT(rebuild.From) || !r.desc().Span().Covers(span):
			return nil, fmt.Errorf("another replica holds %v", span)
		}
	}
	for _, left := range all {
		for c := range left.raft.LoggedChanges() {
			if !replaced[left.rangeID] && replaced[c.Commit.GetRight().GetId()] {
				return nil, fmt.Errorf("range %d may yet merge with a survivor (R9)", left.rangeID)
			}
		}
	}
	return survivors, nil
}

// replayTail applies the writes that are logged and not applied. The replica cannot know
// which of them were acknowledged, so it keeps them all. It applies no change to the range:
// one that was never committed could claim keys that a living range holds. But the history
// ends where the log says, since a write that was refused as too old has been made again.
func (r *Replica) replayTail(b *mvcc.Batch, all []*Replica) error {
	entries, err := r.raft.Unapplied()
	if err != nil {
		return err
	}
	span, frozen := r.desc().Span(), r.rangeState.Frozen != nil
	for _, e := range entries {
		var writes wire.Writes
		switch c := e.Change; {
		case c.GetSplit() != nil && span.Contains(c.Split.Key):
			span.End = c.Split.Key // later writes to the right half were sent on
		case c.GetThresholds() != nil && !frozen:
			r.raiseThresholds(c.Thresholds)
		case c.GetCommit() != nil:
			// R9 keeps the right range here if the merge can still apply. If it cannot, that range may
			// have thawed or gone, and its thresholds at worst end the history early.
			if i := slices.IndexFunc(all, func(o *Replica) bool { return o.rangeID == c.Commit.Right.GetId() }); i >= 0 {
				d := &all[i].data
				r.raiseThresholds(&wire.Thresholds{History: d.GCThreshold, Requests: d.RequestThreshold, Dated: d.DatedThreshold, Calls: d.CallThreshold})
			}
		case c != nil:
			frozen = (frozen || c.Freeze != nil) && c.Thaw == nil
		case frozen || e.Writes == nil:
		case writes.UnmarshalVT(e.Writes) != nil:
			return nil // what follows may depend on it
		default:
			if writes.Forfeit != nil {
				r.data.Forfeit(decodeGap(writes.Forfeit))
			}
			if len(writes.Writes) == 0 {
				r.data.Closed = max(r.data.Closed, writes.Proposed)
			} else if err := r.applyWrites(b, span, &writes, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// createSuccessor writes the records of a new range. Its history begins now: reads at an earlier
// time may have seen writes that are lost, and must not be answered differently. data is
// its state if it has no survivor.
func createSuccessor(env *Env, host Host, b *mvcc.Batch, rebuild *seampb.Rebuild, old *Replica, data eval.State, req *seampb.RecoverRequest) {
	desc := rebuild.Range
	state := rangestate.Founded(desc, env.Incarnation)
	if old != nil {
		data, state.NextRangeId, state.RequestMarks = old.data, old.rangeState.NextRangeId, old.rangeState.RequestMarks
		data.Tombstones, data.SizeStale, data.Divided = data.Tombstones.Clip(desc.Span()), true, true
		data.Holds, data.Proofs = data.Holds.Clip(desc.Span()), data.Proofs.Clip(desc.Span())
	}
	// The tail proves nothing: it may be a deposed leader's, and the lost stores may have committed other entries.
	gap := eval.Gap{Span: desc.Span(), Generation: desc.Generation, After: min(rebuild.Complete, data.Closed), Until: max(data.Closed+1, req.Now)}
	data.Lost, data.Closed = data.Lost.Within(gap.Span).Join(gap), gap.Until
	data.GCThreshold = data.Closed
	if state.NextRangeId = max(state.NextRangeId, req.HighestRangeId) + req.RangeIdLeap; desc.Id != rangestate.FirstRange {
		state.NextRangeId = 0
	}
	r := newReplica(env, host, desc.Id)
	r.beginInstall(b, installation{state: state, data: data, at: rangestate.Origin})
	r.logger().Warn("rebuilt a span whose range had lost its majority", "span", desc.Span().String(), "empty", old == nil && data.StoredBytes == 0)
}
