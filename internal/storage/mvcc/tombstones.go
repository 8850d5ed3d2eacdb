package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/seamkv/seam/internal/base/keys"
)

const (
	tombstonesFormat = 1
	// placedFormat has a place after each. It is written only if one has a place.
	placedFormat = 2

	// never is later than every timestamp.
	never = math.MaxInt64
)

// Tombstones is an immutable set of span deletes; the zero value is empty. A
// tombstone hides the older versions in its span from reads at or after its
// timestamp, so that deleting a span need not visit its keys.
//
// They are the leaves of a few binary trees, in the order in which they came, and each
// node knows which keys its leaves cover. So adding one and looking up a key take
// logarithmic time, even if all of them overlap, as the trimmings of a queue do.
type Tombstones struct {
	trees []*tombstoneNode
	tombstoneSummary
}

// Same reports whether two sets are copies of one.
func (t Tombstones) Same(o Tombstones) bool { return slices.Equal(t.trees, o.trees) }

type tombstone struct {
	span      keys.Span
	timestamp int64
	place     uint16
}

type tombstoneSummary struct {
	oldest, newest, bytes int64
	count                 int
}

func (s tombstoneSummary) plus(o tombstoneSummary) tombstoneSummary {
	return tombstoneSummary{Earliest(s.oldest, o.oldest), max(s.newest, o.newest), s.bytes + o.bytes, s.count + o.count}
}

type tombstoneNode struct {
	left, right *tombstoneNode // nil in a leaf
	tombstoneSummary
	// cover is the union of the leaves' spans, in order. A leaf's is its own span.
	cover []coverage
	place uint16 // of a leaf
}

// coverage is the keys from the start of one span to the end of another.
type coverage struct{ first, last *keys.Span }

func newLeaf(t tombstone) *tombstoneNode {
	const framing = 1 + 2*binary.MaxVarintLen32 + binary.MaxVarintLen64
	size := int64(len(t.span.Start) + len(t.span.End) + framing)
	return &tombstoneNode{tombstoneSummary: tombstoneSummary{t.timestamp, t.timestamp, size, 1}, cover: []coverage{{&t.span, &t.span}}, place: t.place}
}

func newParent(left, right *tombstoneNode) *tombstoneNode {
	var cover []coverage
	for a, b := left.cover, right.cover; len(a)+len(b) > 0; a = a[1:] {
		if len(a) == 0 || len(b) > 0 && bytes.Compare(b[0].first.Start, a[0].first.Start) < 0 {
			a, b = b, a
		}
		switch n := len(cover) - 1; {
		case n < 0 || !keys.Before(a[0].first.Start, cover[n].last.End):
			cover = append(cover, a[0])
		case keys.CompareEnds(a[0].last.End, cover[n].last.End) > 0:
			cover[n].last = a[0].last
		}
	}
	return &tombstoneNode{left, right, left.plus(right.tombstoneSummary), cover, 0}
}

func (n *tombstoneNode) covers(key []byte) bool {
	i := sort.Search(len(n.cover), func(i int) bool { return keys.Before(key, n.cover[i].last.End) })
	return i < len(n.cover) && bytes.Compare(n.cover[i].first.Start, key) <= 0
}

// push adds a tree to a set that nobody else has seen.
func (t *Tombstones) push(n *tombstoneNode) {
	t.tombstoneSummary = t.plus(n.tombstoneSummary)
	for last := len(t.trees) - 1; last >= 0 && t.trees[last].count < 2*n.count; last-- {
		n, t.trees = newParent(t.trees[last], n), t.trees[:last]
	}
	t.trees = append(t.trees, n)
}

// newTombstones takes over a list.
func newTombstones(list []tombstone) (t Tombstones) {
	slices.SortStableFunc(list, func(a, b tombstone) int { return cmp.Compare(a.timestamp, b.timestamp) })
	for _, x := range list {
		t.push(newLeaf(x))
	}
	return t
}

// between returns the tombstones that are later than after, and no later than through.
func (t Tombstones) between(after, through int64) (list []tombstone) {
	var visit func(*tombstoneNode)
	visit = func(n *tombstoneNode) {
		switch {
		case n.newest <= after || n.oldest > through:
		case n.left == nil:
			list = append(list, tombstone{*n.cover[0].first, n.newest, n.place})
		default:
			visit(n.left)
			visit(n.right)
		}
	}
	for _, n := range t.trees {
		visit(n)
	}
	return list
}

// latestOver returns the leaf of the last tombstone up to a timestamp that covers a key, or nil.
func (t Tombstones) latestOver(key []byte, through int64) *tombstoneNode {
	var visit func(nodes ...*tombstoneNode) *tombstoneNode
	visit = func(nodes ...*tombstoneNode) *tombstoneNode {
		for _, n := range slices.Backward(nodes) {
			if n.oldest > through || !n.covers(key) {
				continue
			} else if n.left == nil {
				return n
			} else if leaf := visit(n.left, n.right); leaf != nil {
				return leaf
			}
		}
		return nil
	}
	return visit(t.trees...)
}

func (t Tombstones) all() []tombstone { return t.between(0, never) }

// Len returns the number of tombstones.
func (t Tombstones) Len() int { return t.count }

// LenAfter returns the number that are later than a timestamp.
func (t Tombstones) LenAfter(ts int64) int { return len(t.between(ts, never)) }

// Bytes is the most that Encode returns.
func (t Tombstones) Bytes() int64 { return t.bytes }

// Oldest returns the earliest timestamp, or 0 if t is empty.
func (t Tombstones) Oldest() int64 { return t.oldest }

// Newest returns the latest timestamp, or 0 if t is empty.
func (t Tombstones) Newest() int64 { return t.newest }

