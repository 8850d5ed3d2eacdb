package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/client"
)

const requestStatusHelp = `Say what became of a request ID, and change nothing. Give --transaction for a transfer or
a transaction, or --key for a put, an add, a del, or the START of a del-range. Each kind
keeps its IDs in its own place, and only that place is searched.

It prints applied, declined, absent, partial or unknown. Only "applied" exits with 0.
An absent request may still be on its way, so to settle a payment, repeat it.`

func newRequestStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "request-status ID",
		Short:   "Say what became of a request ID",
		Long:    requestStatusHelp,
		Example: "  seam request-status rent-2027-01 --transaction\n  seam request-status payment-17 --key balance",
	}
	transaction := cmd.Flags().Bool("transaction", false, "ask about a transfer or a transaction")
	key := cmd.Flags().String("key", "", "ask about a write to this `KEY`")
	date := addRequestDateFlag(cmd, "an ID that may have been forgotten is then unknown, and never absent")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *transaction == cmd.Flags().Changed("key") || !*transaction && *key == "" {
			return invalid(errors.New("give either --transaction, for a transfer or a transaction, or the --key of any other write"))
		}
		return nil
	}
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		id := client.RequestID(string(args[0]))
		if *date != 0 {
			id = client.DatedRequestID(string(args[0]), *date)
		}
		written, err := bytesOf(cmd, *key)
		if err != nil {
			return err
		}
		var status client.RequestStatus
		absent := "no transaction has this ID; for a put, an add or a del, give its --key"
		if *transaction {
			status, err = c.TransactionStatus(ctx, id)
		} else {
			absent = "no write to this key has this ID"
			status, err = c.RequestStatus(ctx, written, id)
		}
		if err != nil {
			return err
		}
		state := strings.ToLower(status.State.String())
		if err := s.print(map[string]any{"state": state, "timestamp": stamp(status.Timestamp)}, "%s", state); err != nil {
			return err
		}
		return map[client.RequestState]error{
			client.RequestDeclined: exitError{exitNo, errors.New("the request was declined")},
			client.RequestAbsent:   exitError{exitNo, errors.New(absent)},
			client.RequestPartial:  exitError{exitUnknown, errors.New("only a part of the span is deleted; repeat the request to finish it")},
			client.RequestUnknown:  exitError{exitUnknown, errors.New("the cluster cannot tell; check your own records")},
		}[status.State]
	})
}
