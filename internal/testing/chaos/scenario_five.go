package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// setReplicas returns once every range has so many voters, and they agree.
func (r *run) setReplicas(n int) error {
	began := r.now()
	r.note("set replicas=%d", n)
	err := errors.Join(r.insistOn("config", "set", fmt.Sprint("replicas=", n)), await(r.ctx, rearrangeLimit, r.everyRange(func(rg placed) error {
		return expect(rg.has(n), "range %+v does not have %d replicas", rg, n)
	})))
	r.measure("every range had %d replicas after %v", n, rounded(r.now()-began))
	return errors.Join(err, r.awaitWhole())
}

// WithReplicas returns a script that first gives every range so many replicas.
func (s Script) WithReplicas(n int) Script {
	play := s.play
	s.play = func(r *run) error {
		return inOrder(func() error { return r.setReplicas(n) }, func() error { return play(r) })
	}
	return s
}

// A doubleFault would stop a range of three. It begins on some nodes, and returns those that are away until the cluster is healed.
type doubleFault struct {
	name  string
	begin func(r *run, nodes []*local.Node) (away []*local.Node, _ error)
}

// fiveZones is how many zones the nodes of these scripts take turns at.
const fiveZones = 3

var doubleFaults = []doubleFault{
	{"two dead nodes", func(r *run, nodes []*local.Node) ([]*local.Node, error) {
		r.kill(nodes[:2]...)
		return nodes[:2], nil
	}},
	{"a dead node beside a reboot", func(r *run, nodes []*local.Node) ([]*local.Node, error) {
		r.kill(nodes[:2]...)
		return nodes[:1], errors.Join(r.reboot(nodes[:2]...), r.start(nodes[1]), await(r.ctx, recoveryLimit, nodes[1].WaitReady))
	}},
	{"a lost zone", func(r *run, nodes []*local.Node) ([]*local.Node, error) {
		zone := slices.DeleteFunc(slices.Clone(nodes), func(n *local.Node) bool { return n.Index%fiveZones != nodes[0].Index%2 })
		r.note("pause %v", zone)
		for _, n := range zone {
			n.Pause()
		}
		return zone, nil
	}},
}

// underDoubleFaults plays a story during each of those faults, with the nodes that are left.
func (r *run) underDoubleFaults(rounds int, story func(f doubleFault, began time.Duration, left []*local.Node) error) error {
	rng := r.random(0)
	for _, f := range slices.Repeat(doubleFaults, rounds) {
		nodes, began := slices.Clone(r.cluster.Nodes()), r.now()
		rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		away, err := f.begin(r, nodes)
		if err == nil {
			err = story(f, began, slices.DeleteFunc(slices.Clone(nodes), func(n *local.Node) bool { return slices.Contains(away, n) }))
		}
		if err = errors.Join(err, r.heal(), r.awaitWhole()); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	return nil
}

// fiveScript demands answers through every node that is left, and splits and merges.
func fiveScript(full bool) Script {
	nodes, demands := sized(full, 6, 5), workloadDemands(1)
	demands.Counters = map[string]int64{splits: 1, merges: 1}
	return Script{nodes: nodes, zones: fiveZones, machines: nodes, settings: StormSettings, demands: demands, play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		if err := r.setReplicas(5); err != nil {
			return err
		}
		s := strike{run: r}
		return r.underDoubleFaults(sized(full, 4, 1), func(f doubleFault, began time.Duration, left []*local.Node) error {
			merged, vias := r.growth(left, merges), []api{r.goClients[0]}
			for _, n := range left {
				vias = append(vias, r.etcd[n.Index])
			}
			inParallel(len(vias)*lanes, len(vias)*lanes, func(i int) error {
				s.demandService(vias[i/lanes], i%lanes, 700+i)
				return nil
			})
			r.measure("%s: %d writes and current reads were answered after %v", f.name, 4*len(vias)*lanes, rounded(r.now()-began))
			return errors.Join(s.demandSplits(), await(r.ctx, settleLimit, func(context.Context) error {
				return expect(merged() >= 3, "only %d merges while the fault lasts", merged())
			}))
		})
	}}
}

func fiveLedgerScript() Script {
	settings := []string{"range.merge-after=2s", "range.min-bytes=8KiB"}
	return Script{nodes: 6, zones: fiveZones, machines: 6, direct: true, settings: settings, play: func(r *run) error {
		return r.underLedger(withArchival(r.ledgerOf(100), 3*time.Minute), func(t *traffic) error {
			if err := r.setReplicas(5); err != nil {
				return err
			}
			err := r.underDoubleFaults(1, func(f doubleFault, began time.Duration, left []*local.Node) error {
				err := errors.Join(r.awaitWrites(left...), sleep(r.ctx, 3*time.Second))
				r.measure("%s: %s", f.name, t.since(began))
				return err
			})
			return errors.Join(err, r.setReplicas(3))
		})
	}}
}

// policiesScript changes the cluster's replicas, or a lane's policy, every few seconds. Any change may be refused.
func policiesScript() Script {
	const duration = 45 * time.Second
	names := []string{"kill", "kill-majority", "reboot", "reboot-all", "pause", "stop", "wipe", "restore", "partition"}
	return Script{nodes: 6, zones: fiveZones, machines: 6, settings: StormSettings, demands: stormDemands(duration), play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		rng, changes, done := r.random(30), 0, make(chan struct{})
		changing, stop := context.WithCancel(r.ctx)
		go func() {
			defer close(done)
			for sleep(changing, 2*time.Second) == nil {
				lane, replicas := rng.IntN(lanes), fmt.Sprint(3+2*rng.IntN(2))
				args := [][]string{
					{"config", "set", "replicas=" + replicas},
					{"policy", "set", r.laneKey(lane, "", 0), r.laneKey(lane+1, "", 0), "--replicas", replicas, "--leader-zone", fmt.Sprint("zone", 1+rng.IntN(fiveZones))},
					{"policy", "drop", r.laneKey(lane, "", 0), ""},
				}[rng.IntN(3)]
				if r.seam(changing, nil, args...) == nil {
					changes++
					r.note("seam %v", args)
				}
			}
		}()
		err := r.dealNamed(names, duration)
		stop()
		<-done
		return errors.Join(err, expect(changes >= 5, "only %d changes of policy were made", changes))
	}}
}
