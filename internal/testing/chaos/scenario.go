package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// Scenario is a fixed story that measures something, and whose history is
// judged as a storm's is.
type Scenario struct {
	Name, About string
	// Script returns it at full size, or small enough for every test run.
	Script func(full bool) Script
}

// Scenarios lists them all.
var Scenarios = []Scenario{
	{"load", "five nodes take a million keys while they are killed, paused and all restarted", loadScript},
	{"snapshot", "a node that was away past log truncation returns by snapshot", snapshotScript},
	{"fold", "2,000 emptied ranges merge under load", func(full bool) Script { return foldScript(full, false) }},
	{"fold-one-down", "the same with one node of three down, which returns under follower reads", func(full bool) Script { return foldScript(full, true) }},
	{"merge-pause", "the longest pause of a write to a merging range with live keys on both sides", mergePauseScript},
	{"failover", "the time for writes to resume after an unannounced death", failoverScript},
	{"restart", "two of three serve after one restarts while the third is dead; then all reboot", restartScript},
	{"reboot-in-turn", "machines are rebooted in turn, each once the last is ready, and no range stops", rebootInTurnScript},
	{"wide", "scans and counts of every range stay exact during a storm, on enough nodes to be relayed", wideScript},
	{"large-values", "replicas agree although bursts of small writes find large values, during a storm", largeValuesScript},
	{"elastic", "one node grows to seven, shrinks to three and grows again, while disks are restored", elasticScript},
	{"dated-ids", "a dated request applies once, however long after its ID has expired it is repeated", datedScript},
	{"forgetful", "a node restored from an old copy and a stale node refuse to form a majority", forgetfulScript(false, false)},
	{"forgetful-reboot", "the same after a reboot, which clears shared memory", forgetfulScript(false, true)},
	{"forgetful-wiped", "the same with an empty disk and a reboot", forgetfulScript(true, true)},
}

func sized[T any](full bool, large, small T) T {
	if full {
		return large
	}
	return small
}

// measure reports one of a scenario's results.
func (r *run) measure(format string, args ...any) { r.note("MEASURED "+format, args...) }

func rounded(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }

// bulkKey is one of the keys that a scenario has to itself.
func (r *run) bulkKey(i int) string { return fmt.Sprintf("%sbulk/%07d", r.prefix, i) }

// fill writes the first n bulk keys through both APIs, whatever it takes, and
// counts them in done.
func (r *run) fill(n, size int, done *atomic.Int64) error {
	const stride = 7919 // a prime, to spread the writes over the span
	return inParallel(n, min(n/8+1, 256), func(i int) error {
		op := checker.Op{Client: 500, Kind: checker.Put, Key: r.bulkKey(i * stride % n), Value: r.newLabel(size)}
		if r.do(r.ctx, r.anyAPI(i), patience, op).Outcome != checker.OK {
			op.Value = r.newLabel(size)
			if _, err := r.insist(r.ctx, r.goClients[0], op); err != nil {
				return err
			}
		}
		done.Add(1)
		return nil
	})
}

// carve makes each of the first n bulk keys begin a range, and the next one too.
func (r *run) carve(n, size int) error {
	if err := r.fill(n, size, new(atomic.Int64)); err != nil {
		return err
	}
	keys := make([]string, n+1)
	for i := range keys {
		keys[i] = r.bulkKey(i)
	}
	for batch := range slices.Chunk(keys, 250) {
		if err := r.insistOn(append([]string{"range", "split"}, batch...)...); err != nil {
			return err
		}
	}
	r.note("made %d ranges", n)
	return r.awaitWhole()
}

// insistOn repeats a command until it succeeds.
func (r *run) insistOn(args ...string) error {
	return await(r.ctx, settleLimit, func(ctx context.Context) error { return r.seam(ctx, nil, args...) })
}

// bulkRanges counts the ranges that can hold nothing but the first n bulk keys.
func (r *run) bulkRanges(ctx context.Context, n int) (count int, err error) {
	ranges, err := r.ranges(ctx)
	if err != nil {
		return 0, err
	}
	for _, rg := range ranges {
		if rg.Start >= r.bulkKey(0) && rg.End != "" && rg.End <= r.bulkKey(n) {
			count++
		}
	}
	return count, checker.Tile(ranges)
}

// latencies describes how long the writes among ops took.
func latencies(ops []*checker.Op) string {
	var took []time.Duration
	for _, op := range ops {
		if !op.IsRead() {
			took = append(took, op.Return-op.Call)
		}
	}
	if len(took) == 0 {
		return "no writes"
	}
	slices.Sort(took)
	at := func(q float64) time.Duration { return rounded(took[int(q*float64(len(took)-1))]) }
	return fmt.Sprintf("%d writes, p50 %v, p99 %v, longest %v", len(took), at(0.5), at(0.99), at(1))
}

func loadScript(full bool) Script {
	keys, least := sized(full, 1_000_000, 10_000), sized(full, 200, 20)
	demands := workloadDemands(1)
	demands.Counters = map[string]int64{splits: int64(least / 2)}
	settings := []string{"range.max-bytes=" + sized(full, "512KiB", "64KiB"), "range.min-bytes=8KiB"}
	return Script{nodes: 5, settings: settings, demands: demands, play: func(r *run) error {
		r.startWorkload()
		var done atomic.Int64
		var filled error
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			filled = r.fill(keys, 150, &done)
		}()
		defer func() { <-finished }()
		s := strike{r, r.random(0), slices.Clone(r.cluster.Nodes()), sized(full, 3*time.Second, time.Second)}
		steps := []func() error{
			func() error { return s.outage(1, false) },
			func() error { return s.pause(1) },
			func() error { return s.outage(len(s.nodes), false) },
		}
		for i, step := range steps {
			for done.Load() < int64((i+1)*keys/(len(steps)+1)) {
				select {
				case <-finished:
					if filled != nil {
						return filled
					}
				case <-time.After(10 * time.Millisecond):
				}
			}
			s.nodes = append(s.nodes[1:], s.nodes[0])
			if err := step(); err != nil {
				return err
			}
		}
		<-finished
		r.measure("%d keys written in %v, faults included", done.Load(), rounded(r.now()))
		return errors.Join(filled, await(r.ctx, settleLimit, func(ctx context.Context) error {
			n, err := r.bulkRanges(ctx, keys)
			if err != nil || n < least {
				return errors.Join(err, fmt.Errorf("the keys split into %d ranges, and should into %d", n, least))
			}
			r.measure("they fill %d ranges", n)
			return nil
		}))
	}}
}
