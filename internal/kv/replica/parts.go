package replica

import (
	"iter"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica/lifecycle"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// forController is the replica as controller.Range, which documents the methods.
type forController struct{ r *Replica }

func (c forController) State() rangestate.State { return c.r.machine.State }
func (c forController) Route() *seampb.Route    { return c.r.View().Route() }
func (c forController) Data() *eval.State       { return &c.r.machine.Data }
func (c forController) SizeStale() bool         { return c.r.machine.SizeStale() }
func (c forController) SplitsAsked() [][]byte   { return c.r.requests.SplitsAsked() }
func (c forController) RefuseMerges(why string) { c.r.requests.RefuseMerges(why) }
func (c forController) HasRoomToSplit() bool    { return c.r.requests.HasRoomToSplit() }
func (c forController) RetryCalls()             { c.r.requests.Unpark() }
func (c forController) CollectIfObsolete()      { c.r.collectIfObsolete() }

func (c forController) Difference() []*wire.Party { return c.r.checker.Difference() }

func (c forController) NoteDifference(pair []*wire.Party) { c.r.checker.NoteDifference(pair) }

func (c forController) Fenced() bool { return c.r.requests.Fenced() }

func (c forController) FlushSeals() { c.r.requests.FlushSeals() }

func (c forController) FlushWrites() { c.r.requests.FlushWrites() }

func (c forController) FrozenRight(a *wire.Attempt) *wire.Commit {
	if v := c.r.frozenRight(a); v != nil {
		if v.RangeState.Legacy != nil {
			return nil // the merge aborts, and the Thaw converts that range
		}
		return &wire.Commit{Freeze: v.RangeState.Frozen, Right: v.RangeState.Range, Closed: v.Closed()}
	}
	return nil
}

func (c forController) ThresholdOf(rangeID uint64) int64 {
	if other := c.r.host.Local(rangeID); other != nil {
		return other.View().GCThreshold
	}
	return 0
}

func (c forController) RestorationOf(rangeID uint64) *seampb.Restoration {
	if other := c.r.host.Local(rangeID); other != nil {
		return other.View().RangeState.GetRestoration()
	}
	return nil
}

func (c forController) HasCommitted(rangeID uint64) bool {
	other := c.r.host.Local(rangeID)
	return other != nil && other.View().Applied() > rangestate.Origin.Index
}

func (c forController) FindSplit(halveLive func() bool, report func(*wire.Split, uint64)) {
	c.r.host.Background(storeenv.Urgent, func() storeenv.Job { return c.r.startSplitSearch(halveLive(), report) })
}

func (c forController) DefersMuch() bool        { return c.r.env.Engine.DefersMuch(c.r.machine.Track) }
func (c forController) MakeDurable(done func()) { c.r.makeDurable(done) }

// forConsistency is the replica as consistency.Owner, which documents the methods.
type forConsistency struct{ r *Replica }

func (o forConsistency) Pin(span keys.Span) (*mvcc.View, bool) { return o.r.pinSpan(span) }
func (o forConsistency) LoggedChanges() iter.Seq[*wire.Change] { return o.r.raft.Log().Changes() }
func (o forConsistency) Publish()                              { o.r.publish() }
func (o forConsistency) WakeIn(d time.Duration)                { o.r.clock.WakeIn(d) }
func (o forConsistency) CollectIfObsolete()                    { o.r.collectIfObsolete() }

// forAdmission is the replica as admission.Owner, which documents the methods.
type forAdmission struct{ r *Replica }

func (o forAdmission) Schedule()                                  { o.r.host.Schedule(o.r) }
func (o forAdmission) Info(v *lifecycle.View) *seampb.ReplicaInfo { return o.r.info(v) }
