package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// spreadScript has eight nodes on four machines in two zones.
func spreadScript() Script {
	const zones, machines = 2, 4
	return Script{nodes: 8, zones: zones, machines: machines, direct: true, settings: []string{neverMerge, "node.dead-after=5s"}, play: func(r *run) error {
		nodes := r.cluster.Nodes()
		spread := r.everyRange(func(rg placed) error {
			inZones, onMachines := map[int]bool{}, map[int]bool{}
			for _, n := range nodes {
				if slices.Contains(rg.Replicas, n.Addr) {
					inZones[n.Index%zones], onMachines[n.Index%machines] = true, true
				}
			}
			return expect(len(inZones) == zones && len(onMachines) >= 3, "range %+v is in %d zones, on %d machines", rg, len(inZones), len(onMachines))
		})
		return r.underLedger(r.ledgerOf(100), func(t *traffic) error {
			if err := errors.Join(r.awaitBalance(), await(r.ctx, rearrangeLimit, spread)); err != nil {
				return err
			}
			r.measure("every range is in both zones and on three machines; replicas %v", r.metrics(nodes, replicaGauge))
			began := r.now()
			r.kill(nodes[0], nodes[machines])
			took, err := r.timed(r.shunned(nodes[0], nodes[machines]))
			r.measure("a machine's replicas were rebuilt %v after it died; %s", took, t.since(began))
			return errors.Join(err, spread(r.ctx))
		})
	}}
}

func rebuildScript() Script {
	const deadAfter = 15 * time.Second
	return Script{nodes: 5, direct: true, settings: []string{neverMerge, fmt.Sprint("node.dead-after=", deadAfter)}, play: func(r *run) error {
		return r.underLedger(r.ledgerOf(200), func(t *traffic) error {
			if err := r.awaitBalance(); err != nil {
				return err
			}
			victim := r.cluster.Node(0)
			held, began := r.metric(victim, replicaGauge), r.now()
			r.kill(victim)
			took, err := r.timed(r.shunned(victim))
			r.measure("%d replicas were rebuilt %v after the death, with node.dead-after=%v; %s", held, took, deadAfter, t.since(began))
			if err := errors.Join(err, expect(took >= deadAfter, "the node was given up on too soon"), r.start(victim)); err != nil {
				return err
			}
			began = r.now()
			err = inOrder(r.awaitWhole, func() error { return sleep(r.ctx, 3*time.Second) }, r.awaitBalance)
			r.measure("the node had its share again %v after its return; %s", rounded(r.now()-began), t.since(began))
			return err
		})
	}}
}

// twitchyScript kills the second node as soon as the first is back, so that some
// of its replicas are learners, halfway through a repair or a move.
func twitchyScript() Script {
	settings := []string{"node.dead-after=1s", "range.merge-after=2s", "range.min-bytes=8KiB"}
	return Script{nodes: 5, direct: true, settings: settings, demands: workloadDemands(1), play: func(r *run) error {
		return r.underLedger(withArchival(r.ledgerOf(60), 3*time.Minute), func(t *traffic) error {
			r.startWorkload()
			if err := r.awaitBalance(); err != nil {
				return err
			}
			for _, victim := range r.cluster.Nodes() {
				held, began := r.metric(victim, replicaGauge), r.now()
				r.kill(victim)
				took, err := r.timed(r.shunned(victim))
				r.measure("%d replicas were rebuilt %v after the death; %s", held, took, t.since(began))
				if err := errors.Join(err, r.start(victim), sleep(r.ctx, 3*time.Second)); err != nil {
					return err
				}
			}
			return nil
		})
	}}
}

func growScript() Script {
	return Script{nodes: 3, zones: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		return r.underLedger(r.ledgerOf(400), func(t *traffic) error {
			if err := r.awaitBalance(); err != nil {
				return err
			}
			began := r.now()
			sleep(r.ctx, 10*time.Second)
			r.measure("on 3 nodes: %s", t.since(began))
			return inOrder(func() error { return r.grow(t, 9) }, func() error { return r.stayStill(t) }, func() error { return r.shrink(t, 3) })
		})
	}}
}

