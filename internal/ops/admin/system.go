package admin

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
)

// System calls a method of the system keyspace's service, on the first endpoint that answers.
func System[Request, Response any](ctx context.Context, c *Client, method func(seampb.SystemClient, context.Context, Request, ...grpc.CallOption) (Response, error), req Request) (resp Response, _ error) {
	addr, err := c.firstToAnswer(ctx)
	if err != nil {
		return resp, err
	}
	return call(c, addr, func(conn *grpc.ClientConn) (Response, error) { return method(seampb.NewSystemClient(conn), ctx, req) })
}

// firstToAnswer returns an endpoint that can read the system keyspace.
func (c *Client) firstToAnswer(ctx context.Context) (string, error) {
	return callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (string, error) {
		_, err := seampb.NewSystemClient(conn).GetSettings(ctx, &seampb.GetSettingsRequest{})
		return strings.TrimPrefix(conn.Target(), scheme), err
	})
}
