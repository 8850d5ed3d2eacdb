package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// digestWithin is how long a voter has to read one range.
const digestWithin = 30 * time.Second

// ErrUnreadable means that a store may have the last copy of some key.
var ErrUnreadable = errors.New("no other voter can read all of it")

// Readable returns nil if each range that holds some spans has a voter, besides a store, that can supply its data.
// A damaged store votes though it may have lost keys, and says only that it drains. So one that drains must read them all.
func (c *Client) Readable(ctx context.Context, without uint64, spans []keys.Span, tiling *inquiry.Tiling) error {
	if len(spans) == 0 {
		return nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	draining := map[uint64]string{}
	for _, n := range status.Nodes {
		if n.Draining {
			draining[n.Store] = n.Addr
		}
	}
	for _, span := range spans {
		ranges, err := tiling.Ranges(span)
		if err != nil {
			return err
		}
		for _, r := range ranges {
			d := r.Route.Range
			others := slices.DeleteFunc(d.Voters(), func(store uint64) bool { return store == without || slices.Contains(r.Behind, store) })
			if !slices.ContainsFunc(others, func(store uint64) bool { return draining[store] == "" }) &&
				!slices.ContainsFunc(others, func(store uint64) bool { return c.reads(ctx, draining[store], d.Span().Intersect(span)) }) {
				return fmt.Errorf("range %d: %w", d.Id, ErrUnreadable)
			}
		}
	}
	return nil
}

func (c *Client) reads(ctx context.Context, addr string, span keys.Span) bool {
	ctx, cancel := context.WithTimeout(ctx, digestWithin)
	defer cancel()
	resp, err := c.Read(ctx, addr, &seampb.Read{Key: span.Start, End: span.End, Mode: seampb.Read_RECENT, Shape: seampb.Read_DIGEST})
	return err == nil && len(resp.Resume) == 0
}
