package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
)

// Feeds has the delays of two feeds, each from a change's timestamp until the driver had it.
type Feeds struct {
	All   Latency `json:"all"`
	House Latency `json:"house"`
}

// feedCheck follows all of a run's keys, and its house account by itself. The first feed must have exactly the writes that were acknowledged.
type feedCheck struct {
	r      *run
	c      *client.Client
	seed   maphash.Seed
	delays Feeds
	feeds  errgroup.Group
	// until is where the feeds end.
	until atomic.Int64
	// An acknowledged write adds its hash to its key's bucket, and the feed takes it away.
	buckets [1 << 16]struct {
		sum     atomic.Uint64
		inDoubt atomic.Bool
	}
	deletions int64
}

// driveWithFeeds is drive, followed by the feeds if the run has them.
func (r *run) driveWithFeeds(ctx context.Context, report *Report) error {
	n, _ := r.store.(native)
	if n.watcher == nil {
		r.drive(ctx, report)
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := &feedCheck{r: r, c: n.watcher, seed: maphash.MakeSeed()}
	f.until.Store(math.MaxInt64)
	if err := errors.Join(
		f.follow(ctx, keys.Prefix(r.layout.prefix), &f.delays.All, f.take),
		f.follow(ctx, keys.Only(r.layout.key(houseKey)), &f.delays.House, func(client.Change) {}),
	); err != nil {
		return fmt.Errorf("beginning the feed: %w", err)
	}
	r.feed = f
	r.drive(ctx, report)
	return f.finish(report)
}

// follow returns once the feed has begun.
func (f *feedCheck) follow(ctx context.Context, span keys.Span, delay *Latency, take func(client.Change)) error {
	next, stop := iter.Pull2(f.c.Watch(ctx, span.Start, span.End, client.WatchOptions{}))
	first, err, _ := next()
	if err != nil {
		stop()
		return err
	}
	f.feeds.Go(func() error {
		defer stop()
		var last client.Item
		delays := newHistogram()
		for checkpoint := first.Checkpoint; checkpoint < f.until.Load(); {
			batch, err, _ := next()
			if err != nil {
				return err
			}
			noteDelays(delays, f.c.Now(), batch.Changes)
			for _, c := range batch.Changes {
				if c.Modified <= checkpoint || cmp.Or(cmp.Compare(c.Modified, last.Modified), bytes.Compare(c.Key, last.Key)) <= 0 {
					f.r.judge(c.Key, fmt.Errorf("the feed has its change at %d after one at %d, and after the checkpoint %d", c.Modified, last.Modified, checkpoint))
				}
				last = c.Item
				take(c)
			}
			checkpoint = max(checkpoint, batch.Checkpoint)
		}
		*delay = latencyOf(delays, 0)
		return nil
	})
	return nil
}

func noteDelays(h *hdrhistogram.Histogram, now int64, changes []client.Change) {
	for _, c := range changes {
		_ = h.RecordValue(min(time.Duration(now-c.Modified).Microseconds(), longest)) // fails only out of range
	}
}

func (f *feedCheck) bucketOf(key []byte) uint16 { return uint16(maphash.Bytes(f.seed, key)) }

func (f *feedCheck) hash(key, value []byte, timestamp int64) uint64 {
	return maphash.Comparable(f.seed, [...]uint64{maphash.Bytes(f.seed, key), maphash.Bytes(f.seed, value), uint64(timestamp)})
}

// wrote takes the result of each write of the traffic.
func (f *feedCheck) wrote(req *Request, res Result) {
	bucket, value := &f.buckets[f.bucketOf(req.Key)], req.Value
	if req.Kind == Add {
		value = strconv.AppendInt(make([]byte, 0, 20), res.Total, 10)
	}
	if res.Unknown {
		bucket.inDoubt.Store(true)
	} else if res.Err == nil && !res.Refused {
		bucket.sum.Add(f.hash(req.Key, value, res.Timestamp))
	}
}

func (f *feedCheck) take(c client.Change) {
	if c.Deleted {
		f.deletions++
	} else {
		f.buckets[f.bucketOf(c.Key)].sum.Add(-f.hash(c.Key, c.Value, c.Modified))
	}
}

// finish follows the traffic's last answer.
func (f *feedCheck) finish(report *Report) error {
	r := f.r
	f.until.Store(f.c.Now() + int64(time.Second)) // no write commits further ahead of the clock
	if err := f.feeds.Wait(); err != nil {
		return fmt.Errorf("following the feed: %w", err)
	}
	for i := range f.buckets {
		if b := &f.buckets[i]; b.sum.Load() != 0 && !b.inDoubt.Load() {
			r.wrongs.add(fmt.Errorf("the feed's changes are not the acknowledged writes, among the keys that hash to %d", i))
		}
	}
	least := r.archive.archived.Load() * r.layout.spanEntries
	if f.deletions < least || f.deletions > least+r.archive.failed.Load()*r.layout.spanEntries {
		r.wrongs.add(fmt.Errorf("the feed has %d deletions, and %d entries were archived", f.deletions, least))
	}
	report.Feeds = &f.delays
	return nil
}
