package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// secondFailures each leave a dead, and b running on a machine that has rebooted.
var secondFailures = []struct {
	name string
	play func(r *run, a, b *local.Node) error
}{
	{"a clean reboot after a death", func(r *run, a, b *local.Node) error {
		r.kill(a)
		return inOrder(func() error { return r.stop(b) }, func() error { return r.powerOn(b) })
	}},
	{"a death during a clean reboot", func(r *run, a, b *local.Node) error {
		err := r.stop(b)
		r.kill(a)
		return errors.Join(err, r.powerOn(b))
	}},
	{"a power cut during a refill", func(r *run, a, b *local.Node) error {
		err := r.insistOn("config", "set", "snapshot.rate=128KiB", "node.dead-after=2s")
		r.kill(a)
		dropped := r.everyRange(func(rg placed) error {
			return expect(!slices.Contains(rg.Replicas, a.Addr), "%v votes in range %+v", a, rg)
		})
		err = errors.Join(err, await(r.ctx, rearrangeLimit, dropped), sleep(r.ctx, time.Second)) // for the entry that follows the drop
		early := r.metrics(others(r.cluster.Nodes(), a), "seam_voters_dropped_early_total")
		r.kill(b)
		return errors.Join(err, expect(slices.Max(early) > 0, "no voter was dropped early"), r.powerOn(b))
	}},
}

func (r *run) stop(n *local.Node) error {
	r.note("stop %v", n)
	ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
	defer cancel()
	return n.Stop(ctx)
}

func (r *run) powerOn(n *local.Node) error { return errors.Join(r.reboot(n), r.start(n)) }

// awaitReadyInRefill gives a restarted node recoveryLimit to get ready. It is not ready until it has the copies that it is due,
// and at the script's snapshot.rate those may queue for longer. So the rate is reset half-way, but only if the node is due one.
func (r *run) awaitReadyInRefill(n *local.Node) error {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryLimit)
	defer cancel()
	if await(ctx, recoveryLimit/2, n.WaitReady) == nil {
		return nil
	}
	var ranges []placed
	err := await(ctx, recoveryLimit, func(ctx context.Context) error { return r.seam(ctx, &ranges, "range", "list") })
	if slices.ContainsFunc(ranges, func(rg placed) bool { return slices.Contains(rg.Learners, n.Addr) }) {
		r.note("%v is due a copy: reset snapshot.rate", n)
		err = r.insistOn("config", "reset", "snapshot.rate")
	}
	return errors.Join(err, await(ctx, recoveryLimit, n.WaitReady))
}

// addBallast makes some ranges that are large enough to heed snapshot.rate, and do not compress. The checker does not look at them.
func (r *run) addBallast(ranges int) error {
	const keys = 6
	return inParallel(ranges*keys, 1, func(i int) error {
		key, value := fmt.Appendf(nil, "ballast/%03d", i), make([]byte, 256<<10)
		rand.Read(value)
		return await(r.ctx, settleLimit, func(ctx context.Context) (err error) {
			if i%keys == 0 {
				err = r.goClients[0].Split(ctx, key)
			}
			_, putErr := r.goClients[0].Put(ctx, key, value)
			return errors.Join(err, putErr)
		})
	})
}

// secondFailureScript has four nodes, so that any two share half of the ranges (R45, R46).
func secondFailureScript() Script {
	settings := []string{neverMerge, "history.keep=" + historyKeep.String()}
	return Script{nodes: 4, settings: settings, demands: workloadDemands(1), play: func(r *run) error {
		s, rng := strike{run: r}, r.random(0)
		if err := errors.Join(r.addBallast(10), s.demandSplits(), r.awaitBalance()); err != nil {
			return err
		}
		r.startWorkload()
		for _, f := range secondFailures {
			order, began := rng.Perm(4), r.now()
			a, b := r.cluster.Node(order[0]), r.cluster.Node(order[1])
			err := f.play(r, a, b)
			inParallel(lanes, lanes, func(lane int) error {
				s.demandService(r.goClients[0], lane, 700+lane)
				return nil
			})
			err = errors.Join(err, await(r.ctx, progressLimit, func(ctx context.Context) error {
				var status struct{ Unavailable int }
				err := r.seam(ctx, &status, "status", "--endpoints", b.Addr)
				return errors.Join(err, expect(status.Unavailable == 0, "%d ranges are unavailable", status.Unavailable))
			}), r.awaitReadyInRefill(b))
			r.measure("%s: every range served %v after it began", f.name, rounded(r.now()-began))
			if err = errors.Join(err, r.heal(), r.insistOn("config", "reset", "snapshot.rate", "node.dead-after"), r.awaitWhole()); err != nil {
				return fmt.Errorf("%s: %w", f.name, err)
			}
		}
		return nil
	}}
}
