package lifecycle

import (
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/locks"
)

// Gate is the one way to a replica's data (R4).
//
// A reader checks the view and pins the data within one hold of the read lock.
// The worker publishes a restriction under the write lock before it changes the
// disk, and a permission, with no lock, after (R5). So whatever a reader pins
// holds everything that its view promised.
type Gate struct {
	mu   sync.RWMutex
	view atomic.Pointer[View]

	// state is the worker's. The view's follows it.
	state State
}

// View is a replica as its worker last published it. It is immutable, but for its [Progress].
// What every read needs comes first.
type View struct {
	progress
	State State
	// Trusted is false until the replica has all that it may have forgotten,
	// and once it has diverged.
	Trusted bool
	// Serving is set on a leader that has applied an entry of its own term.
	Serving bool
	// Contested is set while the replica knows of a difference in which it may be the wrong one (R22).
	Contested bool
	// Recall is that of the range's data (R32).
	Recall eval.Recall
	// FrozenDurably is set once the freeze would survive a power cut.
	FrozenDurably bool
	// Unrecorded is set on a voter whose range has yet to record its incarnation (R19).
	Unrecorded bool
	// LoggedMemberChanges counts the changes of members that are logged and not yet applied.
	LoggedMemberChanges uint32
	// LoggedRange is the descriptor that those would leave, if there are any.
	LoggedRange *seampb.Descriptor
	// RangeState is zero until the replica is initialized.
	RangeState rangestate.State
	// Leader is a store, or 0.
	Leader, Term uint64
	// Members is the configuration by which the replica counts words.
	Members *quorum.Config
	Locks   *locks.Table
	// Span is the keys that the replica owns, if it is initialized.
	Span        keys.Span
	GCThreshold int64
	Tombstones  mvcc.Tombstones
	Roll        Roll

	// Start is known even before the replica is initialized.
	Start []byte
	// Halted says why the replica has stopped, if it has.
	Halted string
	// Latest is the descriptor as of all that is committed, if the replica is paused. Otherwise it is RangeState's.
	Latest *seampb.Descriptor
	// PassedOver is how far a paused replica has followed its log. SplitOff are the ranges that it has shed since Applied.
	PassedOver uint64
	SplitOff   []*seampb.Descriptor
	// Epoch counts changes of state and bounds, so a background job can tell that
	// its pinned data is no longer the replica's.
	Epoch     uint64
	Snapshots uint32
}

// A Roll sums up a RangeState for its store's promise of a floor (R70).
type Roll struct {
	// Digest is of the range's ID, its generation and its voters' recorded incarnations, and Voters of their stores.
	Digest, Voters uint64
	// Start and End are hashes of its bounds, which are sooner compared than fetched.
	Start, End uint64
	// Open is set if nothing in the state keeps readers out.
	Open bool
}

// Prefetch fetches what reads and plain writes use of a view, which may be nil.
func (v *View) Prefetch() {
	if v != nil {
		prefetch.Between(&v.progress, &v.Tombstones)
	}
}

// Followed is the index as of which Latest is.
func (v *View) Followed() uint64 { return max(v.PassedOver, v.Applied()) }

// Route returns what the view says about the range's whereabouts, or nil.
func (v *View) Route() *seampb.Route {
	if !v.RangeState.Initialized() {
		return nil
	}
	return &seampb.Route{Range: v.RangeState.Range, Leader: v.Leader, Term: v.Term}
}

// WhileUnchanged runs a background job's write, unless the job's epoch has ended.
func (g *Gate) WhileUnchanged(epoch uint64, write func() error) (bool, error) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.view.Load().Epoch != epoch {
		return false, nil
	}
	return true, write()
}

// View returns what was last published. It may be called from anywhere.
func (g *Gate) View() *View { return g.view.Load() }

// Enter keeps restrictions out until Leave. It may be called from anywhere.
func (g *Gate) Enter() { g.mu.RLock() }

// Leave follows Enter, once the data is pinned.
func (g *Gate) Leave() { g.mu.RUnlock() }

// Permit publishes a view that allows no less than the last. All that it describes must be committed to the engine.
func (g *Gate) Permit(v *View) {
	if invariant.Thorough {
		v.assertAllowsAllOf(g.View())
	}
	v.Epoch = g.View().Epoch
	g.view.Store(v)
}

// assertAllowsAllOf checks a view that does not wait for the readers of the old one.
func (v *View) assertAllowsAllOf(old *View) {
	if !old.State.HasData() {
		return
	}
	invariant.Check(v.State.HasData(), "a replica gives up its data without waiting for its readers (R5)")
	invariant.Check(v.Span.Covers(old.Span), "a replica gives up keys without waiting for their readers (R5)")
	invariant.Check(v.GCThreshold <= old.GCThreshold, "a replica gives up history without waiting for its readers (R5)")
	invariant.Check(v.Closed() >= old.Closed(), "the closed timestamp falls (R1)")
}

// Restrict publishes the first view, or one that allows less. When it returns, no reader
// is between checking the old view and pinning the data.
func (g *Gate) Restrict(v *View) {
	if old := g.View(); old != nil {
		v.Epoch = old.Epoch + 1
	}
	g.storeAlone(v)
}

// RestrictHistory is Restrict for a higher GC threshold alone. It does not end
// background jobs, which may well take longer than the threshold takes to rise again.
func (g *Gate) RestrictHistory(v *View) {
	v.Epoch = g.View().Epoch
	g.storeAlone(v)
}

func (g *Gate) storeAlone(v *View) {
	g.mu.Lock()
	g.view.Store(v)
	g.mu.Unlock()
}
