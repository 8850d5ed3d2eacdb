package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	ledger "github.com/seamkv/seam/internal/ledger"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
)

// Drills are scenarios that show a cluster looking after itself under the
// traffic of `seam bench ledger`. They have one size, too large for every test
// run. docs/resilience.md has their results.
var Drills = []Scenario{
	{"spread", "replicas spread over zones, then machines; a whole machine dies", drill(spreadDrill)},
	{"rebuild", "a dead node's replicas are rebuilt after node.dead-after", drill(rebuildDrill)},
	{"twitchy", "with node.dead-after=1s, nodes die and return in turn during archival", drill(twitchyDrill)},
	{"grow", "3 nodes grow to 12, stay still, and are removed down to 3", drill(growDrill)},
	{"scattered", "ranges on different stores of 9 merge, by hand and by themselves", drill(func() Script { return scatteredDrill(false) })},
	{"scattered-one-down", "the same with a node down that is not yet given up on", drill(func() Script { return scatteredDrill(true) })},
	{"heat", "ranges split by load, survive a dip, and merge only once idle", drill(heatDrill)},
	{"rolling", "a rolling restart by SIGTERM fails no request", drill(rollingDrill)},
	{"sleepers", "4,000 sleeping ranges fail over with one election each, and a return disturbs none", drill(sleepersDrill)},
	{"one-way", "a node that is cut off in one direction loses its leaders", drill(oneWayDrill)},
	{"zone", "a zone is cut off and healed, and no range with a majority is called unavailable", drill(zoneDrill)},
	{"returns", "nodes come back with an empty disk or an old one, and no request fails", drill(returnsDrill)},
	{"forgetful", "a majority that has forgotten the ledger's writes refuses to serve", drill(forgetfulDrill(false, false))},
	{"forgetful-reboot", "the same without the shared-memory shortcut", drill(forgetfulDrill(false, true))},
	{"forgetful-wiped", "the same with an empty disk", drill(forgetfulDrill(true, false))},
	{"restart", "two of three serve after one restarts; the whole cluster reboots", drill(restartDrill)},
	{"undecided", "a rebooted node waits for a dead one, until that is declared gone", drill(undecidedDrill)},
	{"overload", "three times the peak load", drill(func() Script { return overloadDrill(false) })},
	{"overload-etcd", "the same through the etcd API, with 12 busy loops so that its client can outrun the nodes", drill(func() Script { return starved(overloadDrill(true), 12) })},
	{"overload-etcd-crowd", "8,192 callers at once, through the etcd API", drill(crowdDrill)},
	{"overload-starved", "three times the peak, with 12 busy loops on the nodes' core", drill(func() Script { return starved(overloadDrill(false), 12) })},
	{"overload-large", "thousands of callers of 1 MiB values stay within node.memory", drill(func() Script { return largeDrill(nativeThrongs) })},
	{"overload-large-etcd", "the same through the etcd API", drill(func() Script { return largeDrill(etcdThrongs) })},
	{"disk-hung", "a node whose file system is frozen loses its leaders (needs root)", drill(hungDiskDrill)},
	{"disk-one-full", "one small disk fills up, and the others carry on (needs root)", drill(oneFullDiskDrill)},
	{"disk-all-full", "full disks refuse writes, take deletes, and recover (needs root)", drill(allFullDisksDrill)},
	{"disk-needed", "with one node dead, another's disk fills; reads, deletes and repair go on (needs root)", drill(neededDiskDrill)},
	{"disk-full-start", "a node that starts on a full disk answers, stays idle, and joins once there is room (needs root)", drill(fullStartDrill)},
	{"fsync", "nothing is acknowledged on the strength of a failed fsync (needs strace)", drill(fsyncDrill)},
	{"corrupt", "a damaged log, table, snapshot and replica are each found and replaced", drill(corruptDrill)},
	{"clocks", "clocks jump by an hour, both ways (needs Go and the source)", drill(func() Script { return clockDrill(someClocks) })},
	{"clocks-all", "the same with every clock at once, so that the cluster's follows", drill(func() Script { return clockDrill(allClocks) })},
	{"clocks-storm", "a storm with one clock wrong by years, also at start-up, while request IDs expire", drill(clockStorm)},
}

