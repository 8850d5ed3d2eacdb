package etcdapi

import (
	"context"

	"github.com/seamkv/seam/client"
)

// A step is a call that takes one operation on one key.
type step[Response any] struct {
	op      client.Op
	respond func(context.Context, client.Result, error) (Response, error)
}

func (st step[Response]) run(ctx context.Context, c *client.Client) (Response, error) {
	result, err := c.Do(ctx, st.op)
	return st.respond(ctx, result, err)
}