func (r *run) grow(t *traffic, more int) error {
	began, old := r.now(), r.cluster.Nodes()
	replicas, movedBefore := r.total(old, replicaGauge), r.total(old, snapshots)
	err := inParallel(more, more, func(int) error {
		_, err := r.cluster.Add(r.ctx)
		return err
	})
	if err := errors.Join(err, r.awaitBalance()); err != nil {
		return err
	}
	nodes := r.cluster.Nodes()
	r.measure("%d nodes were balanced after %v, by %d moves where %d would do; replicas %v, leaders %v; %s",
		len(nodes), rounded(r.now()-began), r.total(nodes, snapshots)-movedBefore, replicas*more/len(nodes),
		r.metrics(nodes, replicaGauge), r.metrics(nodes, leadersGauge), t.since(began))
	return nil
}

// stayStill lets the last small gaps close, and then expects next to no moves.
func (r *run) stayStill(t *traffic) error {
	const vigil = 30 * time.Second
	sleep(r.ctx, vigil)
	nodes, began := r.cluster.Nodes(), r.now()
	moves, transfers := r.growth(nodes, snapshots), r.growth(nodes, elections)
	sleep(r.ctx, vigil)
	moved, transferred, ranges := moves(), transfers(), r.total(nodes, leadersGauge)
	r.measure("in a later %v, %d replicas and %d leaders moved; replicas %v, leaders %v; %s",
		vigil, moved, transferred, r.metrics(nodes, replicaGauge), r.metrics(nodes, leadersGauge), t.since(began))
	return expect(max(moved, transferred) <= ranges/20, "the cluster flaps")
}

func (r *run) shrink(t *traffic, keep int) error {
	began, leaving := r.now(), r.cluster.Nodes()[keep:]
	ctx, cancel := context.WithTimeout(r.ctx, rearrangeLimit)
	defer cancel()
	err := inParallel(len(leaving), len(leaving), func(i int) error {
		out, err := r.cluster.Run(ctx, "node", "remove", leaving[i].Addr)
		if i == 0 {
			r.note("seam node remove printed %q", out)
		}
		return errors.Join(err, leaving[i].Stop(ctx))
	})
	r.measure("%d nodes were removed and stopped after %v; %s", len(leaving), rounded(r.now()-began), t.since(began))
	return errors.Join(err, r.shunned(leaving...)(ctx))
}

// unheardScript removes a dead node through one that is cut off, and so can tell nobody. The dead one then
// returns, and is given votes. The command must not have said that it can be shut down. A forced removal must reach the others.
func unheardScript() Script {
	return Script{nodes: 5, settings: []string{neverMerge, "node.dead-after=2s"}, play: func(r *run) error {
		dead, cutOff := r.cluster.Node(4), r.cluster.Node(3)
		gone := func(nodes ...*local.Node) error { return await(r.ctx, rearrangeLimit, r.shunned(nodes...)) }
		if err := r.carve(20, 100); err != nil {
			return err
		}
		r.kill(dead)
		if err := errors.Join(gone(dead), sleep(r.ctx, 2*time.Second)); err != nil {
			return err
		}
		r.isolate(cutOff)
		if err := gone(dead, cutOff); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
		defer cancel()
		out, waited := r.cluster.Run(ctx, "node", "remove", dead.Addr, "--endpoints", cutOff.Addr)
		r.note("seam node remove printed %q: %v", out, waited)
		err := inOrder(func() error { return r.start(dead) }, func() error {
			return await(r.ctx, rearrangeLimit, r.reaches([]*local.Node{dead}, leadersGauge, 1))
		})
		if err != nil || waited == nil {
			return errors.Join(err, expect(waited != nil, "%v was retired, and now leads a range", dead))
		}
		r.kill(dead)
		if err := gone(dead, cutOff); err != nil {
			return err
		}
		if _, err := r.cluster.Run(r.ctx, "node", "remove", "--force", "--no-wait", dead.Addr, "--endpoints", cutOff.Addr); err != nil {
			return err
		}
		return await(r.ctx, 10*time.Second, func(ctx context.Context) error {
			out, err := r.cluster.Run(ctx, "node", "list", "--endpoints", r.cluster.Node(0).Addr)
			listed := slices.ContainsFunc(strings.Split(string(out), "\n"), func(line string) bool {
				return strings.Contains(line, dead.Addr) && !strings.Contains(line, "gone")
			})
			return errors.Join(err, expect(!listed, "only the node that is cut off knows that %v is gone:\n%s", dead, out))
		})
	}}
}

