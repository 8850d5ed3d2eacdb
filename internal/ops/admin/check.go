package admin

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
)

// CheckRange has a key's range, which the node must lead, compare its replicas now. It does not wait for the verdict.
func (c *Client) CheckRange(ctx context.Context, addr string, key []byte) error {
	responses, err := c.exchange(ctx, addr, []*seampb.Request{{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_CHECK, Key: key}}})
	if err == nil && responses[0].Error != nil {
		return &Error{addr, codes.Unavailable, responses[0].Error.Message}
	}
	return err
}