// Add returns t with a span, which it copies, deleted at ts.
func (t Tombstones) Add(span keys.Span, ts int64) Tombstones { return t.AddPlaced(span, ts, 0) }

// AddPlaced is Add for deletions that have a Version.Place.
func (t Tombstones) AddPlaced(span keys.Span, ts int64, place uint16) Tombstones {
	if !span.Empty() {
		t.trees = slices.Clone(t.trees)
		t.push(newLeaf(tombstone{cloneSpan(span), ts, place}))
	}
	return t
}

// Clip returns the part of t that lies in span.
func (t Tombstones) Clip(span keys.Span) Tombstones {
	span = cloneSpan(span)
	var list []tombstone
	for _, x := range t.all() {
		if x.span = x.span.Intersect(span); !x.span.Empty() {
			list = append(list, x)
		}
	}
	return newTombstones(list)
}

// Join returns the tombstones of both t and other.
func (t Tombstones) Join(other Tombstones) Tombstones {
	if other.count > 0 && other.oldest < t.newest {
		return newTombstones(append(t.all(), other.all()...))
	}
	t.trees = slices.Clone(t.trees)
	for _, n := range other.trees {
		t.push(n)
	}
	return t
}

// DropThrough returns the tombstones later than ts. The others are no longer
// needed once a whole pass of garbage collection with a GC threshold of ts has been collected.
func (t Tombstones) DropThrough(ts int64) Tombstones {
	if t.oldest > ts {
		return t
	}
	var rest Tombstones
	var keep func(*tombstoneNode)
	keep = func(n *tombstoneNode) {
		if n.oldest > ts {
			rest.push(n)
		} else if n.newest > ts {
			keep(n.left)
			keep(n.right)
		}
	}
	for _, n := range t.trees {
		keep(n)
	}
	return rest
}

// covers reports whether any tombstone has key in its span.
func (t Tombstones) covers(key []byte) bool {
	return slices.ContainsFunc(t.trees, func(n *tombstoneNode) bool { return n.covers(key) })
}

// firstAfter returns the earliest time after ts at which key was deleted by a
// tombstone, or never.
func (t Tombstones) firstAfter(key []byte, ts int64) int64 {
	first := int64(never)
	if t.newest > ts {
		for _, n := range t.trees {
			first = n.firstBetween(key, ts, first)
		}
	}
	return first
}

// firstBetween returns before, unless key was deleted earlier than that and later than after.
func (n *tombstoneNode) firstBetween(key []byte, after, before int64) int64 {
	switch {
	case n.newest <= after || n.oldest >= before || !n.covers(key):
		return before
	case n.left == nil:
		return n.newest
	}
	return n.right.firstBetween(key, after, n.left.firstBetween(key, after, before))
}

// A tombstoneWalk is firstAfter for keys that come in order. All between two edges of spans are under the same tombstones.
type tombstoneWalk struct {
	set   Tombstones
	edges [][]byte // those still ahead, or nil before the first search
	// Since the last edge, first has been found to be the earliest that is later than after.
	after, first int64
}

func (w *tombstoneWalk) firstAfter(key []byte, ts int64) int64 {
	if w.set.newest <= ts {
		return never
	} else if w.edges == nil {
		for _, t := range w.set.all() {
			w.edges = append(w.edges, t.span.Start, t.span.End)
		}
		slices.SortFunc(w.edges, bytes.Compare)
	}
	for len(w.edges) > 0 && bytes.Compare(w.edges[0], key) <= 0 {
		w.edges, w.first = w.edges[1:], 0
	}
	if ts < w.after || ts >= w.first {
		w.after, w.first = ts, w.set.firstAfter(key, ts)
	}
	return w.first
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
	if t.count == 0 {
		return nil
	}
	return encodeTombstones(t.all()...)
}

func encodeTombstones(list ...tombstone) []byte {
	data := []byte{tombstonesFormat}
	if slices.ContainsFunc(list, func(x tombstone) bool { return x.place != 0 }) {
		data[0] = placedFormat
	}
	for _, x := range list {
		data = binary.AppendUvarint(appendBytes(appendBytes(data, x.span.Start), x.span.End), uint64(x.timestamp))
		if data[0] == placedFormat {
			data = binary.AppendUvarint(data, uint64(x.place))
		}
	}
	return data
}

// EncodeEach encodes by itself each tombstone that is later than after, and no later
// than through. Their names differ, and sort by time.
func (t Tombstones) EncodeEach(after, through int64, fn func(name, data []byte)) {
	for _, x := range t.between(after, through) {
		name := binary.BigEndian.AppendUint64(nil, uint64(x.timestamp))
		fn(append(appendBytes(name, x.span.Start), x.span.End...), encodeTombstones(x))
	}
}

// DecodeTombstones reverses Encode. It does not keep data.
func DecodeTombstones(data []byte) (Tombstones, error) {
	if len(data) == 0 {
		return Tombstones{}, nil
	}
	if data[0] != tombstonesFormat && data[0] != placedFormat {
		return Tombstones{}, fmt.Errorf("%w: tombstones in format %d", ErrCorrupt, data[0])
	}
	var list []tombstone
	for d := (decoder{rest: bytes.Clone(data[1:])}); d.more(); {
		ts := tombstone{span: keys.Span{Start: d.bytes(), End: d.bytes()}, timestamp: d.number()}
		if data[0] == placedFormat {
			ts.place = uint16(d.number())
		}
		if d.failed || ts.span.Empty() || ts.timestamp == 0 {
			return Tombstones{}, fmt.Errorf("%w: tombstone %d", ErrCorrupt, len(list))
		}
		list = append(list, ts)
	}
	return newTombstones(list), nil
}

func cloneSpan(span keys.Span) keys.Span {
	return keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
}
