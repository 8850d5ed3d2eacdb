package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/keys"
)

const (
	chunkBytes = 512 << 10
	// How many ranges a scan with no limit begins by reading at once.
	scanWidth = 8
	// How often a scan picks a new timestamp because the history ran out under it.
	scanRestarts = 3
)

// Page is the result of a scan: the state of its keys at one timestamp.
type Page struct {
	Items     []Item
	Timestamp int64
	// More says that the Limit was reached and that Next is the next key. To go
	// on in the same snapshot, scan from Next [AtConfirmed] Timestamp.
	More bool
	Next []byte
}

// Scan reads the keys of a span in order, as one snapshot. A current scan holds
// every write to the keys that it covers that was acknowledged before it began.
// Without a [Limit] the whole span is held in memory; see [Client.Iterate].
func (c *Client) Scan(ctx context.Context, start, end []byte, options ...ReadOption) (Page, error) {
	var page Page
	s, err := c.newScan(start, end, options)
	if err != nil {
		return page, err
	}
	s.begin = func() { page.Items = page.Items[:0] }
	s.take = func(resp *seampb.Response) bool {
		page.Items = appendItems(page.Items, resp.Items)
		return true
	}
	limit := s.options.limit
	if limit > 0 {
		s.want = min(limit, math.MaxInt32-1) + 1 // the extra one is Next
	}
	s.partial = limit > 0 && !s.options.forPaging
	if err := s.run(ctx); err != nil {
		return Page{}, err
	}
	page.Timestamp = s.timestamp
	if limit > 0 && len(page.Items) > limit {
		page.Items, page.More, page.Next = page.Items[:limit], true, page.Items[limit].Key
	}
	return page, nil
}

// Count returns the number of keys in a span, and the timestamp at which it had
// that many.
func (c *Client) Count(ctx context.Context, start, end []byte, options ...ReadOption) (count, timestamp int64, err error) {
	s, err := c.newScan(start, end, options)
	if err != nil {
		return 0, 0, err
	}
	s.shape = seampb.Read_COUNT
	s.begin = func() { count = 0 }
	s.take = func(resp *seampb.Response) bool {
		count += int64(resp.Count)
		return true
	}
	if err := s.run(ctx); err != nil {
		return 0, 0, err
	}
	return count, s.timestamp, nil
}

// Pages yields a span in order, as one snapshot, in pages of a size that suits
// the cluster, so that only a few are in memory at once. There is at least one,
// and any may be empty; More and Next are not set. An error is the last thing
// yielded. It is [ErrTooOld] if the loop outlasts the kept history.
func (c *Client) Pages(ctx context.Context, start, end []byte, options ...ReadOption) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		s, err := c.newScan(start, end, options)
		if err != nil {
			yield(Page{}, err)
			return
		}
		s.want, s.streaming = min(s.options.limit, math.MaxInt32), true
		yielded := 0
		s.begin = func() {}
		s.take = func(resp *seampb.Response) bool {
			items := resp.Items
			if s.want > 0 {
				items = items[:min(len(items), s.want-yielded)]
			}
			yielded += len(items)
			return len(items) == 0 || yield(Page{Items: appendItems(nil, items), Timestamp: s.timestamp}, nil)
		}
		if err := s.run(ctx); err != nil {
			yield(Page{}, err)
		} else if yielded == 0 {
			yield(Page{Timestamp: s.timestamp}, nil)
		}
	}
}

