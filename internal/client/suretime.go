package client

import (
	"context"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// SureTime is [Client.Now] for a client that runs inside a node. It fails while the node's clock may be behind by any amount.
func SureTime(ctx context.Context, c *Client) (int64, error) {
	own, err := c.config.Local.Routes(ctx, &seampb.RoutesRequest{Limit: 1})
	if err != nil {
		return 0, fmt.Errorf("%w: %v", ErrUnavailable, err)
	} else if own.Now == 0 {
		return 0, fmt.Errorf("%w: the node has not heard the cluster's time", ErrUnavailable)
	}
	return c.Now(), nil
}
