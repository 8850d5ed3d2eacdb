package cli

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

func newDelRange() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "del-range START END",
		Short: "Delete the keys from START up to END",
		Long: `Delete the keys from START up to but not including END, and say how many there were.
They go all at once, so a read just before the timestamp that --json prints has them all.

With --request-id, or if the span has over a thousand ranges, each range is deleted at a
timestamp of its own. These then run from "first_timestamp" to "timestamp".

An empty START needs --from-start, and an empty END --to-end, so that a variable
that was never set cannot erase everything.`,
		Example: "  seam del-range journal/2023/ journal/2024/\n  seam del-range --prefix journal/2024/\n  seam del-range journal/2031/ '' --to-end",
	}
	id := addRequestIDFlag(cmd)
	open := addOpenBounds(cmd)
	cmd.PreRunE = func(_ *cobra.Command, args []string) error { return open(args) }
	var bounds spanArgs
	return bounds.takeSpan(dataCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		span := bounds.span(args)
		var deleted atomic.Int64
		var uncounted atomic.Bool
		// A range does not visit the keys that it deletes, so they are counted in its history.
		count := func(p client.Piece) {
			n, _, err := c.Count(ctx, p.Start, p.End, client.AtConfirmed(p.Timestamp-1))
			if deleted.Add(n); err != nil {
				uncounted.Store(true)
			}
		}
		first, last, err := deleteSpan(ctx, c, span, id(), cmd.Flags().Changed("request-id") || cmd.Flags().Changed("request-date"), count)
		if err != nil {
			return err
		}
		result := map[string]any{
			"start": keys.Escape(span.Start), "end": keys.Escape(span.End), "first_timestamp": stamp(first), "timestamp": stamp(last), "deleted": deleted.Load(),
		}
		if uncounted.Load() {
			result["deleted"] = nil
			return s.printApplied(result, "deleted the span, but could not count its keys")
		}
		return s.printApplied(result, "deleted %s", plural(int(deleted.Load()), "key"))
	}))
}

// deleteSpan gives the whole span one timestamp if it can, so that one state has all that was deleted. A request ID
// belongs to the span's start, and names its pieces.
func deleteSpan(ctx context.Context, c *client.Client, span keys.Span, id client.WriteOption, named bool, gone func(client.Piece)) (first, last int64, _ error) {
	if !named && !span.Empty() {
		ranges, err := c.Ranges(ctx, span.Start, span.End)
		if err != nil {
			return 0, 0, err
		}
		if len(ranges) <= client.MostRangesToLock {
			r, err := c.Commit(ctx, client.NewTxn().DeleteSpan(span.Start, span.End, client.FromStart(), client.ToEnd()))
			if err == nil {
				gone(client.Piece{Start: span.Start, End: span.End, Timestamp: r.Timestamp})
			}
			if !errors.Is(err, client.ErrInvalid) { // which it is if its ranges' bounds do not fit in a commit
				return r.Timestamp, r.Timestamp, err
			}
		}
	}
	var mu sync.Mutex
	first = math.MaxInt64
	last, err := c.DeleteSpan(ctx, span.Start, span.End, client.FromStart(), client.ToEnd(), id, client.EachPiece(func(p client.Piece) error {
		gone(p)
		mu.Lock()
		defer mu.Unlock()
		first = min(first, p.Timestamp)
		return nil
	}))
	return min(first, last), last, err
}
