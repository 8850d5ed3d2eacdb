package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// foldLimit is the time in which 2,000 emptied ranges are promised to be gone.
const foldLimit = 10 * time.Minute

// foldScript empties a run of ranges, each of which held one key too large to merge.
func foldScript(full, oneDown bool) Script {
	n, limit := sized(full, 2000, 60), sized(full, foldLimit, settleLimit)
	demands := workloadDemands(1)
	demands.Counters = map[string]int64{merges: int64(n * 9 / 10)}
	if oneDown {
		demands.Counters[subsumptions] = int64(n / 2)
	}
	settings := []string{"range.max-bytes=1MiB", "range.min-bytes=8KiB", "range.merge-after=1s", "log.max-entries=8", "history.keep=30m"}
	return Script{nodes: 3, settings: settings, demands: demands, play: func(r *run) error {
		if err := r.carve(n, 9<<10); err != nil {
			return err
		}
		r.startWorkload()
		sleep(r.ctx, sized(full, 5*time.Second, 2*time.Second))
		before, err := r.insist(r.ctx, r.etcd[0], checker.Op{Kind: checker.Scan, Key: r.bulkKey(0), End: r.bulkKey(n), Limit: 1})
		if err != nil {
			return err
		}
		if oneDown {
			r.kill(r.cluster.Node(2))
		}
		began := r.now()
		if _, err := r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.DeleteSpan, Key: r.bulkKey(0), End: r.bulkKey(n)}); err != nil {
			return err
		}
		r.note("emptied them in %v", rounded(r.now()-began))
		err = await(r.ctx, limit, func(ctx context.Context) error {
			left, err := r.bulkRanges(ctx, n)
			// The last one may lie between two neighbors that are too busy to take it.
			if err == nil && left > 1 {
				sleep(ctx, time.Second/2)
				return fmt.Errorf("%d of %d emptied ranges have not merged in %v", left, n, limit)
			}
			return err
		})
		if err != nil {
			return err
		}
		r.measure("%d emptied ranges merged in %v (limit %v); meanwhile %s", n, rounded(r.now()-began), foldLimit, latencies(r.since(began)))
		if !oneDown {
			return nil
		}
		return r.returnUnderReads(2, n, before.TS)
	}}
}

// returnUnderReads starts a node that missed the merging of n bulk ranges, and
// until it has caught up asks it for their keys as they were at the timestamp
// full, and as they are now.
func (r *run) returnUnderReads(node, n int, full int64) error {
	reading, stop := context.WithCancel(r.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	const client = 600
	for stream := range uint64(8) {
		rng := r.random(20 + stream)
		readers.Go(func() {
			for sleep(reading, 5*time.Millisecond) == nil {
				first := rng.IntN(n)
				op := checker.Op{Client: client, Kind: checker.Scan, Key: r.bulkKey(first), End: r.bulkKey(first + 1 + rng.IntN(8))}
				if op.Recent = rng.IntN(4) == 0; !op.Recent {
					op.At, op.Local = full, true
				}
				r.do(r.ctx, r.etcd[node], requestTimeout, op)
			}
		})
	}
	began := r.now()
	if err := errors.Join(r.start(r.cluster.Node(node)), r.awaitWhole()); err != nil {
		return err
	}
	took := r.now() - began
	sleep(r.ctx, time.Second)
	outcomes := map[checker.Outcome]int{}
	for _, op := range r.since(began) {
		if op.Client == client {
			outcomes[op.Outcome]++
		}
	}
	m := r.meters[node]
	r.measure("the node was whole after %v, by %d snapshots that subsumed %d replicas; it answered %d scans of the archived span and refused %d",
		rounded(took), m.grown(r.ctx, snapshots), m.grown(r.ctx, subsumptions), outcomes[checker.OK], outcomes[checker.Failed])
	if outcomes[checker.OK] == 0 || m.grown(r.ctx, subsumptions) == 0 {
		return errors.New("the returning node subsumed no replica, or answered no read")
	}
	return nil
}

// mergePauseScript merges two ranges over and over while clients write to both
// without a break, so the longest write is the longest pause.
func mergePauseScript(full bool) Script {
	const keys, limit = 8, 100 * time.Millisecond
	rounds := sized(full, 200, 10)
	demands := checker.Demands{Counters: map[string]int64{merges: int64(rounds)}}
	return Script{nodes: 3, settings: []string{neverMerge}, demands: demands, play: func(r *run) error {
		for i := range keys {
			via := r.anyAPI(i)
			r.repeat(2*time.Millisecond, func() {
				r.do(r.ctx, via, 5*requestTimeout, checker.Op{Client: i, Kind: checker.Put, Key: r.bulkKey(i), Value: r.newLabel(150)})
			})
		}
		var windows [][2]time.Duration
		for range rounds {
			if err := r.insistOn("range", "split", r.bulkKey(keys/2)); err != nil {
				return err
			}
			sleep(r.ctx, 100*time.Millisecond)
			began := r.now()
			if err := r.insistOn("range", "merge", r.bulkKey(keys/2-1)); err != nil {
				return err
			}
			sleep(r.ctx, 20*time.Millisecond)
			windows = append(windows, [2]time.Duration{began, r.now()})
		}
		sleep(r.ctx, time.Second) // for a write that is still paused
		var left, right, calm []*checker.Op
		for _, op := range r.since(0) {
			if op.Outcome != checker.OK {
				return fmt.Errorf("a write failed with no fault: %v", op)
			}
			switch {
			case !slices.ContainsFunc(windows, func(w [2]time.Duration) bool { return op.Call <= w[1] && op.Return >= w[0] }):
				calm = append(calm, op)
			case op.Key < r.bulkKey(keys/2):
				left = append(left, op)
			default:
				right = append(right, op)
			}
		}
		r.measure("during %d merges (limit %v), to the left range: %s", rounds, limit, latencies(left))
		r.measure("during %d merges (limit %v), to the right range: %s", rounds, limit, latencies(right))
		r.measure("between merges: %s", latencies(calm))
		return nil
	}}
}
