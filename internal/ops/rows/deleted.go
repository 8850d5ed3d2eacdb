package rows

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

// Deleted yields the values that the keys of a span lost to deletes, from one timestamp through another. A key's are neighbors,
// the latest first. No read at one timestamp gives that, since each range has its own for a span delete, and is written until then.
func Deleted(ctx context.Context, c *client.Client, span keys.Span, from, through int64) iter.Seq2[Row, error] {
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
	return func(yield func(Row, error) bool) {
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
			lost := make(map[string][]Row)
			err = eachChange(true, func(change client.Change) bool {
				if !change.Deleted {
					return true
				}
				key := string(change.Key)
				if change.Previous != nil {
					row := Row{Item: *change.Previous, DeletedAt: change.Modified}
					row.Key, row.Value = bytes.Clone(change.Key), bytes.Clone(row.Value)
					lost[key] = append(lost[key], row)
				}
				if change.Modified < lastDelete[key] {
					return true
				}
				defer delete(lost, key)
				return !slices.ContainsFunc(latestFirst(lost[key]), func(row Row) bool { return !yield(row, nil) })
			})
		}
		if err != nil {
			yield(Row{}, err)
		}
	}
}

// latestFirst orders the values that one key has lost, given the earliest first.
// It leaves out one that was put back and deleted again, since the later loss includes it.
func latestFirst(lost []Row) []Row {
	if len(lost) < 2 {
		return lost
	}
	slices.Reverse(lost)
	created := make(map[int64]bool, len(lost))
	for _, row := range lost {
		created[row.Created] = true
	}
	return slices.DeleteFunc(lost, func(row Row) bool { return created[row.revivedAt()] })
}
