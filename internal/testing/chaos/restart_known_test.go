//go:build knownbugs

package chaos

import (
	"errors"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ledger"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The nodes share a core, of which the load leaves them next to nothing for the catching up.
func TestLedgerNearItsPeakOutlastsARestart(t *testing.T) {
	if knownbug.Shows(t, "restart-near-the-peak") {
		return
	}
	script := crampedScript(false, func(r *run, cfg ledger.Config) error {
		cfg.Concurrency = peakCallers[1]
		peak, err := r.runLedger(cfg)
		if err != nil {
			return err
		}
		restarted := make(chan error, 1)
		go func() {
			n := r.cluster.Nodes()[0]
			restarted <- errors.Join(sleep(r.ctx, 8*time.Second), n.Stop(r.ctx), sleep(r.ctx, 10*time.Second), n.Start(r.ctx))
		}()
		cfg.Rate, cfg.Duration, cfg.Timeout = 0.95*peak.OpsPerSecond, 30*time.Second, time.Second
		report, err := r.runLedger(cfg)
		if err = errors.Join(err, <-restarted); err != nil {
			return err
		}
		return expect(report.Errors == 0, "%d requests failed", report.Errors)
	})
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Seed: 1, Rate: 500, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Errorf("failed (error: %v)", err)
	}
}
