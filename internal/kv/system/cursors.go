package system

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A cursor is a pin on one span. It is created at or after the GC limit and only moves on, so no key's limit ever falls (R38).
// A merge takes the later of two thresholds, and so must keep to the limit too. Ranges are cut at a cursor's bounds,
// or the history of other keys would be kept with its own (journal/decisions/cursors.md).
const (
	// MaxCursorAge is how far behind a cursor may be.
	MaxCursorAge = 7 * 24 * time.Hour
	// MaxCursorBytes keeps the record small, since every poll brings it. That is about 120 cursors.
	MaxCursorBytes = 12 << 10
)

// ErrTooManyCursors refuses a new one.
var ErrTooManyCursors = fmt.Errorf("the cursors would take more than %d KiB: drop some", MaxCursorBytes>>10)

// Cursors are in the order of their timestamps. They are never modified.
type Cursors []*seampb.Cursor

// Named returns nil if none has the name.
func (cs Cursors) Named(name string) *seampb.Cursor {
	if i := slices.IndexFunc(cs, func(c *seampb.Cursor) bool { return c.Name == name }); i >= 0 {
		return cs[i]
	}
	return nil
}

// Oldest returns the first that has a key of a span, or nil.
func (cs Cursors) Oldest(span keys.Span) *seampb.Cursor {
	for _, c := range cs {
		if !c.Span().Intersect(span).Empty() {
			return c
		}
	}
	return nil
}

// Limit returns the timestamp of that one.
func (cs Cursors) Limit(span keys.Span) int64 {
	if c := cs.Oldest(span); c != nil {
		return c.Timestamp
	}
	return math.MaxInt64
}

// CursorsBehind returns those that are earlier than a time, and than every pin.
func (c *Copy) CursorsBehind(at int64) Cursors {
	return c.Cursors[:sort.Search(len(c.Cursors), func(i int) bool { return c.Cursors[i].Timestamp >= min(at, c.oldestPin()) })]
}

// Cuts returns the keys inside a span at which a range must begin. Some may be repeated.
func (cs Cursors) Cuts(span keys.Span) (cuts [][]byte) {
	for _, c := range cs {
		for _, bound := range [...][]byte{c.Start, c.End} {
			if len(bound) > 0 && span.Contains(bound) && !bytes.Equal(bound, span.Start) {
				cuts = append(cuts, bound)
			}
		}
	}
	return cuts
}

// CutAt reports whether a range must begin at a key.
func (cs Cursors) CutAt(key []byte) bool {
	return len(key) > 0 && slices.ContainsFunc(cs, func(c *seampb.Cursor) bool { return bytes.Equal(c.Start, key) || bytes.Equal(c.End, key) })
}

// Bytes is what they take in the record.
func (cs Cursors) Bytes() int { return (&seampb.Pins{Cursors: cs}).SizeVT() }

func (cs Cursors) without(name string) Cursors {
	return slices.DeleteFunc(slices.Clone(cs), func(c *seampb.Cursor) bool { return c.Name == name })
}

func (c *Copy) withCursors(cs Cursors) *seampb.SystemUpdate_Put {
	next := *c
	next.Cursors = cs
	return next.withPins(c.Pins, c.Horizon)
}

// PutCursor returns the put that creates a cursor, or replaces the one of its name.
func (c *Copy) PutCursor(cursor *seampb.Cursor) (*seampb.SystemUpdate_Put, error) {
	old, all := c.Cursors.Named(cursor.Name), append(c.Cursors.without(cursor.Name), cursor)
	switch movesOn := old != nil && old.Span().Covers(cursor.Span()) && old.Timestamp <= cursor.Timestamp; {
	case !movesOn && cursor.Timestamp < c.GCLimit():
		return nil, ErrCollected
	case old == nil && all.Bytes() > MaxCursorBytes:
		return nil, ErrTooManyCursors
	}
	slices.SortStableFunc(all, func(a, b *seampb.Cursor) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return c.withCursors(all), nil
}

// DropCursor returns the put that ends a cursor.
func (c *Copy) DropCursor(name string) *seampb.SystemUpdate_Put {
	return c.withCursors(c.Cursors.without(name))
}
