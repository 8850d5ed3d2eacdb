package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// A disaster takes the majority of the ranges that three nodes share, while payments are made.
type disaster struct {
	nodes int
	// lossy are the kinds of support under which its salvage may lack writes.
	lossy  []string
	strike func(r *run, a, b, c *local.Node) error
	// byLane gives each lane its own callers, and leaves the splits and merges to strike.
	byLane bool
	// after, if set, gets the old cluster once the new one is open.
	after func(r *run, old *local.Cluster) error
}

var (
	lostDisks = []string{"minority", "none"}
	oldDisks  = []string{"minority", "none", "unrecorded"}

	deadAndRebooted = disaster{nodes: 3, strike: func(r *run, a, b, c *local.Node) error {
		r.outrunAndDie(c, a, b)
		return errors.Join(r.reboot(b), r.start(b))
	}}
	twoOfFive = disaster{nodes: 5, lossy: lostDisks, strike: func(r *run, a, b, c *local.Node) error {
		r.outrunAndDie(c, a, b)
		return nil
	}}
	twoOfThree = disaster{nodes: 3, lossy: lostDisks, after: (*run).meetOriginals, strike: func(r *run, a, b, _ *local.Node) error {
		r.kill(a, b)
		return nil
	}}
	cutOffInMerges = disaster{nodes: 3, lossy: lostDisks, byLane: true, strike: func(r *run, a, b, c *local.Node) error {
		err := r.untilLanesMerge()
		r.outrunAndDie(c, a, b)
		return err
	}}
	threeOfFive = disaster{nodes: 5, lossy: lostDisks, strike: func(r *run, a, b, c *local.Node) error {
		r.kill(a, b, c)
		return nil
	}}
	slowSurvivor = disaster{nodes: 3, lossy: lostDisks, strike: func(r *run, a, b, c *local.Node) error {
		r.kill(c)
		r.outrunAndDie(c, a, b)
		return errors.Join(setSkew(c, -time.Hour), r.start(c))
	}}
	deadAndOldDisk = disaster{nodes: 5, lossy: oldDisks, strike: func(r *run, a, b, c *local.Node) error {
		copied, err := r.backUp(b)
		r.outrunAndDie(c, a, b)
		return errors.Join(err, b.Restore(copied), r.reboot(b), r.start(b))
	}}
	twoOldDisks = disaster{nodes: 5, lossy: oldDisks, strike: func(r *run, a, b, c *local.Node) error {
		copyOfA, errA := r.backUp(a)
		copyOfB, errB := r.backUp(b)
		r.outrunAndDie(c, a, b)
		return errors.Join(errA, errB, a.Restore(copyOfA), b.Restore(copyOfB), r.start(a, b))
	}}
)

// untilLanesMerge cuts each lane before its receipts, and has them all merge again at once over slow links. It returns when
// the first few have. Many others then have a Commit in their logs, and a right half that has frozen with a payment's locks.
func (r *run) untilLanesMerge() error {
	const few = 3
	if err := inParallel(paymentLanes, paymentLanes, func(lane int) error {
		return r.goClients[0].Split(r.ctx, append(laneStart(lane), '0'))
	}); err != nil {
		return err
	}
	r.setLinks(link{delay: 100 * time.Millisecond}, everywhere)
	sleep(r.ctx, 2*time.Second)
	ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
	defer cancel()
	ended := make(chan error, paymentLanes)
	for lane := range paymentLanes {
		go func() {
			_, err := r.goClients[0].Merge(ctx, laneStart(lane))
			ended <- err
		}()
	}
	var failures []error
	for merged := 0; merged < few; {
		if err := <-ended; err == nil {
			merged++
		} else if failures = append(failures, err); len(failures) > paymentLanes-few {
			return errors.Join(failures...)
		}
	}
	return nil
}

// outrunAndDie has one node fall behind, and then kills others, whose last words reach only each other.
func (r *run) outrunAndDie(lagging *local.Node, victims ...*local.Node) {
	r.isolate(lagging)
	sleep(r.ctx, 4*time.Second)
	r.setLinks(link{cut: true}, func(from, to int) bool { return across([]*local.Node{lagging})(from, to) || across(victims)(from, to) })
	sleep(r.ctx, 100*time.Millisecond)
	r.kill(victims...)
	r.network.sever()
	r.network.set(nil)
}

