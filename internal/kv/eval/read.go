package eval

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// maxScanBytes ends a scan's response, whatever the read allows.
	maxScanBytes = 1 << 20
	// itemOverhead is about what an item takes in a response besides its bytes.
	itemOverhead = 28
)

// SpanOf returns the keys that a read asks for.
func SpanOf(read *seampb.Read) keys.Span {
	if read.Shape == seampb.Read_GET {
		return keys.Span{Start: read.Key, End: keys.Next(read.Key)}
	}
	return keys.Span{Start: read.Key, End: read.End}
}

// Scan answers a read, as far as a range's bounds. The view is of SpanOf(read).Intersect(bounds),
// and may be nil for BOUNDS. A GET seldom needs one, and is quicker without.
func Scan(v *mvcc.View, bounds keys.Span, at int64, read *seampb.Read, out *seampb.Response) (err error) {
	out.Timestamp, out.Resume = at, resumeAfter(bounds, SpanOf(read))
	if out.Whole = out.Resume == nil; read.Reverse && !out.Whole {
		return nil // another range has the keys that come first
	}
	if err = gather(v, at, read, out); err == nil && read.IfUnchanged {
		covered := keys.Span{End: out.Resume}
		if read.Reverse {
			covered = keys.Span{Start: out.Resume}
		}
		out.Changed, err = v.WrittenAfter(at, covered)
	}
	if err == nil && read.Thorough && read.Shape == seampb.Read_DIGEST {
		_, err = v.Digest(mvcc.GCOptions{})
	}
	return err
}

func gather(v *mvcc.View, at int64, read *seampb.Read, out *seampb.Response) error {
	switch read.Shape {
	case seampb.Read_GET:
		return v.Scan(at, func(item *seampb.Item) bool {
			out.Item = item.CloneVT()
			out.Item.Key = nil
			return false
		})
	case seampb.Read_SCAN, seampb.Read_KEYS:
		return list(v, at, read, out)
	case seampb.Read_COUNT:
		count, err := v.Count(at)
		out.Count += count
		return err
	case seampb.Read_DIGEST:
		return v.Scan(at, func(item *seampb.Item) bool {
			out.Count++
			out.Digest += digestOf(item)
			return true
		})
	}
	return nil
}

// roomFor returns the bytes at which a response takes no more.
func roomFor(read *seampb.Read) int {
	return int(min(cmp.Or(read.MaxBytes, maxScanBytes), maxScanBytes))
}

func list(v *mvcc.View, at int64, read *seampb.Read, out *seampb.Response) error {
	room := roomFor(read)
	var kept itemArena
	out.Items = slices.Grow(out.Items, min(int(read.Limit), 128))
	scan, resume := v.Scan, bytes.Clone
	if read.Reverse {
		scan, resume = v.ReverseScan, keys.Next
	}
	return scan(at, func(item *seampb.Item) bool {
		if room <= 0 || read.Limit > 0 && out.Count == uint64(read.Limit) {
			out.Resume, out.More = resume(item.Key), true
			return false
		}
		if read.Shape == seampb.Read_KEYS {
			item.Value = nil
		}
		out.Items = append(out.Items, kept.clone(item))
		out.Count++
		room -= len(item.Key) + len(item.Value) + itemOverhead
		return true
	})
}

// itemArena copies items into allocations that each hold many, and grow as it does.
type itemArena struct {
	items []seampb.Item
	bytes []byte
}

func (a *itemArena) clone(item *seampb.Item) *seampb.Item {
	if len(a.items) == cap(a.items) {
		a.items = make([]seampb.Item, 0, min(max(2*cap(a.items), 8), 32))
	}
	if size := len(item.Key) + len(item.Value); size > cap(a.bytes)-len(a.bytes) {
		a.bytes = make([]byte, 0, max(size, min(max(2*cap(a.bytes), 1<<10), 4<<10)))
	}
	a.items = a.items[:len(a.items)+1]
	c := &a.items[len(a.items)-1]
	c.Key, c.Value = a.copy(item.Key), a.copy(item.Value)
	c.Modified, c.Created, c.Version = item.Modified, item.Created, item.Version
	return c
}

func (a *itemArena) copy(b []byte) []byte {
	if b == nil {
		return nil
	}
	a.bytes = append(a.bytes, b...)
	return slices.Clip(a.bytes[len(a.bytes)-len(b):])
}

// digestOf hashes an item. A span's digest is the sum of its items', so it does
// not depend on where the span is cut into ranges.
func digestOf(item *seampb.Item) uint64 {
	var h hasher
	h.bytes(item.Key)
	h.bytes(item.Value)
	h.numbers(item.Modified, item.Created, item.Version)
	return h.sum
}
