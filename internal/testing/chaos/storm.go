package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

const historyKeep = 10 * time.Second

// StormSettings make ranges split, merge, truncate their logs and collect their
// history all the time.
var StormSettings = []string{
	"range.max-bytes=16KiB",
	"range.min-bytes=8KiB",
	"range.merge-after=1s",
	"range.cold-load=1000",
	"log.max-entries=16",
	"history.keep=" + historyKeep.String(),
	"node.dead-after=5s",
}

// Storm is a script that deals faults to a local cluster while its ranges split
// and merge under load. It deals each named fault once, in an order that the
// seed fixes, and then again and again until the duration has passed.
func Storm(nodes int, duration time.Duration, faultNames []string) (Script, error) {
	if nodes < 3 || len(faultNames) == 0 {
		return Script{}, errors.New("a storm needs three nodes or more, and a fault")
	}
	deck, err := deckOf(faultNames...)
	if err != nil {
		return Script{}, err
	}
	demands := stormDemands(duration)
	if slices.ContainsFunc(deck, func(f fault) bool { return f.network }) {
		demands.Counters[harmedPackets] = 1
	}
	settings := StormSettings
	if slices.Contains(faultNames, damageName) {
		settings = append(slices.Clone(settings), damageSetting)
	}
	return Script{nodes: nodes, settings: settings, demands: demands, play: func(r *run) error {
		r.brief = duration == 0
		r.startWorkload()
		r.startReshaping()
		untruth := r.checkStatus()
		err := r.deal(deck, duration)
		if err == nil && r.brief && r.lacksOnlySubsumption(demands) {
			err = r.dealAgain(deck, demands)
		}
		return errors.Join(err, untruth())
	}}, nil
}

// lacksOnlySubsumption reports whether a storm has met all its demands but that one. So does
// a round that ends before balancing has given its victims any replicas.
func (r *run) lacksOnlySubsumption(demands checker.Demands) bool {
	lacking := maps.Clone(demands.Successes)
	for _, op := range r.since(0) {
		if op.Outcome == checker.OK {
			lacking[op.Class()]--
		}
	}
	for _, n := range lacking {
		if n > 0 {
			return false
		}
	}
	for name, want := range demands.Counters {
		var got int64
		if name == harmedPackets {
			got = r.network.harmed.Load()
		}
		for _, m := range r.meters {
			got += m.grown(r.ctx, name)
		}
		if (got < want) != (name == subsumptions) {
			return false
		}
	}
	return true
}

// dealAgain plays a second round once the cluster has got over the first, and doubles the other demands.
func (r *run) dealAgain(deck []fault, demands checker.Demands) error {
	r.note("no replica has been subsumed, so the faults are dealt again")
	double(demands.Successes)
	double(demands.Counters)
	demands.Counters[subsumptions] /= 2
	if err := r.awaitWhole(); err != nil {
		return err
	}
	return r.deal(deck, 0)
}

func double[N int | int64](counts map[string]N) {
	for name := range counts {
		counts[name] *= 2
	}
}

func deckOf(names ...string) (deck []fault, err error) {
	for _, name := range names {
		if name == damageName {
			deck = append(deck, fault{name, false, strike.damage})
			continue
		}
		if name == slowDiskName {
			deck = append(deck, fault{name, false, limp((*run).slowSyncs).strike})
			continue
		}
		i := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q, only %v", name, append(FaultNames(), damageName, slowDiskName))
		}
		if faults[i].network && !canPartition() {
			return nil, fmt.Errorf("fault %q needs Linux, with socket diagnostics and /proc", name)
		}
		deck = append(deck, faults[i])
	}
	return deck, nil
}

// Watch is a script that records the storm's load against nodes that someone
// else runs and breaks, and heals before the duration is over. They should have
// StormSettings. Metrics are their --http addresses.
func Watch(endpoints, metrics []string, duration time.Duration) Script {
	return Script{endpoints: endpoints, metrics: metrics, demands: stormDemands(duration), play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		r.note("recording for %v under %s", duration, r.prefix)
		untruth := r.checkStatus()
		return errors.Join(sleep(r.ctx, duration), untruth())
	}}
}

