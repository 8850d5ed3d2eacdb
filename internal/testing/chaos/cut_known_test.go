//go:build knownbugs && linux

package chaos

import (
	"errors"
	"testing"

	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestDamagedStoreIsReplacedThoughItsLinkToALeaderIsCut(t *testing.T) {
	if knownbug.Shows(t, "cut-link-keeps-a-damaged-store") {
		return
	}
	script := Script{nodes: 3, play: func(r *run) error {
		damaged, leader := r.cluster.Nodes()[0], r.cluster.Nodes()[1]
		if err := errors.Join(r.awaitWhole(), r.handTo(leader, r.prefix)); err != nil {
			return err
		}
		r.setLinks(link{cut: true}, func(from, to int) bool {
			return from == damaged.Index && to == leader.Index || from == leader.Index && to == damaged.Index
		})
		defer r.network.set(nil)
		return r.loseTables(damaged)
	}}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Seed: 1, Rate: 100, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Errorf("failed (error: %v)", err)
	}
}
