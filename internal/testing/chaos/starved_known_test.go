//go:build knownbugs

package chaos

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/checker"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// It is one attack of the scenario "intruder", during which the nodes share a core.
func TestRangesStayAvailableBesideSlowScansAmongLargeWrites(t *testing.T) {
	if knownbug.Shows(t, "flood-of-large-writes") {
		return
	}
	script := intruderScript()
	script.demands = checker.Demands{}
	script.play = func(r *run) error {
		in, err := r.newIntruder()
		if err != nil {
			return err
		}
		r.startWorkload()
		r.startReshaping()
		for _, n := range r.cluster.Nodes() {
			free, err := confine(n.PID())
			if err != nil {
				return err
			}
			defer free()
		}
		ways := in.intrusions()
		defer ways[slices.IndexFunc(ways, func(way intrusion) bool { return way.name == "slow scans among large writes" })].start()()
		for end := r.now() + 20*time.Second; err == nil && r.now() < end; {
			var status struct{ Unavailable int }
			if err = errors.Join(sleep(r.ctx, time.Second), r.seam(r.ctx, &status, "status")); err == nil {
				err = expect(status.Unavailable == 0, "%d ranges are unavailable", status.Unavailable)
			}
		}
		return err
	}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Seed: 685723477, Rate: 500, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Errorf("failed (error: %v)", err)
	}
}
