package controller

import (
	"log/slog"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/system"
)

// A leader that has not heard of a policy would otherwise take its range back to three.
func TestPolicyIsTakenOnlyFromAFreshCopy(t *testing.T) {
	for held, want := range map[*system.Copy]int{{}: 0, {AskedAfter: 1 << 62}: 0, nil: 1} { // a store for which nobody polls is never stale
		r := &withRequestIDs{fake{state: rangestate.Founded(&seampb.Descriptor{Id: 2, Start: []byte("g"), Replicas: 5, Members: []*seampb.Member{{Store: 1}}}, 1)}}
		env := &storeenv.Env{Peers: peers.NewTable(1, 1, 1, r), Logger: slog.New(slog.DiscardHandler)}
		env.SetSettings(new(settings.Default()))
		env.System.Copy.Store(held)
		New(Config{Env: env, Clock: new(storeenv.NewAlarm(r, nil)), Group: r, Replicator: r, Tally: r, Range: r, Meter: &Meter{}}).takePolicy()
		if len(r.proposed) != want {
			t.Errorf("with the copy %v, it proposed %v", held, r.proposed)
		}
	}
}
