package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
)

// dataCommand is a client command that uses the data client, and whose arguments
// are keys and values.
func dataCommand(cmd *cobra.Command, timeout time.Duration, run func(context.Context, *session, *client.Client, [][]byte) error) *cobra.Command {
	return keyCommand(cmd, timeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		if err := connect(ctx, c); err != nil {
			return err
		}
		return run(ctx, s, c, args)
	})
}

func connect(ctx context.Context, c *client.Client) error {
	if err := c.Connect(ctx); err != nil {
		return errors.New(admin.Plain(strings.TrimPrefix(err.Error(), client.ErrUnavailable.Error()+": ")))
	}
	return nil
}

// keyCommand gives a command its arguments as bytes, and a client that has yet to reach a node.
func keyCommand(cmd *cobra.Command, timeout time.Duration, run func(context.Context, *session, *client.Client, [][]byte) error) *cobra.Command {
	cmd.Flags().Bool("escaped", false, `read \xNN in arguments as a byte, as in the output`)
	return clientCommand(cmd, timeout, func(ctx context.Context, s *session, args []string) (err error) {
		raw := make([][]byte, len(args))
		for i, arg := range args {
			if raw[i], err = bytesOf(cmd, arg); err != nil {
				return err
			}
		}
		c, err := client.New(client.Config{Endpoints: s.endpoints, TLS: s.tls, Insecure: s.insecure})
		if err != nil {
			return err
		}
		defer c.Close()
		return run(client.AsAdmin(ctx), s, c, raw)
	})
}

// bytesOf reads a key or a value from the command line of a dataCommand.
func bytesOf(cmd *cobra.Command, text string) ([]byte, error) {
	if escaped, _ := cmd.Flags().GetBool("escaped"); !escaped {
		return []byte(text), nil
	}
	raw, err := keys.Unescape(text)
	if err != nil {
		return nil, invalid(err)
	}
	return raw, nil
}