// stormDemands grow with the duration, so that a cluster cannot pass by serving
// for its first seconds only.
func stormDemands(duration time.Duration) checker.Demands {
	seconds := max(10, int(duration.Seconds()))
	d := workloadDemands(seconds)
	d.Counters = map[string]int64{
		splits:        int64(seconds),
		merges:        int64(seconds),
		snapshots:     int64(seconds / 10),
		subsumptions:  int64(max(1, seconds/30)),
		followerReads: int64(10 * seconds),
	}
	return d
}

// workloadDemands asks for successes of every class, at a few percent of what a
// calm cluster gives in so many seconds.
func workloadDemands(seconds int) checker.Demands {
	successes := map[string]int{"go add": 2 * seconds}
	for _, api := range []string{"go ", "etcd "} {
		for _, class := range []string{"put", "swap", "create", "get", "get-at", "get-recent"} {
			successes[api+class] = 2 * seconds
		}
		for _, class := range []string{"delete", "delete-span", "scan", "scan-at", "scan-recent"} {
			successes[api+class] = seconds / 10
		}
		for _, class := range []string{"txn", "txn-transfer", "txn-read"} {
			successes[api+class] = seconds / 4
		}
	}
	return checker.Demands{Successes: successes}
}

// deal strikes with one fault after another. Most last long enough for logs to
// be truncated, and a few for a node to be taken for dead. A quarter of those
// that hit a process fall on a slow and lossy network.
func (r *run) deal(deck []fault, duration time.Duration) error {
	rng := r.random(0)
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(rng.Int64N(int64(most-least)))
	}
	for dealt := 0; dealt < len(deck) || r.now() < duration; dealt++ {
		if dealt%len(deck) == 0 {
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		if err := sleep(r.ctx, between(time.Second/2, 2*time.Second)); err != nil {
			return err
		}
		f, nodes := deck[dealt%len(deck)], slices.Clone(r.cluster.Nodes())
		rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		s := strike{r, rand.New(rand.NewPCG(rng.Uint64(), 0)), nodes, between(time.Second, 3*time.Second)}
		if dealt >= len(deck) && rng.IntN(5) == 0 {
			s.hold = between(5*time.Second, 9*time.Second)
		}
		if rng.IntN(4) == 0 && !f.network {
			r.note("slow the network for the next fault")
			r.setLinks(link{delay: 10 * time.Millisecond, loss: 0.002}, everywhere)
		}
		if err := f.do(s); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		r.network.set(nil)
		if r.cluster.Crashes() != nil {
			return errors.New("a node has crashed")
		}
	}
	return nil
}

func (r *run) dealNamed(names []string, duration time.Duration) error {
	deck, err := deckOf(names...)
	if err != nil {
		return err
	}
	return r.deal(deck, duration)
}

// startReshaping splits, merges and moves leaders by hand, on top of what the
// cluster does by itself. Any of it may be refused.
func (r *run) startReshaping() {
	for i, c := range append(slices.Clone(r.goClients), r.goClients[0]) {
		w := &worker{workload: r.workload, Rand: r.random(uint64(10 + i))}
		anyKey := w.anyKey
		if i == len(r.goClients) {
			anyKey = w.transactionKey
		}
		r.repeat(200*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(r.playing, requestTimeout)
			defer cancel()
			switch key, n := []byte(anyKey()), w.IntN(10); {
			case n < 5:
				c.Split(ctx, key)
			case n < 8:
				c.Merge(ctx, key)
			default:
				if rg, err := c.Describe(ctx, key); err == nil && len(rg.Replicas) > 0 {
					c.TransferLeader(ctx, key, rg.Replicas[w.IntN(len(rg.Replicas))].Store)
				}
			}
		})
	}
}
