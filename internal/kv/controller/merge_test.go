package controller

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// fake is a store, its leader of a left range, and that range's group. It commits nothing.
type fake struct {
	Group
	Replicator
	Range
	now            time.Duration
	state          rangestate.State
	rightFrozen    bool
	data           eval.State
	rightThreshold int64
	proposed       []*wire.Change
}

func (f *fake) Now() time.Duration                    { return f.now }
func (*fake) Rand() *rand.Rand                        { return rand.New(rand.NewPCG(1, 1)) }
func (*fake) SetTimer(*storeenv.Alarm, time.Duration) {}
func (*fake) Send(uint64, *wire.Message)              {}
func (*fake) Held() int                               { return 1 }
func (*fake) SnapshotBacklog() int                    { return 0 }
func (*fake) NextRangeID() (uint64, bool)             { return 0, false }
func (*fake) ReadFailed(error)                        {}
func (*fake) Fail(error)                              {}

func (*fake) Serving() bool                { return true }
func (*fake) HasQuorum() bool              { return true }
func (*fake) HasLoggedChanges() bool       { return false }
func (*fake) Review()                      {}
func (*fake) HurryNotices()                {}
func (*fake) Applied() rangestate.Position { return rangestate.Origin }
func (*fake) ReachableVoters() []uint64    { return []uint64{1, 2} }

func (f *fake) ProposeChange(c *wire.Change) (uint64, bool) {
	f.proposed = append(f.proposed, c)
	return rangestate.Origin.Index + uint64(len(f.proposed)), true
}

func (f *fake) State() rangestate.State { return f.state }
func (*fake) CollectIfObsolete()        {}
func (*fake) Difference() []*wire.Party { return nil }
func (*fake) FlushSeals()               {}

func (f *fake) FrozenRight(*wire.Attempt) *wire.Commit {
	if !f.rightFrozen {
		return nil
	}
	return &wire.Commit{Right: &seampb.Descriptor{Id: 2, Start: []byte("g")}}
}

func (f *fake) Data() *eval.State        { return &f.data }
func (f *fake) ThresholdOf(uint64) int64 { return f.rightThreshold }

func (f *fake) RestorationOf(uint64) *seampb.Restoration { return nil }

func TestMergeIsDecidedOnceAndOnlyByAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		frozenHere bool
		reports    []uint64
		commits    bool
	}{
		"here and on another store":   {true, []uint64{2}, true},
		"only here":                   {true, []uint64{1}, false},
		"on the others, and not here": {false, []uint64{2, 3}, false},
		"here and on a stranger":      {true, []uint64{9}, false},
	} {
		attempt := &wire.Attempt{Left: 1, Index: 1, Right: 2}
		f := &fake{now: time.Second, rightFrozen: c.frozenHere, state: rangestate.State{RangeState: &wire.RangeState{
			Range: &seampb.Descriptor{Id: 1, End: []byte("g"), Members: []*seampb.Member{{Store: 1}, {Store: 2}, {Store: 3}}},
			Merge: &wire.OpenMerge{Attempt: attempt},
		}}}
		env := &storeenv.Env{
			Store: 1, Directory: directory.New(),
			Cluster: func() *placement.Cluster { return placement.NewCluster(nil) },
		}
		env.SetSettings(new(settings.Default()))
		ctl := New(Config{Env: env, Pacing: NewPacing(env.Settings(), 0), Host: f, Clock: new(storeenv.NewAlarm(f, nil)), Group: f, Replicator: f, Tally: f, Range: f, Meter: &Meter{}})
		for range 3 { // the reports are repeated, also after the timeout
			for _, store := range c.reports {
				ctl.Step(&wire.Control{Origin: store, Frozen: attempt})
			}
			f.now += mergeTimeout
		}
		if len(f.proposed) != 1 || (f.proposed[0].Commit != nil) != c.commits || (f.proposed[0].Abort != nil) == c.commits {
			t.Errorf("frozen %s: it proposed %v", name, f.proposed)
		}
	}
}

func TestMergeKeepsToTheGCLimit(t *testing.T) {
	mergeKeepsToTheGCLimit(t, nil)
	mergeKeepsToTheGCLimit(t, &seampb.Restoration{Phase: seampb.Restoration_OPEN})
}

// The horizon is at 20, and a cursor at 10 has one half's keys. The copy is stale.
func mergeKeepsToTheGCLimit(t *testing.T, restored *seampb.Restoration) {
	for _, c := range []struct {
		left, right int64
		cursor      string
		commits     bool
	}{{5, 15, "a", false}, {15, 5, "z", false}, {5, 10, "a", true}, {5, 15, "z", true}, {5, 25, "z", false}, {25, 25, "a", true}} {
		attempt := &wire.Attempt{Left: 1, Index: 1, Right: 2}
		f := &fake{now: time.Second, rightFrozen: true, data: eval.State{GCThreshold: c.left}, rightThreshold: c.right, state: rangestate.State{RangeState: &wire.RangeState{
			Range: &seampb.Descriptor{Id: 1, End: []byte("g"), Members: []*seampb.Member{{Store: 1}, {Store: 2}, {Store: 3}}},
			Merge: &wire.OpenMerge{Attempt: attempt}, Restoration: restored,
		}}}
		env := &storeenv.Env{Store: 1, Directory: directory.New(), Peers: peers.NewTable(1, 1, 1, new(withRequestIDs)), Cluster: func() *placement.Cluster { return placement.NewCluster(nil) }}
		env.SetSettings(new(settings.Default()))
		env.System.Copy.Store(&system.Copy{Horizon: 20, Cursors: system.Cursors{{Start: []byte(c.cursor), End: []byte(c.cursor + "0"), Timestamp: 10}}})
		ctl := New(Config{Env: env, Pacing: NewPacing(env.Settings(), 0), Host: f, Clock: new(storeenv.NewAlarm(f, nil)), Group: f, Replicator: f, Tally: f, Range: f, Meter: &Meter{}})
		ctl.Step(&wire.Control{Origin: 2, Frozen: attempt})
		if len(f.proposed) != 1 || (f.proposed[0].Commit != nil) != c.commits || (f.proposed[0].Abort != nil) == c.commits {
			t.Errorf("%+v: it proposed %v", c, f.proposed)
		}
	}
}
