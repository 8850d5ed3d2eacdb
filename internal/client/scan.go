package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
)

// Page is the result of a scan: the state of its keys at one timestamp.
type Page struct {
	Items     []Item
	Timestamp int64
	// More says that the Limit was reached and that Next is the next key. To go
	// on in the same snapshot, scan from Next [AtConfirmed] Timestamp.
	// In [Reverse], Next is the end to give the next scan.
	More bool
	Next []byte
}

// Scan reads the keys of a span in order, as one snapshot. A current scan is
// linearizable: the keys that it covers were all as it shows them at one instant
// during the call. That may hold back writes to the span for some milliseconds,
// which a [Snapshot] scan never does.
// Without a [Limit] the whole span is held in memory; see [Client.Iterate].
func (c *Client) Scan(ctx context.Context, start, end []byte, options ...ReadOption) (Page, error) {
	var page Page
	s, o, err := c.newScan(ctx, aScan, start, end, options)
	if err != nil {
		return page, err
	}
	var parts [][]*seampb.Item
	s.Begin = func() { parts = nil }
	s.Take = func(resp *seampb.Response) bool {
		parts = append(parts, resp.Items)
		return true
	}
	limit := o.limit
	if limit > 0 {
		s.Want = min(limit, math.MaxInt32-1) + 1 // the extra one is Next
	}
	if err := s.Run(); err != nil {
		return Page{}, err
	}
	page.Items, page.Timestamp = itemsOf(parts...), s.Timestamp
	if limit > 0 && len(page.Items) > limit {
		page.Items, page.More, page.Next = page.Items[:limit], true, page.Items[limit].Key
		if o.reverse {
			page.Next = keys.Next(page.Next)
		}
	}
	return page, nil
}

// Count returns the number of keys in a span, and the timestamp at which it had
// that many.
func (c *Client) Count(ctx context.Context, start, end []byte, options ...ReadOption) (count, timestamp int64, err error) {
	s, _, err := c.newScan(ctx, aCount, start, end, options)
	if err != nil {
		return 0, 0, err
	}
	s.Shape, s.Reverse = seampb.Read_COUNT, false
	s.Begin = func() { count = 0 }
	s.Take = func(resp *seampb.Response) bool {
		count += int64(resp.Count)
		return true
	}
	if err := s.Run(); err != nil {
		return 0, 0, err
	}
	return count, s.Timestamp, nil
}

// Pages yields a span in order, as one snapshot, in pages of a size that suits
// the cluster, so that only a few are in memory at once. There is at least one,
// and any may be empty; More and Next are not set. An error is the last thing
// yielded. It is [ErrTooOld] if the loop outlasts the kept history.
// Its timestamp is as with [ForPaging].
func (c *Client) Pages(ctx context.Context, start, end []byte, options ...ReadOption) iter.Seq2[Page, error] {
	return Stream(ctx, c, start, end, append(slices.Clip(options), ForPaging())...)
}

// Stream is for Seam's own services. It is [Client.Pages], whose timestamp is as that of [Client.Scan].
func Stream(ctx context.Context, c *Client, start, end []byte, options ...ReadOption) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		ctx := sharingTimeout(ctx)
		s, o, err := c.newScan(ctx, aScan, start, end, options)
		if err != nil {
			yield(Page{}, err)
			return
		}
		s.Want, s.Streaming, s.Fresh = min(o.limit, math.MaxInt32), true, true
		yielded := 0
		s.Begin = func() {}
		s.Take = func(resp *seampb.Response) bool {
			retryTimeOf(ctx).renew() // each page has a timeout of its own
			items := resp.Items
			if s.Want > 0 {
				items = items[:min(len(items), s.Want-yielded)]
			}
			yielded += len(items)
			return len(items) == 0 || yield(Page{Items: itemsOf(items), Timestamp: s.Timestamp}, nil)
		}
		if err := s.Run(); err != nil {
			yield(Page{}, err)
		} else if yielded == 0 {
			yield(Page{Timestamp: s.Timestamp}, nil)
		}
	}
}

// Iterate is [Client.Pages], one item at a time. With a [Limit] it involves only the ranges that it reads.
func (c *Client) Iterate(ctx context.Context, start, end []byte, options ...ReadOption) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for page, err := range Stream(ctx, c, start, end, options...) {
			if err != nil {
				yield(Item{}, err)
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

func itemsOf(parts ...[]*seampb.Item) (items []Item) {
	count := 0
	for _, part := range parts {
		count += len(part)
	}
	items = slices.Grow(items, count)
	for _, part := range parts {
		for _, item := range part {
			items = append(items, itemOf(item.Key, item))
		}
	}
	return items
}

func (c *Client) newScan(ctx context.Context, kind *callKind, start, end []byte, options []ReadOption) (*scan.Scan, readOptions, error) {
	span, err := spanOf(start, end)
	o := readOptionsOf(options)
	via := scanner{c: c, ctx: sharingTimeout(ctx), target: o.target, covering: o.covering, coveredAt: o.coveredAt}
	s := &scan.Scan{
		Cluster: via, OrCovering: via.orCovering, Span: span, Shape: seampb.Read_SCAN, Reverse: o.reverse,
		Mode: o.mode, Timestamp: o.timestamp, Confirmed: o.confirmed, Snapshot: o.snapshot, Fresh: o.covering || o.forPaging, Optimistic: true,
	}
	// Items are not worth fetching from another zone to save an entry.
	s.Nearby = o.target.addr != "" || o.mode == seampb.Read_RECENT || !o.target.leader && kind != aCount && c.config.Zone != ""
	s.Partial = kind != aCount && o.limit > 0 && !o.forPaging
	if o.keysOnly {
		s.Shape = seampb.Read_KEYS
	}
	return s, o, cmp.Or(err, o.check(kind))
}

// Span is the keys from Start up to End. An empty End is the end of the keyspace.
type Span struct{ Start, End []byte }

// Instant returns a timestamp that describes the spans as they all were at one
// instant during the call. Reads of them [AtConfirmed] it are together one
// linearizable read. It costs what a current scan does, less the data. If all the spans
// are empty, it asks only the range where the first is, and waits for no transaction.
func (c *Client) Instant(ctx context.Context, spans ...Span) (int64, error) {
	return c.instant(ctx, spans, false)
}

// CoveringInstant is [Client.Instant], with a timestamp that is also [Covering].
func (c *Client) CoveringInstant(ctx context.Context, spans ...Span) (int64, error) {
	return c.instant(ctx, spans, true)
}

func (c *Client) instant(ctx context.Context, spans []Span, covering bool) (int64, error) {
	var checked []keys.Span
	for _, s := range spans {
		span, err := spanOf(s.Start, s.End)
		if err != nil {
			return 0, err
		}
		if !span.Empty() {
			checked = append(checked, span)
		}
	}
	via := scanner{c: c, ctx: sharingTimeout(ctx), target: target{leader: true}, covering: covering}
	if len(checked) == 0 { // the timestamp must still be a real one
		key := []byte{0}
		if len(spans) > 0 {
			key = bytes.Clone(spans[0].Start[:min(len(spans[0].Start), MaxKeySize)])
		}
		checked, via.passesHolds = append(checked, keys.Only(key)), true
	}
	return scan.Instant(via, covering, checked...)
}
