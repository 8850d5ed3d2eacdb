package expiry

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
)

const (
	// A scan takes pageKeys, and a transaction deletes up to batchKeys and batchBytes of them.
	pageKeys, batchKeys, batchBytes = 4096, 512, 128 << 10
	// A pass that hurries sweeps so many ranges, with so many transactions under way in all.
	// Those queue with the writers' own, which are therefore slowed if the ranges cannot take both.
	rangesAtOnce, batchesAtOnce = 4, 16
)

var errStale = errors.New("the node is unsure of the policies, or of the time")

// A pass goes once through the ranges that the node leads of one policy. It takes one step at a time, and rests for
// as long as it works, until it is in debt: it is late, and keys are due. It then hurries.
type pass struct {
	*Sweeper
	lateAt time.Time
	found  atomic.Bool
	slots  chan struct{}
}

func (s *Sweeper) newPass(lateAt time.Time) *pass {
	return &pass{Sweeper: s, lateAt: lateAt, slots: make(chan struct{}, batchesAtOnce)}
}

func (p *pass) hurries() bool { return p.found.Load() && !time.Now().Before(p.lateAt) }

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
	return ranges.Wait()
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

func (p *pass) scan(ctx context.Context, span keys.Span) (client.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return p.Client.Scan(ctx, span.Start, span.End, client.Snapshot(), client.KeysOnly(), client.Limit(pageKeys))
}

// expirePage leaves its transactions to a group if it hurries.
func (p *pass) expirePage(ctx context.Context, items []client.Item, deletions *errgroup.Group) error {
	items, _, err := p.due(items)
	for len(items) > 0 && err == nil {
		n := 0
		for size := 0; n < min(len(items), batchKeys) && size < batchBytes; n++ {
			size += len(items[n].Key)
		}
		batch := items[:n]
		items = items[n:]
		if p.found.Store(true); !p.hurries() {
			err = p.expire(ctx, batch)
			continue
		}
		p.slots <- struct{}{}
		deletions.Go(func() error {
			defer func() { <-p.slots }()
			return p.expire(ctx, batch)
		})
	}
	return err
}

// due keeps the items that have outlived their policy. It returns the copy that says so.
func (s *Sweeper) due(items []client.Item) ([]client.Item, *system.Copy, error) {
	c, now := s.View()
	if c == nil {
		return nil, nil, errStale
	}
	s.withMarks(c, func(witnessed time.Duration) {
		items = slices.DeleteFunc(items, func(item client.Item) bool {
			return item.Modified > s.marks.Outlived(item.Key, witnessed) || now-item.Modified < c.Policies.At(item.Key).GetExpireAfter()
		})
	})
	return items, c, nil
}

// expire deletes those of a batch that are still due, and as the scan found them.
func (p *pass) expire(ctx context.Context, batch []client.Item) error {
	for {
		items, c, err := p.due(batch)
		if len(items) == 0 {
			return err
		}
		err = p.delete(ctx, items, c)
		if leg, declined := errors.AsType[*client.LegError](err); !declined {
			return err
		} else if leg.Leg == len(items) {
			return errStale
		}
		batch, err = p.unchanged(ctx, items) // one has been written since the scan, or another node is sweeping too
		if err != nil {
			return err
		}
	}
}

func (s *Sweeper) delete(ctx context.Context, items []client.Item, c *system.Copy) error {
	txn := client.NewTxn().Counted()
	for _, item := range items {
		txn.Delete(item.Key, client.If(client.ModifiedAt(item.Modified)))
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := s.Client.Commit(ctx, txn.IfCommitTime(client.Before(c.FreshUntil)))
	if err == nil {
		s.Expired.Add(uint64(len(items)))
	}
	return err
}

// unchanged returns the items that a new scan still finds.
func (p *pass) unchanged(ctx context.Context, items []client.Item) ([]client.Item, error) {
	page, err := p.scan(ctx, keys.Span{Start: items[0].Key, End: keys.Next(items[len(items)-1].Key)})
	modified := map[string]int64{}
	for _, item := range page.Items {
		modified[string(item.Key)] = item.Modified
	}
	return slices.DeleteFunc(items, func(item client.Item) bool { return modified[string(item.Key)] != item.Modified }), err
}
