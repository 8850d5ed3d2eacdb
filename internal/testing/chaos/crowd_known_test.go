//go:build knownbugs

package chaos

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/checker"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Three nodes have the callers of 300, and links as slow as a fleet's.
func TestCrowdOfScansLeavesEtcdTransfersTheirTime(t *testing.T) {
	if knownbug.Shows(t, "etcd-transfers-beside-scans") {
		return
	}
	const duration = 20 * time.Second
	script := Script{nodes: 3, settings: StormSettings, play: func(r *run) error {
		r.setLinks(link{delay: 3 * time.Millisecond}, everywhere)
		few := r.etcd
		r.etcd = slices.Repeat(few, 100)
		r.startWorkload()
		r.etcd = few
		r.startReshaping()
		if err := sleep(r.ctx, duration); err != nil {
			return err
		}
		r.network.set(nil)
		took, outcomes := map[string][]time.Duration{}, map[string]map[checker.Outcome]int{}
		for _, op := range r.since(0) {
			class := op.Class()
			if outcomes[class] == nil {
				outcomes[class] = map[checker.Outcome]int{}
			}
			outcomes[class][op.Outcome]++
			took[class] = append(took[class], op.Return-op.Call)
		}
		for _, class := range []string{"go put", "go txn-transfer", "etcd txn-read", "etcd txn-transfer"} {
			if slices.Sort(took[class]); len(took[class]) > 0 {
				r.measure("%s: %v, with a median of %v", class, outcomes[class], took[class][len(took[class])/2])
			}
		}
		made := outcomes["etcd txn-transfer"][checker.OK]
		return expect(2*made > len(took["etcd txn-transfer"]), "only %d of %d etcd transfers were made", made, len(took["etcd txn-transfer"]))
	}}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Seed: 1, Rate: 2000, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Errorf("failed (error: %v)", err)
	}
}
