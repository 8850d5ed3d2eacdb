package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

func newTransfer() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "transfer FROM TO N",
		Short: "Move N from one counter to another, atomically",
		Long: `Move N from one counter to another. Both change or neither does, wherever they are.
A counter is decimal text, and 0 if absent.

Repeated with the same --request-id, it changes nothing and gives the first answer,
even if that was no. Save the time at which you made the ID, and give it each time as
--request-date: without that, a repeat after request.keep pays again.`,
		Example: "  seam transfer balance/alice balance/bob 70 --min 0 --request-id rent-2027-01 --request-date $made",
	}
	id := addRequestIDFlag(cmd)
	floor := cmd.Flags().String("min", "", "if FROM would be left below `M`, change nothing and exit with 3")
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		from, to := args[0], args[1]
		amount, err := parseNumber(string(args[2]))
		switch {
		case err != nil:
			return err
		case amount < 0:
			return invalid(errors.New("the amount is negative: exchange FROM and TO"))
		case string(from) == string(to):
			return invalid(errors.New("FROM and TO are the same key"))
		}
		var options []client.WriteOption
		if cmd.Flags().Changed("min") {
			least, err := parseNumber(*floor)
			if err != nil {
				return err
			}
			options = append(options, client.Floor(least))
		}
		r, err := c.Commit(ctx, client.NewTxn().Transfer(from, to, amount, options...), id())
		replay := ""
		if r.Replayed {
			replay = " (a replay of the first answer to this request ID)"
		}
		if leg, ok := errors.AsType[*client.LegError](err); ok && leg.Err == client.ErrBelowFloor {
			return exitError{exitNo, fmt.Errorf("key %q holds %d, and taking %d would leave it below the minimum of %s%s", from, leg.Total, amount, *floor, replay)}
		} else if ok {
			return fmt.Errorf("key %q: %w%s", leg.Key, leg.Err, replay)
		} else if err != nil {
			return err
		}
		return s.printApplied(map[string]any{
			"from": keys.Escape(from), "to": keys.Escape(to), "amount": amount, "timestamp": stamp(r.Timestamp), "replayed": r.Replayed,
		}, "OK%s", replay)
	})
}
