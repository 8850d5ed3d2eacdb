package rows

import (
	"context"
	"iter"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

// Deleted yields the keys of a span that were deleted from one timestamp through another, each as it was just before its last such
// delete. No read at one timestamp gives that, since each range has its own for a span delete, and is written until then.
func Deleted(ctx context.Context, c *client.Client, span keys.Span, from, through int64) iter.Seq2[client.Item, error] {
	eachChange := func(previous bool, fn func(client.Change) bool) error {
		for batch, err := range c.Watch(ctx, span.Start, span.End, client.WatchOptions{After: max(from-1, 1), Previous: previous}) {
			if err != nil {
				return err
			}
			for _, change := range batch.Changes {
				if change.Modified > through || !fn(change) {
					return nil
				}
			}
			if batch.Checkpoint >= through {
				break
			}
		}
		return nil
	}
	return func(yield func(client.Item, error) bool) {
		lastDelete := make(map[string]int64) // of the keys that were put meanwhile, which alone can be deleted twice
		err := eachChange(false, func(change client.Change) bool {
			if last, put := lastDelete[string(change.Key)]; !change.Deleted {
				lastDelete[string(change.Key)] = last
			} else if put {
				lastDelete[string(change.Key)] = change.Modified
			}
			return true
		})
		if err == nil {
			err = eachChange(true, func(change client.Change) bool {
				return !change.Deleted || change.Previous == nil || change.Modified < lastDelete[string(change.Key)] || yield(*change.Previous, nil)
			})
		}
		if err != nil {
			yield(client.Item{}, err)
		}
	}
}