// Iterate is [Client.Pages], one item at a time.
func (c *Client) Iterate(ctx context.Context, start, end []byte, options ...ReadOption) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for page, err := range c.Pages(ctx, start, end, options...) {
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

func appendItems(items []Item, more []*seampb.Item) []Item {
	items = slices.Grow(items, len(more))
	for _, item := range more {
		items = append(items, itemOf(item.Key, item))
	}
	return items
}

// A scan reads a span at one timestamp.
//
// A current scan must find a timestamp no earlier than any acknowledged write.
// It asks the leader of each range for its last one, and then reads all the
// ranges at the largest. The first range is asked for its data as well, which
// is all it takes if the scan ends there.
type scan struct {
	c       *Client
	span    keys.Span
	options readOptions
	shape   seampb.Read_Shape
	want    int // items after which to stop; 0 for all
	// partial: the timestamp need only be current for the keys that are read.
	partial bool
	// streaming: what was taken cannot be taken back.
	streaming bool
	begin     func() // forget all that was taken
	take      func(*seampb.Response) (more bool)

	timestamp int64
	rest      keys.Span // still to be read at timestamp
	taken     atomic.Int64
	done      bool
}

func (c *Client) newScan(start, end []byte, options []ReadOption) (*scan, error) {
	span, err := spanOf(start, end)
	s := &scan{c: c, span: span, options: readOptionsOf(options), shape: seampb.Read_SCAN}
	if s.options.keysOnly {
		s.shape = seampb.Read_KEYS
	}
	if s.options.limit < 0 {
		err = invalid("the limit is negative")
	}
	return s, err
}

func (s *scan) run(ctx context.Context) error {
	if s.span.Empty() {
		// There is nothing to read, but the timestamp must still be a real one.
		s.span.End, s.shape = nil, seampb.Read_BOUNDS
		resp, err := s.ask(ctx, s.span, s.options)
		s.timestamp = resp.GetTimestamp()
		return err
	}
	if s.options.mode == seampb.Read_AT {
		s.restart(s.options.timestamp)
		return s.read(ctx, s.span.End)
	}
	for restarts := 0; ; restarts++ {
		err := s.pickAndRead(ctx, restarts == 0)
		switch {
		case !errors.Is(err, ErrTooOld), s.streaming && s.taken.Load() > 0:
			return err
		case restarts == scanRestarts:
			return fmt.Errorf("%w: the scan outlasted the kept history (%v)", ErrUnavailable, err)
		}
	}
}

// pickAndRead is one attempt at a current or recent scan.
func (s *scan) pickAndRead(ctx context.Context, first bool) error {
	s.restart(0)
	recent := s.options.mode == seampb.Read_RECENT
	if first && (recent || s.partial || s.want == 0 && s.inOneRange()) {
		resp, err := s.ask(ctx, s.span, s.options)
		if err != nil {
			return err
		}
		s.timestamp = resp.Timestamp
		rest, more, err := remainder(s.span, resp)
		if err != nil {
			return err
		}
		// Unless it reached the span's end, other ranges may yet raise the timestamp.
		if !more || recent || !s.streaming {
			if s.rest = rest; !s.absorb(resp) || !more {
				return nil
			}
		}
		if recent {
			return s.read(ctx, s.span.End)
		}
	}
	// Confirm ever more ranges until enough is read, starting over whenever they
	// raise the timestamp.
	unconfirmed := s.span
	for ranges := 4; ; ranges *= 4 {
		part := unconfirmed
		if routes := s.c.routes.Span(part, ranges); s.partial && len(routes) == ranges {
			part = part.Intersect(keys.Span{End: routes[ranges-1].Range.End})
		}
		if err := s.confirm(ctx, part); err != nil {
			return err
		}
		if err := s.read(ctx, part.End); err != nil || s.done {
			return err
		}
		unconfirmed.Start = part.End
	}
}

func (s *scan) inOneRange() bool {
	route := s.c.routes.Lookup(s.span.Start)
	return route == nil || route.Range.Span().Covers(s.span)
}

func (s *scan) restart(timestamp int64) {
	s.timestamp, s.rest, s.done = timestamp, s.span, false
	s.taken.Store(0)
	s.begin()
}

// confirm raises the timestamp to that of every range in part.
func (s *scan) confirm(ctx context.Context, part keys.Span) error {
	latest := s.timestamp
	w := walk{c: s.c, width: maxWidth, relayed: s.options.target.addr == ""}
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		return s.c.readSpan(ctx, piece, seampb.Read_BOUNDS, w.optionsFor(piece, s.options), 0)
	}
	w.take = func(resp *seampb.Response) bool {
		latest = max(latest, resp.Timestamp)
		return true
	}
	err := w.run(ctx, part)
	if err == nil && latest > s.timestamp {
		s.restart(latest)
	}
	return err
}

// read goes on at the timestamp, up to end.
func (s *scan) read(ctx context.Context, end []byte) error {
	part := keys.Span{Start: s.rest.Start, End: end}
	if s.done || part.Empty() {
		return nil
	}
	at := s.options
	if at.mode != seampb.Read_AT {
		at.mode, at.timestamp, at.confirmed = seampb.Read_AT, s.timestamp, true
	}
	w := walk{c: s.c, width: scanWidth, take: s.absorb}
	if s.want > 0 {
		w.width = 1
	} else if s.shape == seampb.Read_COUNT {
		w.width, w.relayed = maxWidth, at.target.addr == ""
	}
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		return s.ask(ctx, piece, w.optionsFor(piece, at))
	}
	err := w.run(ctx, part)
	s.rest.Start, s.done = end, s.done || bytes.Equal(end, s.span.End)
	return err
}

func (s *scan) ask(ctx context.Context, piece keys.Span, o readOptions) (*seampb.Response, error) {
	limit := 0
	if s.want > 0 {
		limit = max(s.want-int(s.taken.Load()), 1)
	}
	return s.c.readSpan(ctx, piece, s.shape, o, limit)
}

// absorb takes the next response, and reports whether more are wanted.
func (s *scan) absorb(resp *seampb.Response) bool {
	taken := int(s.taken.Add(int64(len(resp.Items))))
	s.done = !s.take(resp) || s.want > 0 && taken >= s.want
	return !s.done
}

// readSpan reads as much of a span as the range of its start will give.
func (c *Client) readSpan(ctx context.Context, span keys.Span, shape seampb.Read_Shape, o readOptions, limit int) (*seampb.Response, error) {
	k := c.newCall(ctx)
	k.setRead(span.Start, shape, o)
	k.read.End, k.read.Limit, k.read.MaxBytes = span.End, uint32(limit), chunkBytes
	k.read.Relay = o.relay
	return k.wait()
}
