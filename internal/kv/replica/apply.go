package replica

import (
	"errors"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/legacy"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// maxHandled is how many bytes of stored values an entry may copy or examine before it
// takes no more writes, and a round before it takes no more entries. Without it, a few
// kilobytes of log could ask every replica for gigabytes, at each start. Replicas must agree on it.
const maxHandled = 4 << 20

// Apply puts committed entries in the batch, up to one that involves another
// replica. Call it on the worker; commit the batch and call Publish next.
func (r *Replica) Apply(b *mvcc.Batch) error {
	if r.backlogged = false; r.raft.Paused() && r.raft.PassOver() {
		r.publish()
	}
	if !r.raft.CanApply() {
		return nil
	}
	state, tombstones, handled := r.rangeState, r.data.Tombstones.Len(), r.data.Handled
	first := r.raft.Applied().Index + 1
	scanned := false // there is no telling how long that took, so it ends the range's round
	for e, ok := r.raft.Next(); ok && !r.raft.Removed(); e, ok = r.raft.Next() {
		if scanned || r.data.Handled-handled > maxHandled || e.Change.GetConvert() != nil && e.Index > first {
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
		if e.Writes != nil && r.requests.proposedAt(e.Position) == nil && !wire.Intact(e.Writes) {
			r.checker.noteDamagedEntry(b, e.Index)
		}
		if err := r.applyEntry(b, e, writes); err != nil {
			return err
		}
		if e.Change.GetCheck() {
			r.checker.due = e.Change
			break
		}
		scanned = slices.ContainsFunc(writes.GetWrites(), eval.Scans)
	}
	if !r.raft.FinishApplying() {
		return nil
	}
	if r.rangeState != state {
		r.saveRangeState(b)
	}
	if r.data.Tombstones.Len() != tombstones {
		r.spanDeletes.add(b, r.rangeID, r.data.Tombstones)
	}
	if r.data.Holds.Unsaved() {
		r.saveHolds(b, r.data.Holds)
	}
	r.saveProgress(b)
	return nil
}

// Backlogged reports whether the last Apply left entries for lack of time. Call it on the worker.
func (r *Replica) Backlogged() bool { return r.backlogged }

// writesOf returns the writes in the next entry to apply, or nil. They last until it is next
// called. It changes nothing, so an entry that it refuses is not half applied.
func (r *Replica) writesOf(e raftgroup.Entry) (*wire.Writes, error) {
	if writes := r.requests.proposedAt(e.Position); writes != nil || e.Writes == nil {
		return writes, nil
	} else if r.rangeState.Legacy != nil {
		return nil, nil
	}
	writes, err := r.host.Scratch().decoder.Decode(e.Writes)
	if err != nil {
		return nil, err
	}
	for _, w := range writes.Writes {
		if invalid := eval.ValidateWrite(w); invalid != nil {
			return nil, errors.New(invalid.Message)
		}
	}
	return writes, nil
}

// take makes an entry the applied one, and returns the calls that this replica proposed it for.
func (r *Replica) take(e raftgroup.Entry) []Call {
	r.raft.Take(e)
	r.changed = r.changed || e.Change != nil
	return r.requests.takeProposal(e.Position).calls
}

func (r *Replica) applyEntry(b *mvcc.Batch, e raftgroup.Entry, writes *wire.Writes) error {
	switch calls := r.take(e); {
	case e.Change != nil:
		r.applyChange(e.Change, e.Position)
		return r.convert(b, e.Change.Convert)
	case r.rangeState.Frozen != nil:
		r.requests.retries = append(r.requests.retries, calls...)
	case r.rangeState.Legacy != nil:
		return r.takeLegacy(legacy.Apply(b, &r.data, r.rangeState, e.Writes))
	case writes == nil:
	case len(writes.Writes) == 0:
		r.applyAdvance(writes.Proposed, calls)
	case r.doubted(): // they were proposed before the verdict, and the right replica may answer otherwise
		r.requests.giveUp(calls)
		return r.applyWrites(b, r.span, writes, nil)
	default:
		return r.applyWrites(b, r.span, writes, calls)
	}
	return nil
}

// applyWrites evaluates an entry's writes. calls is nil unless it was proposed here.
func (r *Replica) applyWrites(b *mvcc.Batch, span keys.Span, entry *wire.Writes, calls []Call) error {
	out, handled := &r.requests, r.data.Handled
	proposed := eval.Proposal{At: entry.Proposed, Latest: entry.Latest, Spills: entry.Spills, NamesFull: entry.NamesFull, Applied: r.host.Now()}
	responses, answered := make([]seampb.Response, len(calls)), calls[:0]
	for i, w := range entry.Writes {
		if !span.Contains(w.Key) { // a split came first
			if calls != nil {
				out.retries = append(out.retries, calls[i])
			}
			continue
		}
		if r.data.Handled-handled > maxHandled {
			if calls != nil {
				out.putOff(calls[i:])
			}
			break
		}
		var response *seampb.Response
		if calls != nil {
			response, answered = &responses[len(answered)], append(answered, calls[i])
		}
		r.meter.Count(w.Key)
		blocked, err := eval.Write(b, &r.data, span, proposed, w, response)
		switch {
		case err != nil:
			if calls != nil {
				out.giveUp(append(answered, calls[i+1:]...))
			}
			return err
		case calls == nil || w.Txn == nil && !blocked:
		case blocked:
			out.blocked(answered[len(answered)-1])
			answered = answered[:len(answered)-1]
		default:
			out.applied(calls[i].Request, response)
		}
	}
	if calls != nil {
		out.answers = append(out.answers, answers{answered, responses})
		r.env.Counters.Writes.Add(uint64(len(calls)))
	}
	return nil
}

// applyAdvance applies an entry that only raises the closed timestamp, and answers the seal
// that it was proposed for, if any.
func (r *Replica) applyAdvance(to int64, seals []Call) {
	parts := r.lastWrites()
	r.data.Closed = max(r.data.Closed, to)
	r.keepLastWrites(parts)
	for _, c := range seals {
		if !r.desc().Span().Contains(c.Request.Key()) { // a split came first
			r.requests.retries = append(r.requests.retries, c)
			continue
		}
		// A transaction that holds a key may have committed at any moment (R28).
		read := c.Request.Read
		responses := []seampb.Response{{Changed: r.written(read) > read.Fix.Since || r.data.Holds.Holds().Doubt(legOf(read)) != 0}}
		r.requests.bounded(c, &responses[0])
		r.requests.answers = append(r.requests.answers, answers{[]Call{c}, responses})
	}
}

// applyChange applies any change but a split or a Commit. Package rangestate says what
// it does. This is what follows from that, if it takes effect.
func (r *Replica) applyChange(c *wire.Change, at rangestate.Position) {
	old := r.rangeState
	if c.Thresholds != nil && old.Frozen == nil {
		r.raiseThresholds(c.Thresholds)
	}
	next := old.Apply(c, at)
	if next == old {
		return
	}
	switch r.setRangeState(next); {
	case c.Record != nil:
		r.raft.RecordApplied(c.Record)
	case c.Members != nil:
		r.raft.MembersChanged(c.Members)
	case c.Thresholds != nil:
		r.meter.NoteMarks(r.env.Peers.Witnessed())
	case c.Abort != nil && r.raft.Leads():
		r.env.Counters.MergeAborts.Add(1)
		r.logger().Info("merge aborted", "right", c.Abort.Right)
	case c.GrantIds != nil && r.raft.Serving(): // a block that is lost is never missed
		first := old.NextRangeId
		if !r.raft.NeverWentBack() {
			first = r.env.DrawRangeIDs(first, rangestate.IDBlock)
		}
		r.host.GrantIDs(c.GrantIds.Store, &wire.IDGrant{Boot: c.GrantIds.Boot, First: first, Limit: first + rangestate.IDBlock})
	}
}

func (r *Replica) raiseThresholds(t *wire.Thresholds) {
	d := &r.data
	d.GCThreshold, d.RequestThreshold = max(d.GCThreshold, t.History), max(d.RequestThreshold, t.Requests)
	d.DatedThreshold, d.CallThreshold = max(d.DatedThreshold, d.RequestThreshold, t.Dated), max(d.CallThreshold, t.Calls)
	d.Closed = max(d.Closed, d.GCThreshold, d.DatedThreshold, d.CallThreshold)
	if d.RaiseDoubt(t.Doubt); t.ClearDoubt {
		d.ClearDoubt()
	}
}

// Publish makes what Apply did visible, and answers the writes. Call it on the worker.
func (r *Replica) Publish() {
	v := r.View()
	if !r.raft.Running() {
		return
	}
	if v.Applied != r.raft.Applied().Index || r.changed {
		if r.gate.State() != r.settledState() {
			r.become(r.settledState())
		}
		if r.data.GCThreshold != v.GCThreshold {
			r.restrictHistory()
		} else {
			r.publish()
		}
		r.requests.answer()
		r.afterApply(v)
	}
}

// afterApply starts whatever the new state calls for.
func (r *Replica) afterApply(before *lifecycle.View) {
	changed := r.changed
	r.changed = false
	r.raft.ReleaseApplied()
	r.checkpoint()
	if r.checker.due != nil {
		r.checker.takeDigest()
	}
	if changed {
		r.checker.takeVerdict(before.RangeState)
	}
	r.meter.Weigh(r.host.Now(), r.data.LiveBytes, r.env.Settings())
	r.gc.consider()
	if r.gate.State() == lifecycle.Frozen && before.RangeState.Frozen != r.rangeState.Frozen {
		r.syncFreeze()
	}
	if r.raft.Removed() {
		r.host.Collect(r)
	}
	r.requests.unpark()
	if r.data.Holds != nil {
		r.requests.watchHolds()
	}
	r.raft.Settle(changed)
	if r.raft.Serving() && (changed || !before.Serving || r.leading.WantsSplit()) {
		r.leading.ReconcileNow()
	}
}

// checkpoint has the applied state made durable before long, so the log can be truncated.
func (r *Replica) checkpoint() {
	if r.checkpointing == 0 && r.raft.Durable() < r.raft.Applied().Index && r.gate.State().HasData() {
		r.checkpointing = r.raft.Applied().Index
		r.host.Checkpoint(r)
	}
}

// Checkpointed follows each Host.Checkpoint. Call it on the worker.
func (r *Replica) Checkpointed() {
	r.madeDurable(r.checkpointing)
	r.checkpointing = 0
	r.raft.Truncate()
	r.checkpoint()
}

func (r *Replica) madeDurable(index uint64) {
	r.raft.MadeDurable(index)
	if r.gate.State() == lifecycle.Frozen {
		r.publish()
	}
}
