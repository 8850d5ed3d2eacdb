package client

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
)

type adminKey struct{}

// AsAdmin marks the requests made with a context as an operator's, which a restored cluster serves
// before "seam open". With TLS they also need an admin's certificate. An application should not use it.
func AsAdmin(ctx context.Context) context.Context { return context.WithValue(ctx, adminKey{}, true) }

func isAdmin(ctx context.Context) bool { return ctx.Value(adminKey{}) != nil }

// AskLeader is for Seam's own commands. It takes a range operation, a load or a read to the leader of its key's range.
func (c *Client) AskLeader(ctx context.Context, req *seampb.Request) (*seampb.Response, error) {
	k := c.newCall(ctx)
	k.req.RangeOp, k.req.Write, k.req.Read, k.target = req.RangeOp, req.Write, req.Read, target{leader: true}
	return k.wait()
}
