package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/ops/health"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// The metrics that show whether a run reached the hard cases.
const (
	splits            = "seam_splits_total"
	merges            = "seam_merges_total"
	fetches           = "seam_fetches_total"
	snapshots         = "seam_snapshots_applied_total"
	subsumptions      = "seam_replicas_subsumed_total"
	followerReads     = "seam_follower_reads_total"
	stagedBytes       = "seam_snapshot_staged_bytes"
	holds             = "seam_txn_holds"
	openDecisions     = "seam_txn_open_decisions"
	unavailableRanges = "seam_cluster_ranges_unavailable"
	haltedReplicas    = "seam_replicas_halted"
	// harmedPackets is counted by the proxies, not by the nodes.
	harmedPackets = "packets_harmed"
)

// meter sums the growth of one node's counters over all its processes. It can
// miss the last moments of a process, but never counts anything twice.
type meter struct {
	web http.RoundTripper
	url string

	mu     sync.Mutex
	last   map[string]float64
	growth map[string]int64
	// halted is set once any sample has shown a halted replica.
	halted bool
}

func (m *meter) sample(ctx context.Context) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	now, err := local.Metrics(ctx, m.web, m.url)
	if err != nil {
		return err
	}
	if m.last == nil {
		m.last, m.growth = now, map[string]int64{}
	}
	const born = "process_start_time_seconds"
	for _, name := range []string{splits, merges, snapshots, subsumptions, followerReads, fetches} {
		if now[name] >= m.last[name] && now[born] == m.last[born] {
			m.growth[name] -= int64(m.last[name])
		}
		m.growth[name] += int64(now[name])
	}
	m.last, m.halted = now, m.halted || now[haltedReplicas] > 0
	return nil
}

// grown returns a counter's growth up to now, or up to the node's last answer.
func (m *meter) grown(ctx context.Context, name string) int64 {
	m.sample(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.growth[name]
}

// gauge sums a metric over all nodes, each of which must answer.
func (r *run) gauge(ctx context.Context, name string) (int64, error) {
	var total atomic.Int64
	err := inParallel(len(r.meters), atOnce, func(i int) error {
		m := r.meters[i]
		samples, err := local.Metrics(ctx, m.web, m.url)
		if err != nil {
			return err
		}
		value, ok := samples[name]
		if !ok {
			return fmt.Errorf("%s does not export %s", m.url, name)
		}
		total.Add(int64(value))
		return nil
	})
	return total.Load(), err
}

// seam runs one of the operator's commands, and decodes its answer unless that is nil.
func (r *run) seam(ctx context.Context, answer any, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	security := "--insecure"
	if r.cfg.Certs != "" {
		security = "--certs=" + r.cfg.Certs
	}
	common := []string{"--json", security, "--endpoints", strings.Join(r.endpoints, ",")}
	out, err := exec.CommandContext(ctx, r.cfg.Binary, slices.Concat(args, r.sealing.flagsFor(args), common)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		_ = json.Unmarshal(out, answer) // some commands still say what they have done
		return fmt.Errorf("seam %s: %v: %s %.2000s", args[0], err, strings.TrimSpace(string(exit.Stderr)), out)
	}
	if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(out, answer)
}

func (r *run) ranges(ctx context.Context) (ranges []checker.Range, err error) {
	err = r.seam(ctx, &ranges, "range", "list")
	return ranges, err
}

// whole returns nil if, by the cluster's own account, every range has all its
// replicas and they agree. Status lags by seconds, so only a check that has
// read every voter shows that none has just died.
func (r *run) whole(ctx context.Context) error {
	var status struct {
		UnderReplicated int `json:"under_replicated"`
		Unavailable     int `json:"unavailable"`
		Findings        []struct{ Reason string }
	}
	if err := r.seam(ctx, &status, "status"); err != nil {
		return err
	}
	lacksOnlyNodes := len(status.Findings) == 1 && status.Findings[0].Reason == health.TooFewLeft
	if status.UnderReplicated != 0 && !lacksOnlyNodes || status.Unavailable != 0 {
		return fmt.Errorf("seam status: %d ranges are under-replicated, %d unavailable: %v", status.UnderReplicated, status.Unavailable, status.Findings)
	}
	var check map[string]any
	if err := r.seam(ctx, &check, "check"); err != nil {
		return err
	}
	if check["ok"] != true || check["complete"] != true {
		return fmt.Errorf("seam check: %v", check)
	}
	return nil
}

// await calls try until it succeeds, or returns its last complete failure once
// the time is up.
func await(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var last error
	for pause := 10 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if sleep(ctx, pause) != nil {
			return last
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
