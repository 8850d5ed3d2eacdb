package controller

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// withRequestIDs is a range that has some, and its store's clocks.
type withRequestIDs struct{ fake }

func (*withRequestIDs) Data() *eval.State   { return &eval.State{RequestsSince: 1} }
func (*withRequestIDs) Wall() int64         { return 1 }
func (*withRequestIDs) Mono() time.Duration { return 1 }

func TestRequestIDsAgeOnlyUnderFreshSettings(t *testing.T) {
	r := &withRequestIDs{fake{state: rangestate.State{RangeState: &wire.RangeState{Range: new(seampb.Descriptor)}}}}
	env := &storeenv.Env{Peers: peers.NewTable(1, 1, 1, r)}
	env.SetSettings(new(settings.Default()))
	ctl := New(Config{Env: env, Clock: new(storeenv.NewAlarm(r, nil)), Range: r, Meter: &Meter{}})
	if ctl.requestThresholds() == nil {
		t.Error("they do not age at all")
	}
	if env.System.Copy.Store(&system.Copy{}); ctl.requestThresholds() != nil {
		t.Error("they age before the first poll")
	}
}

// A clock is a lone store's.
type clock struct {
	withRequestIDs
	now time.Duration
}

func (c *clock) Wall() int64         { return int64(1000*time.Hour + c.now) }
func (c *clock) Mono() time.Duration { return 1 + c.now }
func (*clock) Machine() string       { return "only" }
func (*clock) Suffice([]uint64) bool { return true }
func (*clock) OnlyMachine() bool     { return true }

func TestRequestIDsOutlastTheirTimeUntilABackupHasThem(t *testing.T) {
	r := new(clock)
	uncopied, closed := r.Wall()-int64(100*time.Hour), r.Wall()-int64(50*time.Hour)
	r.state = rangestate.State{RangeState: &wire.RangeState{Range: new(seampb.Descriptor), RequestMarks: []*wire.AgeMark{{Closed: closed, Age: int64(50 * time.Hour)}}}}
	env := &storeenv.Env{Peers: peers.NewTable(1, 1, 1, r)}
	env.SetSettings(new(settings.Default()))
	env.Peers.Place(r)
	ctl := New(Config{Env: env, Clock: new(storeenv.NewAlarm(r, nil)), Range: r, Meter: &Meter{markedAt: -time.Hour}})
	for by, want := range map[string]int64{"a backup": uncopied, "an operator": closed} {
		env.System.Copy.Store(&system.Copy{FreshUntil: r.Wall() + 1, Pins: []*seampb.Pin{{Timestamp: uncopied, By: by}}})
		if got := ctl.requestThresholds().GetRequests(); got != want {
			t.Errorf("beside a pin by %s, they expire up to %d, and not %d", by, got, want)
		}
	}
}
