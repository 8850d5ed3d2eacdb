package chaos

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// failoverLimit is how soon writes must resume after a fault that nobody announced.
const failoverLimit = 5 * time.Second

func rollingScript() Script {
	return Script{nodes: 3, direct: true, settings: []string{"range.merge-after=2s", "range.min-bytes=8KiB"}, play: func(r *run) error {
		return r.underLedger(withArchival(r.ledgerOf(200), 2*time.Minute), func(t *traffic) error {
			for _, n := range slices.Repeat(r.cluster.Nodes(), 2) {
				if err := r.awaitBalance(); err != nil {
					return err
				}
				began, led := r.now(), r.metric(n, leadersGauge)
				err := n.Stop(r.ctx)
				took := rounded(r.now() - began)
				if err := errors.Join(err, sleep(r.ctx, time.Second), r.start(n), r.cluster.WaitReplicated(r.ctx), sleep(r.ctx, 2*time.Second)); err != nil {
					return err
				}
				r.measure("%v transferred %d leaderships and exited in %v; %s", n, led, took, t.since(began))
			}
			return nil
		})
	}}
}

// sleepersScript counts elections, which failoverScript only times.
func sleepersScript() Script {
	const n = 4000
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		if err := r.carve(n, 100); err != nil {
			return err
		}
		return r.underLedger(r.ledgerOf(10), func(t *traffic) error {
			nodes := r.cluster.Nodes()
			return inOrder(
				func() error {
					return r.loseLeaders(t, nodes[0], "killed", func() error { r.kill(nodes[0]); return nil })
				},
				func() error { return r.comeBack(t, nodes[0], func() error { return r.start(nodes[0]) }) },
				func() error {
					return r.loseLeaders(t, nodes[1], "frozen", func() error { nodes[1].Pause(); return nil })
				},
				func() error { return r.comeBack(t, nodes[1], func() error { nodes[1].Resume(); return nil }) },
			)
		})
	}}
}

// loseLeaders harms a node of a balanced cluster. The others must take over its
// ranges, with about one election each.
func (r *run) loseLeaders(t *traffic, victim *local.Node, how string, harm func() error) error {
	if err := errors.Join(r.awaitBalance(), sleep(r.ctx, 10*time.Second)); err != nil {
		return err
	}
	rest := others(r.cluster.Nodes(), victim)
	const rangesGauge = "seam_cluster_ranges"
	led, ranges := r.metric(victim, leadersGauge), r.metric(rest[0], rangesGauge)
	won, began := r.growth(rest, elections), r.now()
	if err := harm(); err != nil {
		return err
	}
	ranges = cmp.Or(r.metric(rest[0], rangesGauge), ranges) // a scrape that fails gives 0
	took, err := r.timed(r.reaches(rest, leadersGauge, ranges))
	sleep(r.ctx, 3*time.Second)
	r.measure("%v %s: its %d ranges had new leaders after %v, and there were %d elections; %s", victim, how, led, took, won(), t.since(began))
	return errors.Join(err, expect(took <= failoverLimit, "the failover took more than %v", failoverLimit),
		expect(won() <= led+led/4+5, "there was a storm of elections"), expect(ranges > 0, "%v gave no count of the ranges", rest[0]))
}

// comeBack undoes the harm. The node may be handed leaders, but must not make the others hold elections.
func (r *run) comeBack(t *traffic, victim *local.Node, mend func() error) error {
	rest := others(r.cluster.Nodes(), victim)
	won, began, ranges := r.growth(rest, elections), r.now(), r.total(rest, leadersGauge)
	doubts := r.growth(rest, failovers)
	err := errors.Join(mend(), sleep(r.ctx, 5*time.Second))
	r.measure("%v is back: in 5s the others gave up on %d leaders and won %d elections, and it leads %d ranges; %s",
		victim, doubts(), won(), r.metric(victim, leadersGauge), t.since(began))
	return errors.Join(err, expect(doubts() == 0 && won() <= ranges/50+5, "the return disturbed the leaders"))
}

