package system

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A cursor is a pin on one span. It is created at or after the GC limit and only moves on, so no key's limit ever falls (R38).
// A merge takes the later of two thresholds, and so must keep to the limit too. Ranges are cut at a cursor's bounds,
// or the history of other keys would be kept with its own (journal/decisions/cursors.md).
const (
	// MaxCursorAge is how far behind a cursor may be.
	MaxCursorAge = 7 * 24 * time.Hour
	// MaxCursorBytes keeps the record small, since every poll brings it. That is about 120 cursors.
	MaxCursorBytes = 12 << 10
	// The log has the room that the cursors leave. It keeps a drop for so many more changes.
	droppedLasts = 32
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

// WithCursorLog returns a copy whose changes to cursors are logged. That needs cluster version 5.
func (c *Copy) WithCursorLog() *Copy {
	next := *c
	next.CursorLog = cmp.Or(c.CursorLog, new(seampb.CursorLog))
	return &next
}

// Ended returns the last cursor of a name that has none now, if the log still has it.
func (c *Copy) Ended(name string) *seampb.Cursor { return Cursors(c.CursorLog.GetEnded()).Named(name) }

// NextChange is the number that the log will give the next change, or 0 if there is no log.
func (c *Copy) NextChange() int64 {
	if c.CursorLog == nil {
		return 0
	}
	return c.CursorLog.Last + 1
}

// logging returns a copy with some cursors, and with a change to one name in its log. ended is nil if that name has a cursor.
func (c *Copy) logging(cs Cursors, name string, ended *seampb.Cursor) *Copy {
	next := *c
	next.Cursors = cs
	if c.CursorLog == nil {
		return &next
	}
	log := &seampb.CursorLog{Last: c.NextChange(), Ended: Cursors(c.CursorLog.Ended).without(name), Forgotten: c.CursorLog.Forgotten}
	if ended != nil {
		log.Ended = append(log.Ended, ended)
	}
	// A dropped cursor matters only while calls from before are on their way. A lapsed one stays until a live one needs its room.
	for len(log.Ended) > 0 {
		oldest := slices.IndexFunc(log.Ended, func(e *seampb.Cursor) bool { return !e.Lapsed })
		if full := cs.Bytes()+log.SizeVT() > MaxCursorBytes; !full && (oldest < 0 || log.Last-log.Ended[oldest].Changed <= droppedLasts) {
			break
		}
		oldest = max(oldest, 0)
		log.Forgotten = max(log.Forgotten, log.Ended[oldest].Changed)
		log.Ended = slices.Delete(log.Ended, oldest, oldest+1)
	}
	next.CursorLog = log
	return &next
}

func (c *Copy) ending(cursor *seampb.Cursor, lapsed bool) *Copy {
	ended := &seampb.Cursor{Name: cursor.Name, Changed: c.NextChange()}
	if lapsed {
		ended.Lapsed, ended.Start, ended.End, ended.By, ended.Timestamp, ended.Made = true, cursor.Start, cursor.End, cursor.By, cursor.Timestamp, cursor.Made
	}
	return c.logging(c.Cursors.without(cursor.Name), cursor.Name, ended)
}

// PutCursor returns the put that creates a cursor, or replaces the one of its name. If that is logged, its Changed is NextChange.
func (c *Copy) PutCursor(cursor *seampb.Cursor) (*seampb.SystemUpdate_Put, error) {
	old, all := c.Cursors.Named(cursor.Name), append(c.Cursors.without(cursor.Name), cursor)
	switch movesOn := old != nil && old.Span().Covers(cursor.Span()) && old.Timestamp <= cursor.Timestamp; {
	case !movesOn && cursor.Timestamp < c.GCLimit():
		return nil, ErrCollected
	case old == nil && all.Bytes() > MaxCursorBytes:
		return nil, ErrTooManyCursors
	}
	slices.SortStableFunc(all, func(a, b *seampb.Cursor) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	next := *c
	next.Cursors = all
	if cursor.Changed != old.GetChanged() {
		next = *c.logging(all, cursor.Name, nil)
	}
	return next.withPins(c.Pins, c.Horizon), nil
}

// DropCursor returns the put that ends a cursor, or frees the name of a lapsed one.
func (c *Copy) DropCursor(name string) *seampb.SystemUpdate_Put {
	return c.ending(&seampb.Cursor{Name: name}, false).withPins(c.Pins, c.Horizon)
}

// LapseCursor returns the put that ends a cursor against its reader's will.
func (c *Copy) LapseCursor(cursor *seampb.Cursor) *seampb.SystemUpdate_Put {
	return c.ending(cursor, true).withPins(c.Pins, c.Horizon)
}

// DropHistory returns the put that has all cursors lapse, and drops all pins but those of backups.
func (c *Copy) DropHistory() *seampb.SystemUpdate_Put {
	next := c
	for _, cursor := range c.Cursors {
		next = next.ending(cursor, true)
	}
	return next.withPins(slices.DeleteFunc(slices.Clone(c.Pins), func(p *seampb.Pin) bool { return p.By != byBackup }), c.Horizon)
}

// readers returns the cursors that have not been dropped, in the order of their names. They have no times, so an advance changes nothing.
func (c *Copy) readers() (all Cursors) {
	for i, cursor := range slices.Concat(c.Cursors, c.CursorLog.GetEnded()) {
		if i < len(c.Cursors) || cursor.Lapsed {
			all = append(all, &seampb.Cursor{Name: cursor.Name, Start: cursor.Start, End: cursor.End, By: cursor.By})
		}
	}
	slices.SortFunc(all, func(a, b *seampb.Cursor) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// Readers returns what a backup has of the record of the pins, or nil.
func (c *Copy) Readers() *seampb.SystemRecord {
	if all := c.readers(); len(all) > 0 {
		return &seampb.SystemRecord{Key: PinsKey, Value: wire.Encode(&seampb.Pins{Cursors: all})}
	}
	return nil
}

// InheritCursors returns any put that is needed to hold another cluster's cursors as lapsed, in place of those that it took before.
// A reader that comes over from there must not begin anew unawares. It needs cluster version 5.
func (c *Copy) InheritCursors(other *Copy) []*seampb.SystemUpdate_Put {
	next, theirs := c.WithCursorLog(), other.readers()
	first := next.NextChange()
	for _, ended := range c.CursorLog.GetEnded() {
		if inherited := ended.Lapsed && ended.Timestamp == 0; inherited && theirs.Named(ended.Name) == nil {
			next = next.ending(ended, false)
		}
	}
	for _, cursor := range theirs {
		if c.Cursors.Named(cursor.Name) == nil && !c.Ended(cursor.Name).GetLapsed() {
			next = next.ending(cursor, true)
		}
	}
	if next.NextChange() == first {
		return nil
	}
	return []*seampb.SystemUpdate_Put{next.withPins(c.Pins, c.Horizon)}
}
