package expiry

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
)

const (
	// A scan takes pageKeys, and a batch deletes up to batchKeys and batchBytes of them.
	pageKeys, batchKeys, batchBytes = 4096, 512, 128 << 10
	// A pass that hurries sweeps so many ranges, with up to so many batches under way in all.
	// Those queue with other writes, which are therefore slowed if the ranges cannot take both.
	rangesAtOnce, batchesAtOnce = 8, 32
	batchTries                  = 4
)

var errStale = errors.New("the node is unsure of the policies, or of the time")

// A pass goes once through the ranges that the node leads of one policy. It takes one step at a time, and rests for
// as long as it works, until it is in debt: it is late, and keys are due. It then hurries, the more the later it is.
type pass struct {
	*Sweeper
	lateAt time.Time
	// doubling is the lateness that doubles its batches under way.
	doubling time.Duration
	found    atomic.Bool
	// missed is why it has left out some batch.
	missed atomic.Pointer[error]
	slots  *semaphore.Weighted
}

func (s *Sweeper) newPass(lateAt time.Time, doubling time.Duration) *pass {
	return &pass{Sweeper: s, lateAt: lateAt, doubling: doubling, slots: semaphore.NewWeighted(batchesAtOnce)}
}

func (p *pass) hurries() bool { return p.found.Load() && !time.Now().Before(p.lateAt) }

// width is how many batches a pass that hurries may have under way.
func (p *pass) width() int64 {
	if p.Version() < version.Five { // payments wait behind its transactions
		return 2
	}
	return min(int64(2)<<min(time.Since(p.lateAt)/p.doubling, batchesAtOnce), batchesAtOnce)
}

// run goes on past a range that fails.
func (p *pass) run(ctx context.Context, span keys.Span) error {
	var ranges errgroup.Group
	ranges.SetLimit(rangesAtOnce)
	for _, led := range p.Led(span) {
		next, allow := context.WithCancel(ctx)
		ranges.Go(func() error {
			defer allow()
			return p.sweep(ctx, led, allow)
		})
		<-next.Done()
	}
	if err := ranges.Wait(); err != nil || p.missed.Load() == nil {
		return err
	}
	return *p.missed.Load()
}

// sweep calls hurrying once the next range need not wait for it.
func (p *pass) sweep(ctx context.Context, span keys.Span, hurrying func()) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.Go(func() error {
		for more := true; more; {
			began := time.Now()
			page, err := p.scan(ctx, span)
			if err == nil {
				err = p.expirePage(ctx, page.Items, deletions)
			}
			if err != nil {
				return err
			}
			span.Start, more = page.Next, page.More
			if p.hurries() {
				hurrying()
			} else if more && !sleep.For(ctx, time.Since(began)) {
				return ctx.Err()
			}
		}
		return nil
	})
	return deletions.Wait()
}

func (s *Sweeper) scan(ctx context.Context, span keys.Span) (client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.Client.Scan(ctx, span.Start, span.End, client.Snapshot(), client.KeysOnly(), client.Limit(pageKeys))
}

// expirePage leaves its batches to a group if it hurries.
func (p *pass) expirePage(ctx context.Context, items []client.Item, deletions *errgroup.Group) error {
	items, _, err := p.due(ctx, items)
	for len(items) > 0 && err == nil {
		n := 0
		for size := 0; n < min(len(items), batchKeys) && size < batchBytes; n++ {
			size += len(items[n].Key)
		}
		batch := items[:n]
		items = items[n:]
		p.found.Store(true)
		if !p.hurries() {
			err = p.attempt(ctx, batch)
			continue
		}
		share := batchesAtOnce / p.width()
		if err := p.slots.Acquire(ctx, share); err != nil {
			return err
		}
		deletions.Go(func() error {
			defer p.slots.Release(share)
			return p.attempt(ctx, batch)
		})
	}
	return err
}

// attempt repeats a batch that has missed its deadline or met overload, as is usual at the peak. At last it goes on
// without it, since to begin the range again would starve its last keys.
func (p *pass) attempt(ctx context.Context, batch []client.Item) (err error) {
	for range batchTries {
		err = p.expire(ctx, slices.Clone(batch))
		if err != errStale && !errors.Is(err, client.ErrOverloaded) {
			return err
		} else if !sleep.For(ctx, leastPeriod/2) { // for a newer copy of the policies
			return ctx.Err()
		}
	}
	p.missed.Store(new(err))
	return nil
}

// due keeps the items that have outlived their policy. It returns the copy that says so, and waits for one that is fresh.
func (s *Sweeper) due(ctx context.Context, items []client.Item) ([]client.Item, *system.Copy, error) {
	c, now := s.View()
	for ; c == nil; c, now = s.View() {
		if !sleep.About(ctx, leastPeriod/2) {
			return nil, nil, ctx.Err()
		}
	}
	s.withMarks(c, func(witnessed time.Duration) {
		items = slices.DeleteFunc(items, func(item client.Item) bool {
			return item.Modified > s.marks.Outlived(item.Key, witnessed) || now-item.Modified < c.Policies.At(item.Key).GetExpireAfter()
		})
	})
	return items, c, nil
}
