//go:build knownbugs && linux

package chaos

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ledger"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Each node has a core. The rate is the highest of some at which two nodes fail no request while the third stays away.
// The same run must then fail none if the third returns as it begins, and needs snapshots.
func TestLedgerNearItsPeakOutlastsARestart(t *testing.T) {
	if knownbug.Shows(t, "restart-near-the-peak") {
		return
	}
	script := crampedScript(false, func(r *run, cfg ledger.Config) error {
		away := r.cluster.Nodes()[0]
		cfg.Concurrency, cfg.Ranges = peakCallers[1], 300
		if err := away.Stop(r.ctx); err != nil {
			return err
		}
		peak, err := r.runLedger(cfg)
		if err != nil {
			return err
		}
		cfg.Duration, cfg.Timeout = 20*time.Second, time.Second
		for _, share := range []float64{0.75, 0.68, 0.6} {
			cfg.Rate = share * peak.OpsPerSecond
			control, err := r.runLedger(cfg)
			if err != nil {
				return err
			}
			if r.measure("at %.0f ops/s, or %.0f%% of their peak, two nodes failed %d requests; write p99 %.0f ms", cfg.Rate, 100*share, control.Errors, control.Write.P99); control.Errors > 0 {
				continue
			}
			traffic, err := r.startLedger(cfg)
			if err != nil {
				return err
			}
			if err := errors.Join(away.Start(r.ctx), traffic.wait()); err != nil {
				return err
			}
			r.measure("with the return, %d failed; write p99 %.0f ms", traffic.report.Errors, traffic.report.Write.P99)
			return expect(traffic.report.Errors == 0, "the return made requests fail")
		}
		return errors.Join(away.Start(r.ctx), errors.New("the machine is too unsteady to show anything"))
	})
	allowed, last, err := cores()
	if err != nil || allowed.Count() < 5 {
		t.Skip("it needs five cores")
	}
	script.cramped, script.prepare = false, func(n *local.Node, cmd *exec.Cmd) {
		cramp(cmd)
		cmd.Args[2] = fmt.Sprint(last - n.Index)
	}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Seed: 1, Rate: 500, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Errorf("failed (error: %v)", err)
	}
}
