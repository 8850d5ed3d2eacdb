package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// backupStatus is what "seam backup" prints, and "seam status" for each job.
type backupStatus struct {
	Timestamp int64 `json:",string"`
	Partial   int64 `json:"partial_through,string"`
	Owner     string
}

// backupScript has a backup follow payments and archival, while its owner and other nodes fail. A restore
// of the instant of one payment must equal a scan at that timestamp, and no repeat may then pay twice.
func backupScript(full bool) Script {
	settings := []string{"range.merge-after=1s", "range.max-bytes=32KiB", "range.min-bytes=8KiB", "log.max-entries=64", "history.keep=1s", "backup.rate=128KiB"}
	return Script{nodes: sized(full, 5, 3), settings: settings, play: func(r *run) error {
		b, dir := &books{run: r}, filepath.Join(r.cfg.Dir, "backup")
		at, want, err := b.backUpInStorm(dir, sized(full, 12, 3))
		if err != nil {
			return err
		}
		r.kill(r.cluster.Nodes()...)
		if err := errors.Join(r.seam(r.ctx, nil, "backup", "verify", dir), r.foundSuccessor(Script{nodes: 4, settings: settings})); err != nil {
			return err
		}
		if err := r.restoreRoughly("--from", dir, "--at", fmt.Sprint(at)); err != nil {
			return err
		}
		got, err := r.scanAll()
		if err != nil || !slices.EqualFunc(got, want, sameItem) {
			return errors.Join(err, fmt.Errorf("the restore of %d has %d keys, which are not the %d of a scan then", at, len(got), len(want)))
		}
		for _, p := range b.payments {
			if p.at > at { // it is as if it had never been answered
				p.at = 0
			}
		}
		return b.judge()
	}}
}

func sameItem(a, b client.Item) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Modified == b.Modified && a.Created == b.Created && a.Version == b.Version
}

func (r *run) scanAll(options ...client.ReadOption) (items []client.Item, err error) {
	err = await(r.ctx, settleLimit, func(ctx context.Context) error {
		page, err := r.goClients[0].Scan(ctx, nil, nil, options...)
		items = page.Items
		return err
	})
	return items, err
}

// restoreRoughly allows that one of the runs which are killed gets to the end.
func (r *run) restoreRoughly(args ...string) error {
	err := r.seamRoughly(nil, func() error {
		victim := r.cluster.Node(rand.N(len(r.endpoints)))
		r.kill(victim)
		return errors.Join(sleep(r.ctx, rand.N(2*time.Second)), r.start(victim))
	}, append([]string{"restore"}, args...)...)
	if err != nil && strings.Contains(err.Error(), "already been restored") {
		return nil
	}
	return err
}

// backUpInStorm returns a time that the files cover, and what a scan showed for it.
func (b *books) backUpInStorm(dir string, faults int) (at int64, items []client.Item, _ error) {
	defer b.startPaying()()
	defer b.startArchiving()()
	sleep(b.ctx, 2*time.Second)
	var first backupStatus
	if err := inParallel(2, 2, func(i int) error {
		if i == 0 {
			return b.seam(b.ctx, &first, "backup", "--to", dir, "--follow", "--detach")
		}
		return b.strikeOwner(0)
	}); err != nil {
		return 0, nil, err
	}
	stopWatching := b.watchBackup()
	for i := range faults {
		if err := b.strikeOwner(i + 1); err != nil {
			return 0, nil, err
		}
		if i == faults/2 {
			var err error
			if at, items, err = b.scanAtAPayment(first.Timestamp); err != nil {
				return 0, nil, err
			}
		}
	}
	b.measure("a disaster would have lost %v at worst, while nodes were killed and paused", rounded(stopWatching()))
	var last backupStatus
	err := b.seam(b.ctx, &last, "backup", "--to", dir)
	return at, items, errors.Join(err, expect(last.Timestamp > at, "the backup ends at %d, before %d", last.Timestamp, at))
}

// scanAtAPayment needs a pin of its own, since the backup's moves on.
func (b *books) scanAtAPayment(after int64) (at int64, items []client.Item, err error) {
	var pin backupStatus
	if err := await(b.ctx, settleLimit, func(ctx context.Context) error {
		return b.seam(ctx, &pin, "pin", "create", fmt.Sprint("scan-", rand.Uint32()), "--ttl", "1m")
	}); err != nil {
		return 0, nil, err
	}
	if err := await(b.ctx, settleLimit, func(context.Context) error {
		b.mu.Lock()
		defer b.mu.Unlock()
		p := b.payments[len(b.payments)-1]
		at = p.at
		return expect(p.kind < etcdPuts && at > max(after, pin.Timestamp), "no transfer has been made lately")
	}); err != nil {
		return 0, nil, err
	}
	items, err = b.scanAll(client.AtConfirmed(at))
	return at, items, err
}

func (r *run) backupStatus(ctx context.Context) (job backupStatus, _ error) {
	var status struct{ Backups []backupStatus }
	if err := r.seam(ctx, &status, "status"); err != nil || len(status.Backups) == 0 {
		return job, errors.Join(err, errors.New("status shows no backup"))
	}
	return status.Backups[0], nil
}

// strikeOwner kills or pauses the node that runs the backup, for long enough that it needs snapshots.
func (r *run) strikeOwner(turn int) error {
	var owner *local.Node
	if err := await(r.ctx, settleLimit, func(ctx context.Context) error {
		job, err := r.backupStatus(ctx)
		if i := slices.Index(r.endpoints, job.Owner); i >= 0 {
			owner = r.cluster.Node(i)
		}
		return errors.Join(err, expect(owner != nil, "the backup has no owner"), r.whole(ctx))
	}); err != nil {
		return err
	}
	if turn%3 == 2 {
		r.note("pause %v, which owns the backup", owner)
		owner.Pause()
		defer owner.Resume()
		return sleep(r.ctx, 6*time.Second)
	}
	r.kill(owner)
	return errors.Join(sleep(r.ctx, 5*time.Second), r.start(owner))
}

// watchBackup finds the greatest age of the latest time that the files can restore.
func (r *run) watchBackup() (stop func() time.Duration) {
	var worst time.Duration
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	dir := filepath.Join(r.cfg.Dir, "backup")
	wg.Go(func() {
		for sleep(ctx, 200*time.Millisecond) == nil {
			var stretches []struct {
				To int64 `json:",string"`
			}
			if now := time.Now(); r.seam(ctx, &stretches, "backup", "list", dir) == nil {
				worst = max(worst, now.Sub(time.Unix(0, stretches[len(stretches)-1].To)))
			}
		}
	})
	return func() time.Duration {
		cancel()
		wg.Wait()
		return worst
	}
}

// startArchiving fills a journal, and deletes its older spans, whose ranges then merge.
func (r *run) startArchiving() (stop func()) {
	const perSpan, spansKept = 200, 3
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	c, entry := r.goClients[0], func(n int) []byte { return fmt.Appendf(nil, "journal/%08d", n) }
	wg.Go(func() {
		for n := 0; ctx.Err() == nil; n += perSpan {
			inParallel(perSpan, 8, func(i int) error {
				c.Put(ctx, entry(n+i), fmt.Appendf(nil, "%-150d", n+i))
				return nil
			})
			if old := n - spansKept*perSpan; old > 0 {
				c.DeleteSpan(ctx, entry(0), entry(old))
			}
			sleep(ctx, 300*time.Millisecond)
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}