func drill(script func() Script) func(bool) Script { return func(bool) Script { return script() } }

// drillLimit is how long a drill waits for the cluster to rearrange itself.
const drillLimit = 5 * time.Minute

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

// underLedger plays a story during a run of the ledger, in which no request may fail.
func (r *run) underLedger(cfg ledger.Config, story func(t *traffic) error) error {
	t, err := r.startLedger(cfg)
	if err != nil {
		return err
	}
	err = story(t)
	select {
	case <-t.done:
		err = errors.Join(err, errors.New("the ledger ended before the story did"))
	default:
	}
	t.stop()
	return errors.Join(err, t.wait(), t.flawless())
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

// Metrics that the drills watch.
const (
	elections    = "seam_elections_total"
	failovers    = "seam_failovers_total"
	leadersGauge = "seam_leaders"
	replicaGauge = "seam_replicas"
	outvotes     = "seam_replicas_outvoted_total"
	rebuilds     = "seam_store_rebuilds_total"
)

// metric returns one of a running node's samples, or 0 if it does not answer.
func (r *run) metric(n *local.Node, name string) int {
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	samples, _ := n.Metrics(ctx)
	return int(samples[name])
}

func (r *run) metrics(nodes []*local.Node, name string) (each []int) {
	for _, n := range nodes {
		each = append(each, r.metric(n, name))
	}
	return each
}

func (r *run) total(nodes []*local.Node, name string) (sum int) {
	for _, value := range r.metrics(nodes, name) {
		sum += value
	}
	return sum
}

// growth returns a function that tells how much a counter has grown since this call.
func (r *run) growth(nodes []*local.Node, name string) func() int {
	before := r.total(nodes, name)
	return func() int { return r.total(nodes, name) - before }
}

// timed awaits a condition, and returns how long it took.
func (r *run) timed(try func(context.Context) error) (time.Duration, error) {
	began := r.now()
	err := await(r.ctx, drillLimit, try)
	return rounded(r.now() - began), err
}

// reaches is the condition that a metric's sum over some nodes is at least so much.
func (r *run) reaches(nodes []*local.Node, name string, least int) func(context.Context) error {
	return func(context.Context) error {
		return expect(r.total(nodes, name) >= least, "%s of %v has not reached %d", name, nodes, least)
	}
}

func expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// inOrder takes steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// placed is a line of `seam range list`.
type placed struct {
	Start, Leader      string
	Replicas, Learners []string
}

// everyRange is the condition that no range draws a complaint.
func (r *run) everyRange(complaint func(placed) error) func(context.Context) error {
	return func(ctx context.Context) error {
		var ranges []placed
		err := r.seam(ctx, &ranges, "range", "list")
		for _, rg := range ranges {
			if err == nil {
				err = complaint(rg)
			}
		}
		if err != nil {
			sleep(ctx, time.Second/2) // a listing asks every node about every replica
		}
		return err
	}
}

// shunned is the condition that every range has three voters, none on the given nodes.
func (r *run) shunned(nodes ...*local.Node) func(context.Context) error {
	return r.everyRange(func(rg placed) error {
		left := slices.ContainsFunc(nodes, func(n *local.Node) bool { return slices.Contains(rg.Replicas, n.Addr) })
		return expect(len(rg.Replicas) == 3 && !left, "range %+v has not moved off %v", rg, nodes)
	})
}

// balanced is the condition that each node is within a fifth of the mean of
// replicas, and a third of that of leaders, which also follow the load.
func (r *run) balanced(nodes []*local.Node) func(context.Context) error {
	even := func(name string, parts int) error {
		each, sum := r.metrics(nodes, name), 0
		for _, n := range each {
			sum += n
		}
		mean := sum / len(nodes)
		return expect(max(slices.Max(each)-mean, mean-slices.Min(each)) <= mean/parts+2, "%s is uneven: %v", name, each)
	}
	return func(context.Context) error { return errors.Join(even(replicaGauge, 5), even(leadersGauge, 3)) }
}

func (r *run) awaitBalance() error { return await(r.ctx, drillLimit, r.balanced(r.cluster.Nodes())) }