// scatteredScript empties a run of ranges that balancing has spread over nine stores.
func scatteredScript(oneDown bool) Script {
	const n = 400
	settings := []string{"range.max-bytes=1MiB", "range.min-bytes=8KiB", "range.merge-after=1s", "node.dead-after=1h"}
	return Script{nodes: 9, direct: true, settings: settings, play: func(r *run) error {
		if err := r.carve(n, 9<<10); err != nil {
			return err
		}
		return r.underLedger(r.ledgerOf(20), func(t *traffic) error {
			if err := r.awaitBalance(); err != nil {
				return err
			}
			up := r.cluster.Nodes()
			if oneDown {
				r.kill(up[8])
				up = up[:8]
			}
			if err := r.mergeStrangers(n); err != nil {
				return err
			}
			began, moves := r.now(), r.growth(up, snapshots)
			if _, err := r.insist(r.ctx, r.goClients[0], checker.Op{Kind: checker.DeleteSpan, Key: r.bulkKey(0), End: r.bulkKey(n)}); err != nil {
				return err
			}
			took, err := r.timed(func(ctx context.Context) error {
				sleep(ctx, time.Second/2)
				left, err := r.bulkRanges(ctx, n)
				return errors.Join(err, expect(left <= 1, "%d of %d emptied ranges have not merged", left, n))
			})
			r.measure("%d emptied ranges merged in %v, while %d replicas moved; %s", n, took, moves(), t.since(began))
			return err
		})
	}}
}

// mergeStrangers merges, by hand, some bulk ranges with neighbors on other stores.
func (r *run) mergeStrangers(n int) error {
	var ranges []placed
	if err := r.seam(r.ctx, &ranges, "range", "list"); err != nil {
		return err
	}
	ranges = slices.DeleteFunc(ranges, func(rg placed) bool { return rg.Start < r.bulkKey(0) || rg.Start >= r.bulkKey(n) })
	var took []time.Duration
	apart := 0
	for i, free := 0, 0; i+1 < len(ranges); i++ {
		if slices.Equal(slices.Sorted(slices.Values(ranges[i].Replicas)), slices.Sorted(slices.Values(ranges[i+1].Replicas))) {
			continue
		}
		if apart++; len(took) < 20 && i >= free {
			began := r.now()
			if err := r.seam(r.ctx, nil, "range", "merge", ranges[i].Start); err != nil {
				return err
			}
			took, free = append(took, rounded(r.now()-began)), i+2
		}
	}
	if len(took) == 0 {
		return errors.New("no neighbors are on different stores")
	}
	slices.Sort(took)
	r.measure("%d of %d neighbors were on different stores; %d merges by hand took %v at the median, and %v at most",
		apart, len(ranges)-1, len(took), took[len(took)/2], took[len(took)-1])
	return nil
}

// heatScript has ranges so small that only their load keeps them apart.
func heatScript() Script {
	const mergeAfter = 3 * time.Second
	settings := []string{"range.split-load=400", "range.cold-load=20", "range.min-bytes=16MiB", fmt.Sprint("range.merge-after=", mergeAfter)}
	return Script{nodes: 3, direct: true, settings: settings, play: func(r *run) error {
		nodes, cfg := r.cluster.Nodes(), r.ledgerOf(1)
		cfg.Rate, cfg.Skew, cfg.Duration = 4000, 0, 90*time.Second
		split, merged := r.growth(nodes, splits), r.growth(nodes, merges)
		t, err := r.startLedger(cfg)
		if err != nil {
			return err
		}
		sleep(r.ctx, 50*time.Second)
		heated, mergedBefore := split(), merged()
		r.measure("the load made %d splits, and there were %d merges", heated, mergedBefore)
		err = errors.Join(t.wait(), t.flawless(), expect(heated >= 8, "the load split too few ranges"))
		r.measure("in 40s more of it, %d splits and %d merges", split()-heated, merged()-mergedBefore)
		sleep(r.ctx, 4*mergeAfter)
		r.measure("after a dip to nothing of %v, %d merges in all", 4*mergeAfter, merged())
		// The ranges before and after the ledger's data may be idle.
		err = errors.Join(err, expect(merged() <= 3, "busy ranges were merged"))
		took, idle := r.timed(func(context.Context) error { return expect(merged() >= split(), "idle ranges have not merged") })
		r.measure("all had merged after %v more of idleness", took)
		return errors.Join(err, idle)
	}}
}

func others(nodes []*local.Node, n *local.Node) []*local.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(other *local.Node) bool { return other == n })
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
