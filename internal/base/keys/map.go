package keys

import (
	"bytes"
	"iter"
	"slices"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// leafSize is the most pieces in a leaf. A change copies one or two leaves and
// the list of leaves.
const leafSize = 64

// A Map is an immutable cut of the whole keyspace into pieces, each with a value.
//
// Every request looks up a key, at the client and at the store, and what that costs
// is cache misses. So the map has two levels, each with its keys packed side by side.
type Map[V any] struct {
	firsts packedKeys // where each leaf starts
	leaves []*leaf[V]
}

type leaf[V any] struct {
	starts packedKeys
	values []V
}

// A Piece is a span and its value.
type Piece[V any] struct {
	Span
	Value V
}

// NewMap returns a map of one piece, whose value is zero.
func NewMap[V any]() *Map[V] { return MapOf([]Piece[V]{{}}) }

// MapOf returns a map of pieces that are in order, of which the first begins the keyspace. Each ends where the next starts.
func MapOf[V any](pieces []Piece[V]) *Map[V] { return mapOf(leavesOf(pieces)) }

func mapOf[V any](leaves []*leaf[V]) *Map[V] {
	return &Map[V]{pack(len(leaves), func(i int) []byte { return leaves[i].starts.at(0) }), leaves}
}

// leavesOf spreads adjacent pieces evenly over as few leaves as hold them.
func leavesOf[V any](pieces []Piece[V]) (leaves []*leaf[V]) {
	count := (len(pieces) + leafSize - 1) / leafSize
	for chunk := range slices.Chunk(pieces, (len(pieces)+count-1)/count) {
		l := &leaf[V]{pack(len(chunk), func(i int) []byte { return chunk[i].Start }), make([]V, len(chunk))}
		for i, p := range chunk {
			l.values[i] = p.Value
		}
		leaves = append(leaves, l)
	}
	return leaves
}

// At returns the value of a key.
func (x *Map[V]) At(key []byte) V {
	l := x.leaves[x.firsts.floor(key, false)]
	return l.values[l.starts.floor(key, false)]
}

// AtEach is At for a few keys, whose waits for memory overlap.
func (x *Map[V]) AtEach(keys [][]byte, values []V) {
	var few [16]*leaf[V]
	leaves := few[:0]
	for _, key := range keys {
		l := x.leaves[x.firsts.floor(key, false)]
		prefetch.Value(l)
		leaves = append(leaves, l)
	}
	for _, l := range leaves {
		prefetch.Slice(l.starts.common)
		prefetch.Whole(l.starts.heads)
	}
	var found [16]*V
	places := found[:0]
	for i, l := range leaves {
		places = append(places, &l.values[l.starts.floor(keys[i], false)])
		prefetch.Value(places[i])
	}
	for i, place := range places {
		values[i] = *place
	}
}

// Before returns the piece that holds the keys just before the end of a span.
func (x *Map[V]) Before(key []byte) Piece[V] {
	if last := len(x.leaves) - 1; len(key) == 0 {
		return x.piece(last, len(x.leaves[last].values)-1)
	}
	i := x.firsts.floor(key, true)
	return x.piece(i, x.leaves[i].starts.floor(key, true))
}

// piece returns the j-th piece of the i-th leaf.
func (x *Map[V]) piece(i, j int) Piece[V] {
	l := x.leaves[i]
	if j+1 == len(l.values) {
		return Piece[V]{Span{l.starts.at(j), x.end(i)}, l.values[j]}
	}
	return Piece[V]{Span{l.starts.at(j), l.starts.at(j + 1)}, l.values[j]}
}

// end returns where the i-th leaf ends.
func (x *Map[V]) end(i int) []byte {
	if i+1 == len(x.leaves) {
		return nil
	}
	return x.firsts.at(i + 1)
}

// Overlapping yields, whole and in order, the pieces that overlap a span.
func (x *Map[V]) Overlapping(span Span) iter.Seq[Piece[V]] {
	return func(yield func(Piece[V]) bool) {
		i := x.firsts.floor(span.Start, false)
		for j := x.leaves[i].starts.floor(span.Start, false); i < len(x.leaves); i, j = i+1, 0 {
			for ; j < len(x.leaves[i].values); j++ {
				if p := x.piece(i, j); !Before(p.Start, span.End) || !yield(p) {
					return
				}
			}
		}
	}
}

// With returns a map in which the pieces that overlap span have been replaced
// by others, which cover the same keys.
func (x *Map[V]) With(span Span, replacement []Piece[V]) *Map[V] {
	first, last := x.firsts.floor(span.Start, false), len(x.leaves)-1
	if j := x.leaves[first].starts.floor(span.Start, false); len(replacement) == 1 && x.piece(first, j).Covers(replacement[0].Span) {
		l, leaves := *x.leaves[first], slices.Clone(x.leaves) // only a value changes, as when a range gets a new leader
		l.values, leaves[first] = slices.Clone(l.values), &l
		l.values[j] = replacement[0].Value
		return &Map[V]{x.firsts, leaves}
	}
	if len(span.End) > 0 {
		last = x.firsts.floor(span.End, true)
	}
	if last+1 < len(x.leaves) && len(x.leaves[last].values) < leafSize/4 {
		last++ // so that leaves that have shrunk do not pile up
	}
	pieces := make([]Piece[V], 0, leafSize+len(replacement))
	for p := range x.Overlapping(Span{Start: x.firsts.at(first), End: x.end(last)}) {
		if p.Overlaps(span) {
			pieces, replacement = append(pieces, replacement...), nil
		} else {
			pieces = append(pieces, p)
		}
	}
	leaves := slices.Concat(x.leaves[:first], leavesOf(pieces), x.leaves[last+1:])
	if first == last && len(leaves) == len(x.leaves) {
		return &Map[V]{x.firsts, leaves}
	}
	return mapOf(leaves)
}

// Assign returns a map in which span is one piece, and the pieces that it cuts keep their rest.
func (x *Map[V]) Assign(span Span, value V) *Map[V] {
	old, pieces := slices.Collect(x.Overlapping(span)), make([]Piece[V], 0, 3)
	if first := old[0]; bytes.Compare(first.Start, span.Start) < 0 {
		pieces = append(pieces, Piece[V]{Span{first.Start, span.Start}, first.Value})
	}
	pieces = append(pieces, Piece[V]{span, value})
	if last := old[len(old)-1]; CompareEnds(span.End, last.End) < 0 {
		pieces = append(pieces, Piece[V]{Span{span.End, last.End}, last.Value})
	}
	return x.With(span, pieces)
}
