package cli

import (
	"context"
	"errors"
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
Each range is deleted atomically, but not all at once.

An empty START needs --from-start, and an empty END --to-end, so that a variable
that was never set cannot erase everything.`,
		Example: "  seam del-range journal/2023/ journal/2024/\n  seam del-range --prefix journal/2024/\n  seam del-range journal/2031/ '' --to-end",
	}
	id := addRequestIDFlag(cmd)
	// Both are off by default, for the reason at client.FromStart.
	fromStart := cmd.Flags().Bool("from-start", false, "let an empty START mean the start of the keyspace")
	toEnd := cmd.Flags().Bool("to-end", false, "let an empty END mean the end of the keyspace")
	var bounds spanArgs
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		switch {
		case bounds.prefix:
		case args[0] == "" && !*fromStart:
			return invalid(errors.New("START is empty, so nothing was deleted; to delete from the start of the keyspace, add --from-start"))
		case args[1] == "" && !*toEnd:
			return invalid(errors.New("END is empty, so nothing was deleted; to delete up to the end of the keyspace, add --to-end"))
		}
		return nil
	}
	return bounds.takeSpan(dataCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		span := bounds.span(args)
		var deleted atomic.Int64
		var uncounted atomic.Bool
		// A range does not visit the keys that it deletes, so they are counted in its history.
		count := client.EachPiece(func(p client.Piece) error {
			n, _, err := c.Count(ctx, p.Start, p.End, client.AtConfirmed(p.Timestamp-1))
			if deleted.Add(n); err != nil {
				uncounted.Store(true)
			}
			return nil
		})
		ts, err := c.DeleteSpan(ctx, span.Start, span.End, client.FromStart(), client.ToEnd(), id(), count)
		if err != nil {
			return err
		}
		result := map[string]any{"start": keys.Escape(span.Start), "end": keys.Escape(span.End), "timestamp": stamp(ts), "deleted": deleted.Load()}
		if uncounted.Load() {
			result["deleted"] = nil
			return s.printApplied(result, "deleted the span, but could not count its keys")
		}
		return s.printApplied(result, "deleted %s", plural(int(deleted.Load()), "key"))
	}))
}
