package eval

import (
	"bytes"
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

// Get answers a GET at a timestamp.
func Get(e *mvcc.Engine, tombstones mvcc.Tombstones, at int64, read *seampb.Read, out *seampb.Response) (err error) {
	out.Timestamp = at
	out.Item, err = e.Get(read.Key, at, tombstones)
	return err
}

// Scan answers a read of any other shape, as far as a range's bounds. The view
// is of SpanOf(read).Intersect(bounds), and may be nil for BOUNDS.
func Scan(v *mvcc.View, bounds keys.Span, at int64, read *seampb.Read, out *seampb.Response) error {
	out.Timestamp, out.Resume = at, resumeAfter(bounds, SpanOf(read))
	out.Whole = out.Resume == nil
	switch read.Shape {
	case seampb.Read_SCAN, seampb.Read_KEYS:
		return list(v, at, read, out)
	case seampb.Read_COUNT, seampb.Read_DIGEST:
		return v.Scan(at, func(item *seampb.Item) bool {
			out.Count++
			if read.Shape == seampb.Read_DIGEST {
				out.Digest += digestOf(item)
			}
			return true
		})
	}
	return nil
}

func list(v *mvcc.View, at int64, read *seampb.Read, out *seampb.Response) error {
	room := maxScanBytes
	if read.MaxBytes > 0 {
		room = int(min(read.MaxBytes, maxScanBytes))
	}
	return v.Scan(at, func(item *seampb.Item) bool {
		if room <= 0 || read.Limit > 0 && out.Count == uint64(read.Limit) {
			out.Resume, out.More = bytes.Clone(item.Key), true
			return false
		}
		kept := &seampb.Item{Modified: item.Modified, Created: item.Created, Version: item.Version}
		if read.Shape == seampb.Read_KEYS {
			kept.Key = bytes.Clone(item.Key)
		} else {
			both, n := slices.Concat(item.Key, item.Value), len(item.Key)
			kept.Key, kept.Value = both[:n:n], both[n:]
		}
		out.Items = append(out.Items, kept)
		out.Count++
		room -= len(kept.Key) + len(kept.Value) + itemOverhead
		return true
	})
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
