package chaos

import (
	"errors"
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

// returnsScript gives each node in turn a disk that has forgotten. At the end
// the majority is the two that were restored.
func returnsScript() Script {
	return Script{nodes: 3, direct: true, settings: []string{neverMerge}, play: func(r *run) error {
		return r.underLedger(r.ledgerOf(100), func(t *traffic) error {
			nodes := r.cluster.Nodes()
			round := func(n *local.Node, how string, lose func(backup string) error) error {
				backup, err := r.backUp(n)
				if err := errors.Join(err, r.awaitWhole(), r.awaitWrites(nodes...)); err != nil {
					return err
				}
				r.kill(n)
				began := r.now()
				if err := errors.Join(lose(backup), r.start(n), await(r.ctx, rearrangeLimit, r.rebuilt)); err != nil {
					return err
				}
				r.measure("%v came back %s, and was whole after %v; %s", n, how, rounded(r.now()-began), t.since(began))
				return nil
			}
			a, b, c := nodes[0], nodes[1], nodes[2]
			return inOrder(
				func() error { return round(a, "empty", func(string) error { return a.Wipe() }) },
				func() error { return round(b, "with an old disk", b.Restore) },
				func() error {
					return round(c, "rebooted, with an old disk", func(backup string) error { return errors.Join(c.Restore(backup), r.reboot(c)) })
				},
				func() error { r.kill(a); return r.awaitWrites(b, c) },
				func() error { return r.start(a) },
			)
		})
	}}
}
