//go:build knownbugs

package chaos

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ledger/transfers"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Three of the five nodes of one zone after another are paused for 0.6 s, so every range always has its majority.
func TestBriefPausesOfAMinorityFailNoTransfer(t *testing.T) {
	if knownbug.Shows(t, "brief-pauses-fail-transfers") {
		return
	}
	const zones = 3
	script := Script{nodes: 15, zones: zones, settings: []string{neverMerge}, play: func(r *run) error {
		r.setLinks(link{delay: 2 * time.Millisecond}, everywhere)
		pausing, stop := context.WithTimeout(r.ctx, 3*time.Minute)
		var wg sync.WaitGroup
		defer wg.Wait()
		defer stop()
		pause := func() {
			for nodes, draw := r.cluster.Nodes(), rand.New(rand.NewPCG(1, 1)); sleep(pausing, 100*time.Millisecond) == nil; {
				zone, some := draw.IntN(zones), draw.Perm(len(nodes) / zones)[:3]
				for _, i := range some {
					nodes[zone+i*zones].Pause()
				}
				time.Sleep(600 * time.Millisecond)
				for _, i := range some {
					nodes[zone+i*zones].Resume()
				}
			}
		}
		begin := sync.OnceFunc(func() { wg.Go(pause) })
		cfg := transfers.Default()
		cfg.Accounts, cfg.Rate, cfg.Duration, cfg.Fee = 20_000, 5000, 40*time.Second, true
		cfg.Progress = func(p transfers.Progress) {
			switch p.Phase {
			case transfers.Warming:
				begin()
			case transfers.Verifying:
				stop()
			}
		}
		payer, err := client.New(client.Config{Endpoints: r.endpoints, Insecure: true, Timeout: 10 * time.Second, MaxPending: 1 << 20})
		if err != nil {
			return err
		}
		defer payer.Close()
		report, err := transfers.Run(r.ctx, cfg, &transfers.Seam{Clients: []*client.Client{payer}, Prefix: "bank/", Ranges: 45, JournalRanges: 24})
		if err != nil {
			return err
		}
		r.measure("%d transfers were paid, and %d failed", report.Paid, report.Errors)
		return expect(report.Errors <= report.Paid/1000, "over one transfer in 1,000 failed")
	}}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Seed: 1, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Errorf("failed (error: %v)", err)
	}
}