// salvageScript has each disaster end a cluster, which is salvaged and restored into the next. No acknowledged
// write may be lost but as a report says, and no repeat of a request ID may apply twice.
func salvageScript(disasters ...disaster) Script {
	settings := []string{neverMerge, "range.max-bytes=32KiB", "range.min-bytes=8KiB", "log.max-entries=64"}
	return Script{nodes: disasters[0].nodes, settings: settings, play: func(r *run) error {
		b := &books{run: r}
		for i, d := range disasters {
			old, next := r.cluster, Script{nodes: 3, settings: settings}
			if i+1 < len(disasters) {
				next.nodes = disasters[i+1].nodes
			}
			report, err := b.suffer(d)
			if err == nil {
				err = r.restoreInto(next)
			}
			if err != nil {
				return err
			}
			b.losses = append(b.losses, loss{report, d.lossy})
			if err = errors.Join(b.judge(), expect(len(report.Doubtful) > 0, "no range had lost its majority")); err == nil && d.after != nil {
				err = d.after(r, old)
			}
			if r.kill(old.Nodes()...); err != nil {
				return err
			}
		}
		return nil
	}}
}

func withSkew(s Script) Script {
	s.build = buildWithSkew
	return s
}

// suffer returns the report of the salvage. Payments go on until that has ended the cluster.
func (b *books) suffer(d disaster) (*salvageReport, error) {
	for lane := range paymentLanes {
		if err := b.goClients[0].Split(b.ctx, laneStart(lane)); err != nil {
			return nil, err
		}
	}
	var trio []*local.Node
	if err := await(b.ctx, settleLimit, func(ctx context.Context) (err error) {
		trio, err = b.entangledNodes(ctx)
		return errors.Join(err, b.whole(ctx))
	}); err != nil {
		return nil, err
	}
	if d.byLane {
		defer b.startInEachLane()()
	} else {
		defer b.startPaying()()
	}
	sleep(b.ctx, 2*time.Second)
	if err := errors.Join(d.strike(b.run, trio[0], trio[1], trio[2]), sleep(b.ctx, 2*time.Second)); err != nil {
		return nil, err
	}
	return b.salvage()
}

// entangledNodes returns three that share several ranges, while several others have only one of them if the cluster allows.
func (r *run) entangledNodes(ctx context.Context) ([]*local.Node, error) {
	ranges, err := r.goClients[0].Ranges(ctx, []byte(paymentsStart), nil)
	for _, rg := range ranges {
		var on []*local.Node
		for _, replica := range rg.Replicas {
			if i := slices.Index(r.endpoints, replica.Addr); i >= 0 {
				on = append(on, r.cluster.Node(i))
			}
		}
		shared := map[int]int{}
		for _, other := range ranges {
			shared[len(slices.DeleteFunc(slices.Clone(other.Replicas), func(p client.Replica) bool {
				return !slices.ContainsFunc(on, func(n *local.Node) bool { return n.Addr == p.Addr })
			}))]++
		}
		if len(on) == 3 && shared[3] >= 5 && (shared[1] >= 5 || len(r.endpoints) == 3) {
			return on, nil
		}
	}
	return nil, errors.Join(err, errors.New("the ranges have not spread"))
}

// meetOriginals has the lost nodes turn up without the ended one, and serve. A client of the new cluster must get nothing from them.
func (r *run) meetOriginals(old *local.Cluster) error {
	lost := slices.DeleteFunc(slices.Clone(old.Nodes()), func(n *local.Node) bool { return n.PID() != 0 })
	r.kill(old.Nodes()...)
	var status struct{ Cluster string }
	if err := errors.Join(r.start(lost...), r.seam(r.ctx, &status, "status"), r.seam(r.ctx, nil, "put", "side", "new")); err != nil {
		return err
	}
	if err := await(r.ctx, settleLimit, func(ctx context.Context) error {
		_, err := old.Run(ctx, "put", "side", "old")
		return err
	}); err != nil {
		return fmt.Errorf("the originals do not serve: %w", err)
	}
	c, err := client.New(client.Config{Endpoints: append(old.Endpoints(), r.endpoints...), Cluster: status.Cluster, TLS: r.secure, Insecure: r.secure == nil})
	if err != nil {
		return err
	}
	defer c.Close()
	got, err := c.Get(r.ctx, []byte("side"))
	return errors.Join(err, expect(string(got.Value) == "new", "a client of the new cluster read %q", got.Value))
}
