package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// maxHandled is how many bytes of stored values an entry may copy or examine before it
// takes no more writes, and a round before it takes no more entries. Without it, a few
// kilobytes of log could ask every replica for gigabytes, at each start. Replicas must agree on it.
const maxHandled = 4 << 20

// applyOutcome is what Apply leaves for Publish, which runs once the batch is committed.
type applyOutcome struct {
	answers []answers
	// retries are calls that the log has shown to have changed nothing.
	retries []Call
	// changed is set if a Change was applied.
	changed bool
}

// answers are the responses to one entry's calls.
type answers struct {
	calls     []Call
	responses []seampb.Response
}

// Awaited reports whether any caller waits for what Apply would do. Call it on the worker.
func (r *Replica) Awaited() bool { return len(r.proposed)+len(r.parked) > 0 }

// swamped reports whether to drop an append because applying has fallen behind. A
// follower acknowledges what it has logged and holds it in memory until it is applied,
// so nothing else would slow its leader. Only a replica with committed entries left to
// apply drops any, so the wait ends whatever other ranges hold.
func (r *Replica) swamped(m *wire.Message) bool {
	return len(m.Entries) > 0 && r.meta.Commit > r.applied.index && r.env.Log.Unreleased() > r.env.Settings.NodeMemory/16
}

// Apply puts committed entries in the batch, up to one that involves another
// replica. Call it on the worker; commit the batch and call Publish next.
func (r *Replica) Apply(b *mvcc.Batch) error {
	if r.raft == nil || len(r.raft.queue) == 0 {
		return nil
	}
	layout, tombstones, handled, n := r.layout, r.data.Tombstones.Len(), r.data.Handled, 0
	for _, e := range r.raft.queue {
		if r.removed() || r.halted != "" {
			break
		}
		if r.data.Handled-handled > maxHandled {
			r.host.Schedule(r)
			break
		}
		if r.reshapes(e) {
			r.host.Reshape(r)
			break
		}
		writes, err := r.writesOf(e)
		if err != nil {
			r.halt(e.GetIndex(), err)
			break
		}
		if err := r.applyEntry(b, e, writes); err != nil {
			return err
		}
		n++
	}
	if n == 0 {
		return nil
	}
	if r.layout != layout {
		r.saveLayout(b)
	}
	if r.data.Tombstones.Len() != tombstones {
		r.tombstones.update(b, r.rangeID, r.data.Tombstones)
	}
	r.finishEntries(n)
	r.saveProgress(b)
	return nil
}

// reshapes reports whether the next entry to apply is a split or a merge's Commit.
func (r *Replica) reshapes(e *raftpb.Entry) bool {
	if len(r.changes) == 0 {
		return false
	}
	c := r.changes[0]
	return c.index == e.GetIndex() && (c.Split != nil || c.Commit != nil)
}

// enter moves the applied position to an entry. It returns the entry's change,
// if it has one, and the local proposal that it came from, if any.
func (r *Replica) enter(e *raftpb.Entry) (*wire.Change, proposal) {
	r.assert(e.GetIndex() == r.applied.index+1, "entries are applied out of order")
	r.applied = position{e.GetIndex(), e.GetTerm()}
	p := r.takeProposal(r.applied)
	if len(r.changes) == 0 || r.changes[0].index != r.applied.index {
		return nil, p
	}
	change := r.changes[0].Change
	r.changes = r.changes[1:]
	r.outcome.changed = true
	return change, p
}

// finishEntries tells Raft that the first n entries of the queue are applied.
func (r *Replica) finishEntries(n int) {
	g, m := r.raft, &r.host.Scratch().message
	*m = raftpb.Message{Type: applyResponse, From: applyThread, Entries: g.queue[:n]}
	_ = g.node.Step(m)
	rest := copy(g.queue, g.queue[n:])
	clear(g.queue[rest:])
	g.queue = g.queue[:rest]
}

var (
	applyResponse = raftpb.MsgStorageApplyResp.Enum()
	applyThread   = new(raft.LocalApplyThread)
)

// writesOf returns the writes in the next entry to apply, or nil. It changes nothing,
// so an entry that it refuses is not half applied.
func (r *Replica) writesOf(e *raftpb.Entry) (*wire.Writes, error) {
	switch {
	case len(r.proposed) > 0 && r.proposed[0].position == (position{e.GetIndex(), e.GetTerm()}):
		return r.proposed[0].writes, nil
	case len(e.Data) == 0, len(r.changes) > 0 && r.changes[0].index == e.GetIndex():
		return nil, nil
	}
	return r.decodeWrites(e.Data)
}

func (r *Replica) applyEntry(b *mvcc.Batch, e *raftpb.Entry, writes *wire.Writes) error {
	change, p := r.enter(e)
	switch {
	case change != nil:
		r.applyChange(change)
	case r.layout.Frozen != nil:
		r.outcome.retries = append(r.outcome.retries, p.calls...)
	case writes != nil:
		return r.applyWrites(b, writes, p.calls)
	}
	return nil
}

