package client

import (
	"context"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
)

// ClusterVersion returns the version that the cluster runs at, or 0 if the node that answers is too old to say.
func ClusterVersion(ctx context.Context, c *Client) (uint32, error) {
	nodes := c.nodes.inOrder(0)
	resp, failures := hedge.First(ctx, len(nodes), hedgeAfter, func(ctx context.Context, i int) (*seampb.RoutesResponse, error) {
		resp, err := nodes[i].routes(ctx, &seampb.RoutesRequest{Limit: 1})
		if err == nil && len(resp.Routes) == 0 {
			err = fmt.Errorf("%s knows no range yet", nodes[i].addr)
		}
		return resp, err
	})
	if failures != nil {
		return 0, fmt.Errorf("%w: %v", ErrUnavailable, failures[0])
	}
	return resp.Version, nil
}
