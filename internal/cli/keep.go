package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
)

func newRangeKeep() *cobra.Command {
	return dataCommand(&cobra.Command{
		Use:   "keep KEY NODE",
		Short: "End the dispute of the range that holds KEY, in favor of its replica on NODE",
		Long: `End the dispute of the range that holds KEY, in favor of its replica on NODE.
The range serves again, and the replicas that may differ from that one are rebuilt
from it. Each first writes its data to its folder store/diverged. So bring back
any node that is away first, or declare it gone.

NODE is an address, an ID or a machine's name. An empty KEY names the first range.`,
	}, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		node, err := s.findNode(ctx, []string{string(args[1])}, admin.Find)
		if err != nil {
			return err
		}
		r, err := c.Describe(ctx, args[0])
		if err != nil {
			return err
		}
		if !r.Disputed {
			return fmt.Errorf("%w: range %d is not disputed", client.ErrRefused, r.ID)
		}
		if err := c.KeepReplica(ctx, args[0], node.Store); err != nil {
			return err
		}
		return s.printApplied(map[string]any{"id": r.ID, "kept": node.Addr}, "Range %d serves again, from its replica on %s.", r.ID, node.Addr)
	})
}
