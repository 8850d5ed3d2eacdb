package client

import (
	"context"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// System reads and updates the system keyspace. Only a node's own client may.
func (c *Client) System(ctx context.Context, op *seampb.SystemOp) ([]*seampb.SystemRecord, error) {
	k := c.newCall(ctx)
	k.req.RangeOp, k.target = &seampb.RangeOp{Kind: seampb.RangeOp_SYSTEM, System: op}, target{leader: true}
	resp, err := k.wait()
	return resp.GetSystem(), err
}

// CoveringTimestamp returns one that is no earlier than any acknowledged write.
func (c *Client) CoveringTimestamp(ctx context.Context) (int64, error) {
	s := scanner{c: c, ctx: ctx, target: target{leader: true}, covering: true, passesHolds: true}
	resp, err := s.newRead(ctx, &seampb.Read{Shape: seampb.Read_BOUNDS, End: keys.Next(nil), Fresh: true}).wait()
	if _, uncovered := err.(scan.Uncovered); uncovered {
		return 0, fmt.Errorf("%w: %s", ErrUnavailable, errNoMarks.Message)
	}
	return resp.GetTimestamp(), err
}

// ReadBounds has every range answer at a timestamp, or its stores answer for it. None then commits a write at or before it.
func (c *Client) ReadBounds(ctx context.Context, at int64) error {
	return ReadBoundsOf(ctx, c, at, CloseIdle(ctx, c, keys.Span{}, at, at).Runs().Rest(keys.Span{})...)
}

// ReadBoundsOf is for Seam's own commands. It has each range of some spans answer at a timestamp, which its log then closes.
func ReadBoundsOf(ctx context.Context, c *Client, at int64, spans ...keys.Span) error {
	return c.readBounds(ctx, at, false, spans)
}

// ReadOpenBoundsOf is for Seam's own commands. It is ReadBoundsOf, but fails if a range is closed for a restore.
func ReadOpenBoundsOf(ctx context.Context, c *Client, at int64, spans ...keys.Span) error {
	return c.readBounds(ctx, at, true, spans)
}

func (c *Client) readBounds(ctx context.Context, at int64, ifOpen bool, spans []keys.Span) error {
	s := scanner{c: c, target: target{leader: true}, passesHolds: true}
	w := walk{c: c, width: maxWidth, take: func(keys.Span, *seampb.Response) bool { return true }}
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		return s.newRead(ctx, &seampb.Read{Key: piece.Start, End: piece.End, Shape: seampb.Read_BOUNDS, Mode: seampb.Read_AT, Timestamp: at, Confirmed: true, IfOpen: ifOpen}).wait()
	}
	return w.run(ctx, spans...)
}
