package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
)

// A spanArgs is a command's START and END, or its one PREFIX.
type spanArgs struct{ prefix bool }

// takeSpan must come after the command has been made a client command.
func (a *spanArgs) takeSpan(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().BoolVar(&a.prefix, "prefix", false, "take one argument, and mean every key that begins with it")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if !a.prefix {
			return usageArgs(cmd, args)
		} else if len(args) != 1 || args[0] == "" {
			return errors.New("--prefix needs one argument, which is not empty")
		}
		return nil
	}
	return cmd
}

func (a *spanArgs) span(args [][]byte) keys.Span {
	if a.prefix {
		return keys.Prefix(args[0])
	}
	return keys.Span{Start: args[0], End: args[1]}
}

// addOpenBounds is for a command that deletes. It returns the check of its arguments, of which a prefix has only one.
func addOpenBounds(cmd *cobra.Command) func(args []string) error {
	// Both are off by default, for the reason at client.FromStart.
	fromStart := cmd.Flags().Bool("from-start", false, "let an empty START mean the start of the keyspace")
	toEnd := cmd.Flags().Bool("to-end", false, "let an empty END mean the end of the keyspace")
	return func(args []string) error {
		switch {
		case len(args) < 2:
		case args[0] == "" && !*fromStart:
			return invalid(errors.New("START is empty, so nothing was deleted; to delete from the start of the keyspace, add --from-start"))
		case args[1] == "" && !*toEnd:
			return invalid(errors.New("END is empty, so nothing was deleted; to delete up to the end of the keyspace, add --to-end"))
		}
		return nil
	}
}
