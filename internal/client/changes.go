package client

import (
	"context"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// ReadChanges is for Seam's own commands. It takes a read of CHANGES to any replica, and returns one page.
func (c *Client) ReadChanges(ctx context.Context, read *seampb.Read) (*seampb.Changes, error) {
	return c.readChanges(ctx, read, target{})
}

func (c *Client) readChanges(ctx context.Context, read *seampb.Read, to target) (*seampb.Changes, error) {
	resp, err := c.newRead(ctx, read, to).wait()
	if err == nil && resp.Changes == nil {
		err = fmt.Errorf("%w: the node gave no page of changes", ErrUnavailable)
	}
	return resp.GetChanges(), err
}
