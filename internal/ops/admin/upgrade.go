package admin

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
)

// Upgrade makes a rolling upgrade final, through the first node that is in a cluster.
func (c *Client) Upgrade(ctx context.Context) (*seampb.UpgradeResponse, error) {
	addr, err := callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (string, error) {
		_, err := seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
		return strings.TrimPrefix(conn.Target(), scheme), err
	})
	if err != nil {
		return nil, err
	}
	return call(c, addr, func(conn *grpc.ClientConn) (*seampb.UpgradeResponse, error) {
		return seampb.NewAdminClient(conn).Upgrade(ctx, &seampb.UpgradeRequest{})
	})
}
