package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/wire"
)

// This file is the edge of Raft. Its inputs are messages, ticks and news of peers, and the proposals of
// admission and the controller. Its outputs are the calls of forRaft, and the entries that Apply takes.

// Step takes a message from a store. Call it on the worker.
func (r *Replica) Step(from raftgroup.Sender, m *wire.Message) {
	switch c := m.Control; {
	case r.gate.State() >= lifecycle.Destroyed:
	case c == nil:
		r.raft.Step(from, m)
	case c.News != nil: // the store has put it in the directory
		r.Wake()
	case c.SurveyAnswer != nil:
		r.raft.TakeSurveyAnswer(c.Origin, c.SurveyAnswer)
	case c.FrozenQuestion != nil:
		r.reportFrozen(c.Origin)
	case c.SplitSoon && r.gate.State().HasData():
		r.makeDurable(func() {})
	case r.checker.Step(c), r.handover.Step(c):
	case r.raft.Serving(), (c.CopyKept != 0 || c.SourcesAnswer != nil) && r.raft.Leads(): // it may be unable to serve until it has sent a snapshot
		r.leading.Step(c)
	case c.Frozen != nil && c.Origin == r.env.Store:
		r.raft.RightFroze()
	default: // it needs a leader, which an idle range may have put off electing
		r.raft.Elector().Hasten()
	}
}

// CompareInherited is that of the consistency.Checker. Call it on the worker.
func (r *Replica) CompareInherited(mayAsk func() bool) { r.checker.CompareInherited(mayAsk) }

// PeerChanged tells the replica of a change in a store's health. Call it on the worker.
func (r *Replica) PeerChanged(c peers.Change) {
	if r.raft.PeerChanged(c) {
		r.Tick()
	}
}

// Tick has every part do what is due. Call it on the worker.
func (r *Replica) Tick() {
	if r.gate.State() >= lifecycle.Destroyed {
		return
	}
	r.meter.Sample(r.host.Now(), &r.env.Env)
	r.requests.Expire()
	r.checker.Tick()
	r.gc.consider()
	if r.raft.Tick() {
		r.leading.Tick()
		r.requests.SweepLocks()
	}
	if r.raft.CanApply() || r.raft.Running() && r.requests.HasWrites() {
		r.host.Schedule(r)
	}
}

// LogHasRoom gives another try to the writes that the store's full log has kept out. Call it on the worker.
func (r *Replica) LogHasRoom() {
	if r.raft.Leads() {
		r.requests.Unpark()
	}
}

// forRaft is the replica as raftgroup.Owner, which documents the methods.
type forRaft struct{ r *Replica }

func (o forRaft) Schedule()                      { o.r.host.Schedule(o.r) }
func (o forRaft) Idle() bool                     { return o.r.idle(o.r.View()) }
func (o forRaft) Route() *seampb.Route           { return o.r.View().Route() }
func (o forRaft) ProposeWaiting()                { o.r.requests.ProposeWaiting() }
func (o forRaft) AdvanceTo(timestamp int64)      { o.r.requests.AdvanceTo(timestamp) }
func (o forRaft) LogFloor() bool                 { return o.r.requests.LogFloor() }
func (o forRaft) CollectIfObsolete()             { o.r.collectIfObsolete() }
func (o forRaft) SplitsFirst() bool              { return o.r.leading.Splitter.GoesFirst() }
func (o forRaft) OfferSnapshot(store uint64)     { o.r.host.OfferSnapshot(o.r, store) }
func (o forRaft) SnapshotSettled(installed bool) { o.r.leading.SnapshotSettled(installed) }

// Publish is called at each new term, and so before its leader can replace an entry.
func (o forRaft) Publish() {
	o.r.checker.HoldLogged()
	o.r.publish()
}

func (o forRaft) QuietFor() time.Duration {
	return o.r.env.Pacing.QuietFor(o.r.env.Cluster(), o.r.host, o.r.meter.Unused(o.r.host.Now()))
}

func (o forRaft) Started() {
	o.r.gc.consider()
	o.r.Tick()
}

func (o forRaft) Halted() {
	o.r.publish()
	o.r.requests.Release()
}

func (o forRaft) Elected() {
	r := o.r
	r.leading = controller.New(controller.Config{
		Env: &r.env.Env, Pacing: r.env.Pacing, Host: r.host, Clock: &r.clock, Range: forController{r}, Meter: &r.meter,
		Group: &r.raft, Replicator: r.raft.Replicator(), Elector: r.raft.Elector(), Tally: r.raft.Tally(),
	})
	r.requests.Elected(r.leading)
}

func (o forRaft) RoleChanged() {
	if !o.r.raft.Leads() {
		o.r.leading = nil
	}
	o.r.requests.StartOver()
}

func (o forRaft) RightFrozen(a *wire.Attempt) bool { return o.r.frozenRight(a) != nil }

func (o forRaft) FreezeCommitted(f *wire.Freeze) {
	if right := o.r.host.Local(f.Attempt.GetRight()); right != nil {
		right.host.Post(func() { right.raft.Elector().LearnCommitted(f.At) })
	}
}

// MaySendSnapshot heeds a verdict as soon as it is logged. The digests have shown it by then, and it
// may be long before this replica can commit or apply it.
func (o forRaft) MaySendSnapshot(replica uint64) bool {
	for c := range o.r.raft.Log().Changes() {
		if rangestate.ForbidsReplacing(c, o.r.ID(), replica) || slices.Contains(c.Diverged, replica) && !o.r.leading.HasKept(replica) {
			return false
		}
	}
	return o.r.splitSettled() && o.r.leading.MayOverwrite(replica)
}
