package chaos

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/ledger"
	"github.com/seamkv/seam/internal/net/certs"
)

// traffic is a run of the ledger, which checks its own answers.
type traffic struct {
	r    *run
	stop func()
	done chan struct{}
	// These are set once done is closed.
	report *ledger.Report
	err    error

	mu      sync.Mutex
	seconds []second
}

type second struct {
	ended time.Duration
	ledger.Progress
}

// ledgerOf describes steady traffic to so many ranges, with no archival.
func (r *run) ledgerOf(ranges int) ledger.Config {
	cfg := ledger.Default()
	cfg.Accounts, cfg.Ranges, cfg.Rate = int64(max(200*ranges, 10_000)), ranges, float64(r.cfg.Rate)
	cfg.Duration, cfg.ArchiveRate = 30*time.Minute, 1e-3
	return cfg
}

// withArchival adds a span to archive for each second of a limited time.
func withArchival(cfg ledger.Config, duration time.Duration) ledger.Config {
	cfg.Archive, cfg.ArchiveRate, cfg.Duration, cfg.MergeAfter = true, 1, duration, 0
	return cfg
}

// startLedger loads the accounts, and returns once the traffic has begun.
func (r *run) startLedger(cfg ledger.Config) (_ *traffic, err error) {
	target := ledger.Target{Endpoints: r.endpoints, Etcd: r.ledgerViaEtcd}
	if r.cfg.Certs != "" {
		if target.TLS, err = certs.ClientTLS(r.cfg.Certs, certs.Admin); err != nil {
			return nil, err
		}
	}
	stop, running := make(chan struct{}), make(chan struct{})
	t := &traffic{r: r, done: make(chan struct{}), stop: sync.OnceFunc(func() { close(stop) })}
	begin := sync.OnceFunc(func() { close(running) })
	cfg.Seed, cfg.Stop = r.cfg.Seed<<24+uint64(r.serial.Add(1)), stop
	cfg.Progress = func(p ledger.Progress) {
		if p.Phase == ledger.Running && p.Elapsed > time.Second/2 {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.seconds = append(t.seconds, second{r.now(), p})
			begin()
		}
	}
	r.background.Go(func() {
		defer close(t.done)
		t.report, t.err = target.Run(r.playing, cfg)
	})
	select {
	case <-running:
		r.note("the ledger is running")
		return t, nil
	case <-t.done:
		return nil, fmt.Errorf("the ledger: %w", t.err)
	}
}

// duringLedger plays a story during a run of the ledger, whose answers must be right.
func (r *run) duringLedger(cfg ledger.Config, story func(t *traffic) error) error {
	t, err := r.startLedger(cfg)
	if err != nil {
		return err
	}
	err = story(t)
	t.stop()
	return errors.Join(err, t.wait())
}

// underLedger also requires that the ledger outlasts the story, and that no request fails.
func (r *run) underLedger(cfg ledger.Config, story func(t *traffic) error) error {
	return r.duringLedger(cfg, func(t *traffic) error {
		err := story(t)
		select {
		case <-t.done:
			err = errors.Join(err, errors.New("the ledger ended before the story did"))
		default:
		}
		t.stop()
		<-t.done
		return errors.Join(err, t.flawless())
	})
}

// wait lets the ledger read everything back, and fails on a wrong answer.
func (t *traffic) wait() error {
	<-t.done
	if t.report == nil {
		return fmt.Errorf("the ledger: %w", t.err)
	}
	rep := t.report
	t.r.measure("ledger: %.0f ops/s for %.0fs, %d failed, %d wrong, %.2f%% of follower reads answered; write p50 %.1f, p99 %.1f, longest %.0f ms",
		rep.OpsPerSecond, rep.Seconds, failures(rep), rep.WrongAnswers, 100*rep.FollowerReadsAnswered, rep.Write.P50, rep.Write.P99, rep.Write.Max)
	if rep.WrongAnswers > 0 {
		return fmt.Errorf("the ledger got wrong answers: %q", rep.Wrong)
	}
	return t.err
}

// failures leaves out follower reads, which the promises allow to be refused.
func failures(rep *ledger.Report) int64 { return rep.Errors - rep.FollowerRead.Errors }

func (t *traffic) flawless() error {
	if t.report != nil && failures(t.report) > 0 {
		return fmt.Errorf("%d of the ledger's requests failed: %q", failures(t.report), t.report.Failures)
	}
	return nil
}

// since describes the latency of writes from a moment until now.
func (t *traffic) since(began time.Duration) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var p99s []time.Duration
	for _, s := range t.seconds {
		if s.ended > began {
			p99s = append(p99s, s.WriteP99)
		}
	}
	if len(p99s) == 0 {
		return "not a second of traffic"
	}
	slices.Sort(p99s)
	return fmt.Sprintf("write p99 %v in the median second, %v in the worst", rounded(p99s[len(p99s)/2]), rounded(p99s[len(p99s)-1]))
}
