package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

// addRequestIDFlag returns what the flags say, once they are parsed.
func addRequestIDFlag(cmd *cobra.Command) func() client.WriteOption {
	id := new(string)
	const usage = "an `ID` under which the write applies once, however often the command is run"
	// --request-id and --request-date are off by default, for the reasons at client.RequestID and
	// client.DatedRequestID (journal/decisions/exactly-once.md, journal/decisions/request-ids.md).
	cmd.Flags().Func("request-id", usage, func(text string) error {
		if *id = text; text == "" { // a variable that was never set must not let the write apply twice
			return errors.New("a request ID cannot be empty")
		}
		return nil
	})
	date := addRequestDateFlag(cmd, "a repeat that comes too late then does not apply, and exits with 4")
	return func() client.WriteOption {
		switch {
		case cmd.Flags().Changed("request-date"):
			return client.DatedRequestID(*id, *date)
		case cmd.Flags().Changed("request-id"):
			return client.RequestID(*id)
		}
		return client.WriteOption{}
	}
}

func addRequestDateFlag(cmd *cobra.Command, effect string) *int64 {
	date := new(int64)
	cmd.Flags().Func("request-date", "the `TS` at which the ID was made, in Unix nanoseconds; "+effect, func(text string) (err error) {
		*date, err = parseTimestamp(text)
		return err
	})
	return date
}

func newPut() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "put KEY [VALUE]",
		Short:   "Set a key's value",
		Long:    "Set a key's value. If a condition does not hold, change nothing and exit with 3.",
		Example: "  seam put greeting hello\n  seam put greeting goodbye --if-value hello\n  seam put logo --stdin < logo.png",
	}
	id := addRequestIDFlag(cmd)
	stdin := cmd.Flags().Bool("stdin", false, "read the value from standard input")
	ifAbsent := cmd.Flags().Bool("if-absent", false, "only if the key does not exist")
	ifValue := cmd.Flags().String("if-value", "", "only if the key holds `OLD`")
	cmd.MarkFlagsMutuallyExclusive("if-absent", "if-value")
	var value []byte
	cmd.PreRunE = func(_ *cobra.Command, args []string) (err error) {
		if *stdin == (len(args) == 2) {
			return invalid(errors.New(`give either a VALUE or --stdin (see "seam put --help")`))
		} else if *stdin { // before the timeout begins, which is for the cluster
			value, err = io.ReadAll(cmd.InOrStdin())
		}
		return err
	}
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		key := args[0]
		if !*stdin {
			value = args[1]
		}
		op := client.OpPut(key, value, id())
		if *ifAbsent {
			op = client.OpPutIfAbsent(key, value, id())
		} else if cmd.Flags().Changed("if-value") {
			old, err := bytesOf(cmd, *ifValue)
			if err != nil {
				return err
			}
			op = client.OpCompareAndSwap(key, old, value, id())
		}
		r, err := c.Do(ctx, op)
		switch {
		case errors.Is(err, client.ErrConditionFailed) && !r.Found:
			return fmt.Errorf("%w: key %q does not exist", client.ErrConditionFailed, key)
		case errors.Is(err, client.ErrConditionFailed) && *ifAbsent:
			return fmt.Errorf("%w: key %q exists", client.ErrConditionFailed, key)
		case errors.Is(err, client.ErrConditionFailed):
			return fmt.Errorf("%w: key %q holds another value", client.ErrConditionFailed, key)
		case err != nil:
			return err
		}
		return s.printApplied(map[string]any{"key": keys.Escape(key), "timestamp": stamp(r.Timestamp)}, "OK")
	})
}

func newDel() *cobra.Command {
	cmd := &cobra.Command{Use: "del KEY", Short: "Delete a key, if it exists"}
	id := addRequestIDFlag(cmd)
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		r, err := c.Delete(ctx, args[0], id())
		if err != nil {
			return err
		}
		return s.printApplied(map[string]any{"key": keys.Escape(args[0]), "deleted": r.Found, "timestamp": stamp(r.Timestamp)}, "OK")
	})
}

func newAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add KEY N",
		Short:   "Add N to a counter, and print the new total",
		Long:    "Add N to a counter, and print the new total. A counter is decimal text, and 0 if absent.",
		Example: "  seam add balance 100\n  seam add balance -30 --min 0 --request-id payment-17 --request-date $made",
	}
	id := addRequestIDFlag(cmd)
	floor := cmd.Flags().String("min", "", "if the total would be below `M`, change nothing and exit with 3")
	ceiling := cmd.Flags().String("max", "", "if the total would be above `M`, change nothing and exit with 3")
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		delta, err := parseNumber(string(args[1]))
		if err != nil {
			return err
		}
		options := []client.WriteOption{id()}
		if cmd.Flags().Changed("min") {
			least, err := parseNumber(*floor)
			if err != nil {
				return err
			}
			options = append(options, client.Floor(least))
		}
		if cmd.Flags().Changed("max") {
			most, err := parseNumber(*ceiling)
			if err != nil {
				return err
			}
			options = append(options, client.Ceiling(most))
		}
		r, err := c.Add(ctx, args[0], delta, options...)
		if errors.Is(err, client.ErrAboveCeiling) {
			return exitError{exitNo, fmt.Errorf("key %q holds %d, and adding %d would leave it above the maximum of %s", args[0], r.Total, delta, *ceiling)}
		}
		if errors.Is(err, client.ErrBelowFloor) {
			return exitError{exitNo, fmt.Errorf("key %q holds %d, and adding %d would leave it below the minimum of %s", args[0], r.Total, delta, *floor)}
		}
		if err != nil {
			return err
		}
		return s.printApplied(map[string]any{"key": keys.Escape(args[0]), "total": r.Total, "timestamp": stamp(r.Timestamp)}, "%d", r.Total)
	})
}
