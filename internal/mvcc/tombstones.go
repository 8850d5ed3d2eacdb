package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/seamkv/seam/internal/keys"
)

const (
	tombstonesFormat = 1

	// never is later than every timestamp.
	never = math.MaxInt64
)

// Tombstones is an immutable list of span deletes; the zero value is empty. A
// tombstone hides the older versions in its span from reads at or after its
// timestamp, so that deleting a span need not visit its keys.
type Tombstones struct {
	// Sorted by start, and searched as a balanced tree: the root of any part of
	// the list is its middle element.
	list           []tombstone
	oldest, newest int64
}

type tombstone struct {
	span      keys.Span
	timestamp int64
	reach     []byte // the largest end in the subtree rooted here
}

// newTombstones takes over a sorted list.
func newTombstones(list []tombstone) Tombstones {
	if len(list) == 0 {
		return Tombstones{}
	}
	t := Tombstones{list: list, oldest: never}
	for i := range list {
		t.oldest = min(t.oldest, list[i].timestamp)
		t.newest = max(t.newest, list[i].timestamp)
	}
	setReach(list)
	return t
}

func setReach(list []tombstone) []byte {
	mid := len(list) / 2
	reach := list[mid].span.End
	for _, side := range [][]tombstone{list[:mid], list[mid+1:]} {
		if len(side) > 0 {
			if end := setReach(side); keys.CompareEnds(end, reach) > 0 {
				reach = end
			}
		}
	}
	list[mid].reach = reach
	return reach
}

func compareTombstones(a, b tombstone) int {
	return cmp.Or(bytes.Compare(a.span.Start, b.span.Start), cmp.Compare(a.timestamp, b.timestamp))
}

// Len returns the number of tombstones.
func (t Tombstones) Len() int { return len(t.list) }

// Oldest returns the earliest timestamp, or 0 if t is empty.
func (t Tombstones) Oldest() int64 { return t.oldest }

// Add returns t with a span, which it copies, deleted at ts.
func (t Tombstones) Add(span keys.Span, ts int64) Tombstones {
	if span.Empty() {
		return t
	}
	added := tombstone{span: cloneSpan(span), timestamp: ts}
	at, _ := slices.BinarySearchFunc(t.list, added, compareTombstones)
	return newTombstones(slices.Concat(t.list[:at], []tombstone{added}, t.list[at:]))
}

// Clip returns the part of t that lies in span.
func (t Tombstones) Clip(span keys.Span) Tombstones {
	span = cloneSpan(span)
	var list []tombstone
	for _, ts := range t.list {
		if ts.span = ts.span.Intersect(span); !ts.span.Empty() {
			list = append(list, ts)
		}
	}
	slices.SortStableFunc(list, compareTombstones)
	return newTombstones(list)
}

// Join returns the tombstones of both t and other.
func (t Tombstones) Join(other Tombstones) Tombstones {
	list := slices.Concat(t.list, other.list)
	slices.SortStableFunc(list, compareTombstones)
	return newTombstones(list)
}

// DropThrough returns the tombstones later than ts. The others are no longer
// needed once a whole sweep with a horizon of ts has been collected.
func (t Tombstones) DropThrough(ts int64) Tombstones {
	if t.oldest > ts {
		return t
	}
	return newTombstones(slices.DeleteFunc(slices.Clone(t.list), func(x tombstone) bool { return x.timestamp <= ts }))
}

// firstAfter returns the earliest time after ts at which key was deleted by a
// tombstone, or never.
func (t Tombstones) firstAfter(key []byte, ts int64) int64 {
	if t.newest <= ts {
		return never
	}
	return firstAfter(t.list, key, ts)
}

func firstAfter(list []tombstone, key []byte, ts int64) int64 {
	first := int64(never)
	for len(list) > 0 {
		mid := len(list) / 2
		root := &list[mid]
		if !keys.Before(key, root.reach) {
			break
		}
		if bytes.Compare(key, root.span.Start) < 0 {
			list = list[:mid]
			continue
		}
		if root.timestamp > ts && keys.Before(key, root.span.End) {
			first = min(first, root.timestamp)
		}
		first = min(first, firstAfter(list[:mid], key, ts))
		list = list[mid+1:]
	}
	return first
}

// visible returns v if it gives key a value at the given time, and otherwise
// the zero Version. v is the key's newest version at that time.
func (t Tombstones) visible(key []byte, v Version, at int64) Version {
	if !v.Live() {
		return Version{}
	}
	if deleted := t.firstAfter(key, v.Timestamp); deleted != never && deleted <= at {
		return Version{}
	}
	return v
}

// Encode returns t as bytes, which are none if t is empty.
func (t Tombstones) Encode() []byte {
	if len(t.list) == 0 {
		return nil
	}
	data := []byte{tombstonesFormat}
	for _, ts := range t.list {
		data = appendBytes(appendBytes(data, ts.span.Start), ts.span.End)
		data = binary.AppendUvarint(data, uint64(ts.timestamp))
	}
	return data
}

// DecodeTombstones reverses Encode. It does not keep data.
func DecodeTombstones(data []byte) (Tombstones, error) {
	if len(data) == 0 {
		return Tombstones{}, nil
	}
	if data[0] != tombstonesFormat {
		return Tombstones{}, fmt.Errorf("%w: tombstones in format %d", ErrCorrupt, data[0])
	}
	var list []tombstone
	for d := (decoder{rest: bytes.Clone(data[1:])}); d.more(); {
		ts := tombstone{span: keys.Span{Start: d.bytes(), End: d.bytes()}, timestamp: d.number()}
		if d.failed || ts.span.Empty() || ts.timestamp == 0 {
			return Tombstones{}, fmt.Errorf("%w: tombstone %d", ErrCorrupt, len(list))
		}
		list = append(list, ts)
	}
	slices.SortStableFunc(list, compareTombstones)
	return newTombstones(list), nil
}

func cloneSpan(span keys.Span) keys.Span {
	return keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
}
