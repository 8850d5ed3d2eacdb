package chaos

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/checker"
)

// feedCopyScript keeps copies of a storm's keys by the Go client's feed alone, and compares each with a scan at every checkpoint.
// The storm has archival, transfers and dying coordinators. It outlasts the history, so that is collected behind the feeds.
func feedCopyScript() Script {
	const duration = 90 * time.Second
	names := []string{"kill", "kill-majority", "kill-all", "flap", "stop", "pause", "pause-majority", "wipe", "restore", "partition", "mute", "deafen"}
	return Script{nodes: 4, settings: override(StormSettings, []string{"history.keep=1m"}), demands: stormDemands(duration), play: func(r *run) error {
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		var copies []*fedCopy
		var following errgroup.Group
		var until atomic.Int64
		until.Store(math.MaxInt64)
		empty := r.goClients[0].Now() - int64(time.Second)
		for i, prefix := range []string{r.prefix, r.prefix + "0/", r.prefix + "1/", r.prefix + "2/journal/"} {
			c := &fedCopy{r: r, Rand: r.random(uint64(30 + i)), prefix: prefix, checkpoint: empty, items: map[string]client.Item{}, seen: map[fedVersion]bool{}}
			following.Go(func() error {
				for c.checkpoint < until.Load() {
					if err := c.follow(ctx, &until); err != nil {
						return fmt.Errorf("the feed of %s, after %d: %w", prefix, c.checkpoint, err)
					}
				}
				return nil
			})
			copies = append(copies, c)
		}
		r.startWorkload()
		r.startReshaping()
		if err := errors.Join(r.dealNamed(names, duration), r.heal()); err != nil {
			return err
		}
		ops := r.since(0)
		until.Store(latestAnswer(ops))
		defer time.AfterFunc(settleLimit, cancel).Stop()
		err := following.Wait()
		for _, c := range copies {
			r.measure("the copy of %s took %d changes, and equalled a scan at %d checkpoints", c.prefix, len(c.seen), c.compared)
			err = cmp.Or(err, missedPut(ops, c.prefix, c.seen), expect(c.compared >= 20, "too few checkpoints were compared"))
		}
		return err
	}}
}

// latestAnswer returns the latest timestamp that an operation was answered with.
func latestAnswer(ops []*checker.Op) int64 {
	latest := int64(1)
	for _, op := range ops {
		if op.Outcome == checker.OK {
			latest = max(latest, op.TS)
		}
	}
	return latest
}

type fedVersion struct {
	key string
	at  int64
}

// A fedCopy is what the feeds of a prefix have given.
type fedCopy struct {
	r *run
	*rand.Rand
	prefix     string
	checkpoint int64
	last       client.Item
	items      map[string]client.Item
	seen       map[fedVersion]bool
	compared   int
}

func (c *fedCopy) anyClient() *goAPI { return c.r.goClients[c.IntN(len(c.r.goClients))] }

// follow resumes at the last checkpoint, and stops at a later one.
func (c *fedCopy) follow(ctx context.Context, until *atomic.Int64) error {
	span, options := keys.Prefix([]byte(c.prefix)), client.WatchOptions{After: c.checkpoint, Previous: c.IntN(4) > 0}
	begun := false
	for batch, err := range c.anyClient().Watch(ctx, span.Start, span.End, options) {
		if !begun && client.IsRetryable(err) { // only a feed that has begun waits out failures
			return ctx.Err()
		}
		begun = true
		for _, change := range batch.Changes {
			err = cmp.Or(err, c.take(change, options.Previous))
		}
		if err != nil {
			return err
		} else if batch.Checkpoint == 0 {
			continue
		} else if batch.Checkpoint < max(c.checkpoint, c.last.Modified) {
			return fmt.Errorf("the checkpoint %d follows a change at %d", batch.Checkpoint, c.last.Modified)
		}
		c.checkpoint = batch.Checkpoint
		if err := c.compare(ctx, span); err != nil || c.checkpoint >= until.Load() || c.IntN(50) == 0 {
			return err
		}
	}
	return errors.New("it ended with no error")
}

func (c *fedCopy) take(change client.Change, previous bool) error {
	key := string(change.Key)
	old, had := c.items[key]
	switch {
	case change.Modified <= c.checkpoint, cmp.Or(cmp.Compare(change.Modified, c.last.Modified), bytes.Compare(change.Key, c.last.Key)) <= 0:
		return fmt.Errorf("%s at %d follows %s at %d", key, change.Modified, c.last.Key, c.last.Modified)
	case change.Deleted && !had, previous && !sameItem(old, *cmp.Or(change.Previous, new(client.Item))):
		return fmt.Errorf("%s at %d replaces %v, and the copy has %v", key, change.Modified, change.Previous, old)
	}
	if c.last, c.items[key], c.seen[fedVersion{key, change.Modified}] = change.Item, change.Item, true; change.Deleted {
		delete(c.items, key)
	}
	return nil
}

func (c *fedCopy) compare(ctx context.Context, span keys.Span) error {
	var stored []client.Item
	if err := await(ctx, settleLimit, func(ctx context.Context) error {
		stored = nil
		for page, err := range c.anyClient().Pages(ctx, span.Start, span.End, client.At(c.checkpoint)) {
			if err != nil {
				return err
			}
			stored = append(stored, page.Items...)
		}
		return nil
	}); err != nil {
		return err
	}
	for _, item := range stored {
		if copied := c.items[string(item.Key)]; !sameItem(item, copied) {
			return fmt.Errorf("%s has the version of %d, and the copy that of %d", item.Key, item.Modified, copied.Modified)
		}
	}
	c.compared++
	return expect(len(stored) == len(c.items), "there are %d keys, and the copy has %d", len(stored), len(c.items))
}

// missedPut looks for the acknowledged puts, since one that was soon replaced would show in no scan.
func missedPut(ops []*checker.Op, prefix string, seen map[fedVersion]bool) error {
	for _, op := range ops {
		if op.Kind == checker.Put && op.Outcome == checker.OK && strings.HasPrefix(op.Key, prefix) && !seen[fedVersion{op.Key, op.TS}] {
			return fmt.Errorf("the watch of %s missed the put of %s at %d", prefix, op.Key, op.TS)
		}
	}
	return nil
}
