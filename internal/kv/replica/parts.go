package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// forRaft is the replica as raftgroup.Owner, which documents the methods.
type forRaft struct{ r *Replica }

func (o forRaft) Schedule()                      { o.r.host.Schedule(o.r) }
func (o forRaft) Publish()                       { o.r.publish() }
func (o forRaft) Route() *seampb.Route           { return o.r.View().Route() }
func (o forRaft) AdvanceTo(timestamp int64)      { o.r.requests.advanceTo(timestamp) }
func (o forRaft) CollectIfObsolete()             { o.r.collectIfObsolete() }
func (o forRaft) SplitsFirst() bool              { return o.r.leading.SplitsFirst() }
func (o forRaft) OfferSnapshot(store uint64)     { o.r.host.OfferSnapshot(o.r, store) }
func (o forRaft) SnapshotSettled(installed bool) { o.r.leading.SnapshotSettled(installed) }

func (o forRaft) QuietFor() time.Duration {
	return o.r.env.Pacing.QuietFor(o.r.env.Cluster(), o.r.host)
}

func (o forRaft) Started() {
	o.r.gc.consider()
	o.r.Tick()
}

func (o forRaft) Halted() {
	o.r.publish()
	o.r.requests.release()
}

func (o forRaft) Elected() {
	r := o.r
	r.leading = &leadership{Controller: controller.New(controller.Config{
		Env: &r.env.Env, Pacing: r.env.Pacing, Host: r.host, Clock: &r.clock, Group: &r.raft, Range: forController{r}, Meter: &r.meter,
	})}
	r.leading.fences.savedFrom = r.host.Now()
}

func (o forRaft) RoleChanged() {
	if !o.r.raft.Leads() {
		o.r.leading = nil
	}
	o.r.requests.startOver()
}

func (o forRaft) ProposeWaiting() {
	if q := &o.r.requests; len(q.writes) == 0 || q.lazyUntil != 0 && !o.r.clock.Due(q.lazyUntil) {
		return
	} else if q.anyFenceable() && q.fenced() {
		q.proposeFinishing()
	} else {
		q.proposeWaitingWrites()
	}
}

func (o forRaft) RightFrozen(a *wire.Attempt) bool { return o.r.frozenRight(a) != nil }

func (o forRaft) FreezeCommitted(f *wire.Freeze) {
	if right := o.r.host.Local(f.Attempt.GetRight()); right != nil {
		right.host.Post(func() { right.raft.LearnCommitted(f.At) })
	}
}

// MaySendSnapshot heeds a verdict as soon as it is logged. The digests have shown it by then, and it
// may be long before this replica can commit or apply it.
func (o forRaft) MaySendSnapshot(replica uint64) bool {
	for c := range o.r.raft.LoggedChanges() {
		if rangestate.ForbidsReplacing(c, o.r.ID(), replica) || slices.Contains(c.Diverged, replica) && !o.r.leading.HasKept(replica) {
			return false
		}
	}
	return o.r.splitSettled() && o.r.leading.MayOverwrite(replica)
}

// forController is the replica as controller.Range, which documents the methods.
type forController struct{ r *Replica }

func (c forController) State() rangestate.State { return c.r.machine.State }
func (c forController) Route() *seampb.Route    { return c.r.View().Route() }
func (c forController) Data() *eval.State       { return &c.r.machine.Data }
func (c forController) SizeStale() bool         { return c.r.machine.SizeStale() }
func (c forController) SplitsAsked() [][]byte   { return c.r.requests.splitsAsked() }
func (c forController) RetryCalls()             { c.r.requests.unpark() }
func (c forController) CollectIfObsolete()      { c.r.collectIfObsolete() }

func (c forController) Fenced() bool { return c.r.leading.fences.any(c.r.host.Now()) }

func (c forController) FlushSeals() { c.r.requests.flushSeals() }

func (c forController) FlushWrites() {
	c.FlushSeals()
	c.r.leading.fences = fences{}
	c.r.requests.proposeWaitingWrites()
}

func (c forController) FrozenRight(a *wire.Attempt) *wire.Commit {
	if v := c.r.frozenRight(a); v != nil {
		if v.RangeState.Legacy != nil {
			return nil // the merge aborts, and the Thaw converts that range
		}
		return &wire.Commit{Freeze: v.RangeState.Frozen, Right: v.RangeState.Range, Closed: v.Closed}
	}
	return nil
}

func (c forController) HasCommitted(rangeID uint64) bool {
	other := c.r.host.Local(rangeID)
	return other != nil && other.View().Applied > rangestate.Origin.Index
}

func (c forController) FindSplit(halveLive func() bool, report func(*wire.Split, uint64)) {
	c.r.host.Background(storeenv.Urgent, func() storeenv.Job { return c.r.startSplitSearch(halveLive(), report) })
}

// forConsistency is the replica as consistency.Owner, which documents the methods.
type forConsistency struct{ r *Replica }

func (o forConsistency) Pin(span keys.Span) (*mvcc.View, bool) { return o.r.pinSpan(span) }
func (o forConsistency) CollectIfObsolete()                    { o.r.collectIfObsolete() }
