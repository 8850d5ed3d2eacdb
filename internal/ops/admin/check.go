package admin

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
)

// CheckRange tells a key's range, which the node must lead, that a store's replica differs from that node's.
// It returns once the range's log has that, and does not wait for the verdict.
func (c *Client) CheckRange(ctx context.Context, addr string, key []byte, store uint64) error {
	responses, err := c.exchange(ctx, addr, []*seampb.Request{{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_CHECK, Key: key, Store: store}}})
	if err == nil && responses[0].Error != nil {
		return &Error{addr, codes.Unavailable, responses[0].Error.Message}
	}
	return err
}