// applyWrites evaluates an entry's writes. calls is nil unless it was proposed here.
func (r *Replica) applyWrites(b *mvcc.Batch, entry *wire.Writes, calls []Call) error {
	if len(entry.Writes) == 0 {
		r.applyAdvance(entry.Proposed, calls)
		return nil
	}
	span, out, handled := r.desc().Span(), &r.outcome, r.data.Handled
	proposed := eval.Proposal{At: entry.Proposed, Latest: entry.Latest, NamesFull: entry.NamesFull}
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
				r.putOff(calls[i:])
			}
			break
		}
		var response *seampb.Response
		if calls != nil {
			response, answered = &responses[len(answered)], append(answered, calls[i])
		}
		r.meter.count(w.Key)
		if err := eval.Write(b, &r.data, span, proposed, w, response); err != nil {
			if calls != nil {
				r.giveUp(append(answered, calls[i+1:]...))
			}
			return err
		}
	}
	if calls != nil {
		out.answers = append(out.answers, answers{answered, responses})
		r.env.Counters.Writes.Add(uint64(len(calls)))
	}
	return nil
}

// putOff takes writes that their entry had no time for, on any replica.
func (r *Replica) putOff(calls []Call) {
	for _, c := range calls {
		if r.host.Now() < c.since+patience {
			r.outcome.retries = append(r.outcome.retries, c)
		} else {
			r.refuse(c, seampb.Error_OVERLOADED, "too many writes handle large values")
		}
	}
}

// applyChange applies any change but a split or a Commit. One whose conditions
// no longer hold does nothing, on every replica alike.
func (r *Replica) applyChange(c *wire.Change) {
	switch {
	case c.Record != nil:
		r.applyRecord(c.Record)
	case c.Thaw != nil:
		r.applyThaw(c.Thaw)
	case r.layout.Frozen != nil:
	case c.SettleSplit != 0, c.CloseSplit != 0:
		r.applySplitProgress(c)
	case c.Begin != nil:
		r.applyBegin(c)
	case c.Freeze != nil:
		r.applyFreeze(c.Freeze)
	case c.Abort != nil, c.CloseMerge != nil:
		r.applyAbortOrClose(c)
	case c.Members != nil:
		r.applyMemberChange(c)
	case c.Thresholds != nil:
		r.applyHorizons(c.Thresholds)
	case c.Diverged != 0:
		r.applyOutvoted(c)
	case c.Dispute != wire.Change_UNCHANGED:
		r.applyDispute(c)
	case c.GrantIds != nil:
		r.applyGrant(c.GrantIds)
	}
}

// editLayout replaces the layout with a copy, which the caller may change.
func (r *Replica) editLayout() *wire.RangeState {
	r.layout = r.layout.CloneVT()
	return r.layout
}

// nextGeneration is editLayout for a change to the descriptor, which comes to name the
// entry being applied. Whoever holds that entry can thus tell that it is committed.
func (r *Replica) nextGeneration() *wire.RangeState {
	layout := r.editLayout()
	layout.Range.Generation++
	layout.Range.ChangeIndex, layout.Range.ChangeTerm = r.applied.index, r.applied.term
	return layout
}

// Publish makes what Apply did visible, and answers the writes. Call it on the worker.
func (r *Replica) Publish() {
	v := r.View()
	if r.raft == nil {
		return
	}
	if v.Applied != r.applied.index || r.outcome.changed {
		if r.state != r.settledState() {
			r.become(r.settledState())
		}
		if r.data.GCThreshold != v.horizon {
			r.restrictHistory()
		} else {
			r.publish()
		}
		r.answerWrites()
		r.afterApply(v)
	}
	if g := r.raft; g.node.HasReady() {
		r.host.Schedule(r)
	}
}

func (r *Replica) answerWrites() {
	out := &r.outcome
	for _, a := range out.answers {
		for i, c := range a.calls {
			c.Respond(&a.responses[i])
		}
	}
	clear(out.answers)
	r.parked = append(r.parked, out.retries...)
	out.answers, out.retries = out.answers[:0], nil
}

// afterApply starts whatever the new state calls for.
func (r *Replica) afterApply(before *View) {
	changed := r.outcome.changed
	r.outcome.changed = false
	r.log.Release(r.applied.index)
	r.checkpoint()
	r.meter.weigh(r.host.Now(), r.data.LiveBytes, r.env.Settings)
	r.maybeSweep()
	if r.state == Frozen && before.RangeState.Frozen != r.layout.Frozen {
		r.syncFreeze()
	}
	if r.removed() {
		r.host.Collect(r)
	}
	r.unpark()
	r.takeOver()
	if changed {
		r.recount()
	}
	if r.serving() && (changed || !before.serving || r.wantsSplit()) {
		r.tendNow()
	}
}
