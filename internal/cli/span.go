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
