package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

func snapshotScript(full bool) Script {
	keys := sized(full, 200_000, 3000)
	demands := workloadDemands(1)
	demands.Counters = map[string]int64{snapshots: 1}
	settings := []string{"log.max-entries=8", "range.max-bytes=" + sized(full, "4MiB", "256KiB"), "range.min-bytes=8KiB"}
	return Script{nodes: 3, settings: settings, demands: demands, play: func(r *run) error {
		away, m := r.cluster.Node(2), r.meters[2]
		r.startWorkload()
		sleep(r.ctx, 2*time.Second)
		before := m.grown(r.ctx, snapshots)
		r.kill(away)
		if err := r.fill(keys, 250, new(atomic.Int64)); err != nil {
			return err
		}
		sleep(r.ctx, 2*time.Second)
		began := r.now()
		if err := errors.Join(r.start(away), r.awaitWhole()); err != nil {
			return err
		}
		applied := m.grown(r.ctx, snapshots) - before
		r.measure("after missing %d keys the node was whole in %v, by %d snapshots", keys, rounded(r.now()-began), applied)
		if applied == 0 {
			return errors.New("the node caught up without a snapshot")
		}
		// Now no range has a majority without it.
		r.kill(r.cluster.Node(0))
		_, err := r.insist(r.ctx, r.etcd[2], checker.Op{Kind: checker.Scan, Key: r.bulkKey(0), End: r.bulkKey(keys)})
		return err
	}}
}

// failoverScript takes each node away in turn from a cluster whose ranges are
// asleep. A killed process's connections are reset, while a frozen one is
// silent, as a machine is that has lost its power.
func failoverScript(full bool) Script {
	const limit = 5 * time.Second
	n := sized(full, 2000, 30)
	return Script{nodes: 3, settings: []string{"range.merge-after=1h"}, play: func(r *run) error {
		if err := r.carve(n, 100); err != nil {
			return err
		}
		for round := range sized(full, 6, 2) {
			sleep(r.ctx, sized(full, 10*time.Second, time.Second))
			victim, how := r.cluster.Node(round%3), "killed"
			if round%2 == 0 {
				r.kill(victim)
			} else {
				how = "frozen"
				victim.Pause()
			}
			began := r.now()
			if err := r.writeAll(n); err != nil {
				return err
			}
			r.measure("%v %s: all %d ranges had taken a write after %v (limit %v); %s",
				victim, how, n, rounded(r.now()-began), limit, latencies(r.since(began)))
			if err := errors.Join(r.heal(), r.awaitWhole()); err != nil {
				return err
			}
		}
		return nil
	}}
}

// writeAll writes to the first n bulk keys at once, through the Go client.
func (r *run) writeAll(n int) error {
	return inParallel(n, n, func(i int) error {
		_, err := r.insist(r.ctx, r.goClients[0], checker.Op{Client: i, Kind: checker.Put, Key: r.bulkKey(i), Value: r.newLabel(100)})
		return err
	})
}

func restartScript(full bool) Script {
	n := sized(full, 200, 8)
	return Script{nodes: 3, settings: []string{"range.merge-after=1h"}, play: func(r *run) error {
		if err := r.carve(n, 100); err != nil {
			return err
		}
		r.startWorkload()
		nodes := r.cluster.Nodes()
		r.kill(nodes[2])
		if err := r.writeAll(n); err != nil {
			return err
		}
		r.kill(nodes[0])
		if err := r.timeReturn("two of three", n, nodes[0]); err != nil {
			return err
		}
		r.kill(nodes[0], nodes[1])
		if err := r.reboot(nodes...); err != nil {
			return err
		}
		return r.timeReturn("the rebooted cluster", n, nodes...)
	}}
}

// timeReturn starts nodes, and measures how soon n bulk ranges take writes.
func (r *run) timeReturn(who string, n int, nodes ...*local.Node) error {
	began := r.now()
	if err := errors.Join(r.start(nodes...), r.writeAll(n)); err != nil {
		return fmt.Errorf("%s did not serve: %w", who, err)
	}
	r.measure("%s took writes to %d ranges %v after the start of %v", who, n, rounded(r.now()-began), nodes)
	return nil
}

// forgetfulScript has A and B acknowledge writes while C is cut off. Then A
// forgets them, and B is down. A and C are a majority that knows nothing of
// those writes, and must not serve.
func forgetfulScript(wiped, rebooted bool) func(full bool) Script {
	return func(full bool) Script {
		n, vigil := sized(full, 200, 8), sized(full, 30*time.Second, 5*time.Second)
		return Script{nodes: 3, settings: []string{"range.merge-after=1h"}, play: func(r *run) error {
			if err := r.carve(n, 100); err != nil {
				return err
			}
			r.startWorkload()
			a, b, c := r.cluster.Node(0), r.cluster.Node(1), r.cluster.Node(2)
			r.isolate(c)
			backup, err := r.backUp(a)
			if err != nil {
				return err
			}
			if err := r.writeAll(n); err != nil {
				return err
			}
			if err := r.forget(a, b, backup, wiped, rebooted); err != nil {
				return err
			}
			if err := r.expectRefusal(n, vigil, r.etcd[0], r.etcd[2], r.goClients[0]); err != nil {
				return err
			}
			return r.timeReturn("the healed cluster", n, b)
		}}
	}
}

// expectRefusal keeps trying writes and current reads of n bulk keys, and fails
// if any is answered. Follower reads may be, and are judged with the history.
func (r *run) expectRefusal(n int, vigil time.Duration, vias ...api) error {
	watching, stop := context.WithTimeout(r.ctx, vigil)
	defer stop()
	var refusals atomic.Int64
	const kinds = 4
	err := inParallel(kinds*len(vias), kinds*len(vias), func(i int) error {
		for k := i; sleep(watching, 10*time.Millisecond) == nil; k++ {
			op := checker.Op{Client: 700 + i, Kind: checker.Get, Key: r.bulkKey(k % n)}
			switch i % kinds {
			case 0:
				op.Kind, op.Value = checker.Put, r.newLabel(100)
			case 1:
				op.Recent = true
			case 2:
				op.At, op.Local = time.Now().UnixNano(), true
			}
			done := r.do(r.ctx, vias[i/kinds], time.Second, op)
			if done.Outcome != checker.OK {
				refusals.Add(1)
			} else if i%kinds == 0 || i%kinds == 3 {
				return fmt.Errorf("a forgetful majority answered: %v", done)
			}
		}
		return nil
	})
	if err == nil {
		r.measure("for %v the forgetful majority answered no write or current read; %d requests were refused", vigil, refusals.Load())
	}
	return err
}

// rebootInTurnScript reboots each machine the moment that the last one is ready, while
// ranges split, merge and move. The others must serve for as long as it is down.
func rebootInTurnScript(full bool) Script {
	nodes := sized(full, 4, 3)
	demands := workloadDemands(1)
	demands.Counters = map[string]int64{splits: 1}
	return Script{nodes: nodes, settings: StormSettings, demands: demands, play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		s := strike{run: r}
		for turn := range sized(full, 8, 1) * nodes {
			n, next := r.cluster.Node(turn%nodes), (turn+1)%nodes
			r.kill(n)
			inParallel(lanes, lanes, func(lane int) error {
				s.demandService(r.etcd[next], lane, 700+lane)
				return nil
			})
			err := inOrder(
				func() error { return r.reboot(n) },
				func() error { return r.start(n) },
				func() error { return await(r.ctx, recoveryLimit, n.WaitReady) },
			)
			if err != nil {
				return err
			}
		}
		return nil
	}}
}
