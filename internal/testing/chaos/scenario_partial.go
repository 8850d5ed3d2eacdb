package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// partialScript twice takes two of five nodes away from a following backup, under payments and archival with a short history.
// The backup must go on, and then become whole with no gap. The books must be right in a restore of a time in the first outage.
func partialScript() Script {
	settings := []string{"range.merge-after=1s", "range.max-bytes=32KiB", "range.min-bytes=8KiB", "log.max-entries=64", "history.keep=1s"}
	return Script{nodes: 5, settings: settings, play: func(r *run) error {
		b, dir := &books{run: r}, filepath.Join(r.cfg.Dir, "backup")
		at, err := b.backUpThroughOutages(dir)
		if err != nil {
			return err
		}
		var stretches []struct{ Full []string }
		if err := r.seam(r.ctx, &stretches, "backup", "list", dir); err != nil || len(stretches) != 1 || len(stretches[0].Full) != 1 {
			return errors.Join(err, fmt.Errorf("the place has a gap, or a second full backup: %v", stretches))
		}
		r.kill(r.cluster.Nodes()...)
		if err := errors.Join(r.seam(r.ctx, nil, "backup", "verify", dir), r.foundSuccessor(Script{nodes: 3, settings: settings})); err != nil {
			return err
		} else if err := r.seam(r.ctx, nil, "restore", "--from", dir, "--at", fmt.Sprint(at)); err != nil {
			return err
		}
		for _, p := range b.payments {
			if p.at > at { // it is as if it had never been answered
				p.at = 0
			}
		}
		return b.judge()
	}}
}

// backUpThroughOutages returns the end of a partial manifest.
func (b *books) backUpThroughOutages(dir string) (at int64, _ error) {
	defer b.startPaying()()
	defer b.startArchiving()()
	sleep(b.ctx, 10*time.Second)
	if err := b.seam(b.ctx, nil, "backup", "--to", dir, "--follow", "--detach"); err != nil {
		return 0, err
	}
	var job backupStatus
	awaitJob := func(what string, holds func() bool) error {
		return await(b.ctx, settleLimit, func(ctx context.Context) (err error) {
			job, err = b.backupStatus(ctx)
			return errors.Join(err, expect(holds(), "the backup is not %s", what))
		})
	}
	for range 2 {
		pair, err := b.pairThatSparesTheFirstRange()
		if err != nil {
			return 0, err
		}
		b.kill(pair...)
		killed := b.goClients[0].Now()
		if err := awaitJob("ahead", func() bool { return job.Partial > killed+int64(20*time.Second) }); err != nil {
			return 0, err
		} else if at == 0 {
			at = job.Partial
		}
		if err := b.start(pair...); err != nil {
			return 0, err
		}
	}
	back, began := b.goClients[0].Now(), time.Now()
	err := awaitJob("whole", func() bool { return job.Timestamp > back })
	b.measure("the backup was whole %v after the nodes were back", rounded(time.Since(began)))
	return at, err
}

// pairThatSparesTheFirstRange returns two nodes that are a majority of some other range.
func (r *run) pairThatSparesTheFirstRange() (pair []*local.Node, _ error) {
	err := await(r.ctx, settleLimit, func(ctx context.Context) error {
		var ranges []struct{ Replicas []string }
		if err := r.seam(ctx, &ranges, "range", "list"); err != nil {
			return err
		}
		for _, other := range ranges[1:] {
			if two := other.Replicas; len(two) == 3 && (len(ranges[0].Replicas) == 5 || !slices.Contains(ranges[0].Replicas, two[0])) {
				pair = slices.DeleteFunc(r.cluster.Nodes(), func(n *local.Node) bool { return !slices.Contains(two[:2], n.Addr) })
				return nil
			}
		}
		return errors.New("every range has the nodes of the first")
	})
	return pair, err
}
