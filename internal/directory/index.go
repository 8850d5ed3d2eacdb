package directory

import (
	"bytes"
	"iter"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/keys"
)

// leafSize is the most pieces in a leaf. A change copies one or two leaves and
// the list of leaves.
const leafSize = 64

// An index is an immutable cut of the whole keyspace into pieces.
//
// A client looks up a key for every request, and what that costs is cache misses.
// So the index has two levels, each with its keys packed side by side.
type index struct {
	firsts packedKeys // where each leaf starts
	leaves []*leaf
}

type leaf struct {
	starts packedKeys
	routes []*seampb.Route
}

// A piece is a span and the newest route known for it, or nil.
type piece struct {
	keys.Span
	route *seampb.Route
}

// packedKeys is a sorted list of keys.
type packedKeys struct {
	bytes   []byte
	offsets []uint32 // one more than there are keys
}

func pack(n int, key func(int) []byte) packedKeys {
	p := packedKeys{offsets: make([]uint32, n+1)}
	for i := range n {
		p.offsets[i+1] = p.offsets[i] + uint32(len(key(i)))
	}
	p.bytes = make([]byte, p.offsets[n])
	for i := range n {
		copy(p.at(i), key(i))
	}
	return p
}

func (p *packedKeys) at(i int) []byte { return p.bytes[p.offsets[i]:p.offsets[i+1]] }

// floor finds the last key that is at most key, or before it if strict. The
// first key must be one.
func (p *packedKeys) floor(key []byte, strict bool) int {
	lo, hi := 0, len(p.offsets)-1
	for hi-lo > 1 {
		mid := (lo + hi) / 2
		if order := bytes.Compare(p.at(mid), key); order < 0 || order == 0 && !strict {
			lo = mid
		} else {
			hi = mid
		}
	}
	return lo
}

func newIndex(leaves []*leaf) *index {
	return &index{pack(len(leaves), func(i int) []byte { return leaves[i].starts.at(0) }), leaves}
}

// leavesOf spreads adjacent pieces evenly over as few leaves as hold them.
func leavesOf(pieces []piece) (leaves []*leaf) {
	count := (len(pieces) + leafSize - 1) / leafSize
	for chunk := range slices.Chunk(pieces, (len(pieces)+count-1)/count) {
		l := &leaf{pack(len(chunk), func(i int) []byte { return chunk[i].Start }), make([]*seampb.Route, len(chunk))}
		for i, p := range chunk {
			l.routes[i] = p.route
		}
		leaves = append(leaves, l)
	}
	return leaves
}

// find returns the route of key, or if strict of the keys just before it.
func (x *index) find(key []byte, strict bool) *seampb.Route {
	l := x.leaves[x.firsts.floor(key, strict)]
	return l.routes[l.starts.floor(key, strict)]
}

// end returns where the i-th leaf ends.
func (x *index) end(i int) []byte {
	if i+1 == len(x.leaves) {
		return nil
	}
	return x.firsts.at(i + 1)
}

// overlapping yields, whole and in order, the pieces that overlap a span.
func (x *index) overlapping(span keys.Span) iter.Seq[piece] {
	return func(yield func(piece) bool) {
		i := x.firsts.floor(span.Start, false)
		for j := x.leaves[i].starts.floor(span.Start, false); i < len(x.leaves); i, j = i+1, 0 {
			for l := x.leaves[i]; j < len(l.routes); j++ {
				p := piece{keys.Span{Start: l.starts.at(j), End: x.end(i)}, l.routes[j]}
				if j+1 < len(l.routes) {
					p.End = l.starts.at(j + 1)
				}
				if !keys.Before(p.Start, span.End) || !yield(p) {
					return
				}
			}
		}
	}
}

// with returns an index in which the pieces that overlap span have been replaced
// by others, which cover the same keys.
func (x *index) with(span keys.Span, replacement []piece) *index {
	first, last := x.firsts.floor(span.Start, false), len(x.leaves)-1
	if len(span.End) > 0 {
		last = x.firsts.floor(span.End, true)
	}
	if last+1 < len(x.leaves) && len(x.leaves[last].routes) < leafSize/4 {
		last++ // so that leaves that have shrunk do not pile up
	}
	pieces := make([]piece, 0, leafSize+len(replacement))
	for p := range x.overlapping(keys.Span{Start: x.firsts.at(first), End: x.end(last)}) {
		if p.Overlaps(span) {
			pieces, replacement = append(pieces, replacement...), nil
		} else {
			pieces = append(pieces, p)
		}
	}
	leaves := slices.Concat(x.leaves[:first], leavesOf(pieces), x.leaves[last+1:])
	if first == last && len(leaves) == len(x.leaves) {
		return &index{x.firsts, leaves}
	}
	return newIndex(leaves)
}
