package controller

import (
	"testing"
	"time"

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
	r := &withRequestIDs{fake{state: rangestate.State{RangeState: &wire.RangeState{}}}}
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
