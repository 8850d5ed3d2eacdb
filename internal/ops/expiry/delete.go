package expiry

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
)

// expire deletes those of a batch that are still due, and as the scan found them.
// Each is a write of its own, since transactions would queue at a coordinator with everyone's payments.
func (s *Sweeper) expire(ctx context.Context, batch []client.Item) error {
	if s.Version() < version.Five {
		return s.expireAtVersionFour(ctx, batch)
	}
	items, c, err := s.due(ctx, batch)
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	writes, ended := s.Client.NewBatch(), make(chan error, len(items))
	for _, item := range items {
		m := &seampb.Mutation{Kind: seampb.Mutation_DELETE, Conditions: []*seampb.Condition{client.ModifiedAt(item.Modified)}, Before: max(c.FreshUntil, 1)}
		writes.Go(ctx, client.OpMutate(item.Key, m), func(r client.Result, err error) {
			if errors.Is(err, client.ErrConditionFailed) && r.Timestamp >= c.FreshUntil {
				err = errStale
			}
			ended <- err
		})
	}
	writes.Flush()
	for range items {
		if failure := <-ended; failure == nil {
			s.Expired.Add(1)
		} else if !errors.Is(failure, client.ErrConditionFailed) { // or it has been written since the scan, or another node is sweeping too
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// expireAtVersionFour uses a transaction, since only that can then have a deadline.
func (s *Sweeper) expireAtVersionFour(ctx context.Context, batch []client.Item) error {
	for {
		items, c, err := s.due(ctx, batch)
		if len(items) == 0 {
			return err
		}
		err = s.deleteTogether(ctx, items, c.FreshUntil)
		if leg, declined := errors.AsType[*client.LegError](err); !declined {
			return err
		} else if leg.Leg == len(items) {
			return errStale
		}
		batch, err = s.unchanged(ctx, items)
		if err != nil {
			return err
		}
	}
}

func (s *Sweeper) deleteTogether(ctx context.Context, items []client.Item, before int64) error {
	txn := client.NewTxn().Counted()
	for _, item := range items {
		txn.Delete(item.Key, client.If(client.ModifiedAt(item.Modified)))
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := s.Client.Commit(ctx, txn.IfCommitTime(client.Before(before)))
	if err == nil {
		s.Expired.Add(uint64(len(items)))
	}
	return err
}

// unchanged returns the items that a new scan still finds.
func (s *Sweeper) unchanged(ctx context.Context, items []client.Item) ([]client.Item, error) {
	page, err := s.scan(ctx, keys.Span{Start: items[0].Key, End: keys.Next(items[len(items)-1].Key)})
	modified := map[string]int64{}
	for _, item := range page.Items {
		modified[string(item.Key)] = item.Modified
	}
	return slices.DeleteFunc(items, func(item client.Item) bool { return modified[string(item.Key)] != item.Modified }), err
}