func oneWayScript() Script {
	return Script{nodes: 3, settings: []string{neverMerge}, play: func(r *run) error {
		return r.underLedger(r.ledgerOf(100), func(t *traffic) error {
			cut := func(victim *local.Node, how string, hit func(from, to int) bool) error {
				return errors.Join(
					r.loseLeaders(t, victim, how, func() error { r.setLinks(link{cut: true}, hit); return nil }),
					r.comeBack(t, victim, func() error { r.network.set(nil); return nil }))
			}
			return errors.Join(
				cut(r.cluster.Node(0), "cannot send", func(from, _ int) bool { return from == 0 }),
				cut(r.cluster.Node(1), "cannot receive", func(_, to int) bool { return to == 1 }))
		})
	}}
}

// zoneScript cuts off one zone of three. That costs a range its majority only if it is
// caught in a move, with two of four voters there.
func zoneScript() Script {
	const zones = 3
	return Script{nodes: 12, zones: zones, machines: 12, settings: []string{neverMerge, "replicas.first=3"}, play: func(r *run) error {
		var away, rest []*local.Node
		for _, n := range r.cluster.Nodes() {
			if n.Index%zones == 0 {
				away = append(away, n)
			} else {
				rest = append(rest, n)
			}
		}
		inside := func(rg placed) int {
			return len(slices.DeleteFunc(slices.Clone(away), func(n *local.Node) bool { return !slices.Contains(rg.Replicas, n.Addr) }))
		}
		return r.underLedger(r.ledgerOf(100), func(t *traffic) error {
			err := errors.Join(r.awaitBalance(), await(r.ctx, rearrangeLimit, r.everyRange(func(rg placed) error {
				return expect(len(rg.Replicas) == zones && inside(rg) == 1, "range %+v is not once in the zone", rg)
			})))
			for _, outage := range []time.Duration{3 * time.Second, 8 * time.Second, 14 * time.Second} {
				began := r.now()
				r.setLinks(link{cut: true}, across(away))
				during, unasked := r.mostUnavailable(rest, outage)
				caught := 0
				err = errors.Join(err, unasked, r.everyRange(func(rg placed) error {
					if len(rg.Replicas) == 4 && inside(rg) == 2 {
						caught++
					}
					return nil
				})(r.ctx))
				r.network.set(nil)
				after, unasked := r.mostUnavailable(rest, 10*time.Second)
				r.measure("a zone was away for %v and caught %d ranges moving: the others called at most %d unavailable meanwhile, and %d as it healed; %s",
					outage, caught, during, after, t.since(began))
				err = errors.Join(err, unasked, expect(max(during, after) <= caught, "ranges with a majority were called unavailable"), r.awaitWhole())
			}
			return err
		})
	}}
}

// mostUnavailable asks each of some nodes for the status, again and again for a while.
func (r *run) mostUnavailable(nodes []*local.Node, vigil time.Duration) (int, error) {
	watching, stop := context.WithTimeout(r.ctx, vigil)
	defer stop()
	most := make([]int, len(nodes))
	err := inParallel(len(nodes), len(nodes), func(i int) error {
		answered := false
		for sleep(watching, 50*time.Millisecond) == nil {
			samples, _ := nodes[i].Metrics(watching)
			if n, ok := samples["seam_cluster_ranges_unavailable"]; ok {
				most[i], answered = max(most[i], int(n)), true
			}
		}
		return expect(answered, "%v never said how many ranges are unavailable", nodes[i])
	})
	return slices.Max(most), err
}

// failoverScript takes each node away in turn from a cluster whose ranges are
// quiescent. A killed process's connections are reset, while a frozen one is
// silent, as a machine is that has lost its power.
func failoverScript(full bool) Script {
	n := sized(full, 2000, 30)
	return Script{nodes: 3, settings: []string{neverMerge}, play: func(r *run) error {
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
				victim, how, n, rounded(r.now()-began), failoverLimit, latencies(r.since(began)))
			if err := errors.Join(r.heal(), r.awaitWhole()); err != nil {
				return err
			}
		}
		return nil
	}}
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
		// Three reboots can be over in a second, which is too short for the workload to meet its demands.
		for turn, until := 0, r.now()+5*time.Second; turn < sized(full, 8, 1)*nodes || r.now() < until; turn++ {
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
