package keys

import (
	"bytes"
	"iter"
	"slices"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// A leaf has at most leafSize pieces, and a branch at most branchSize children. A change copies a node or two on each level.
const leafSize, branchSize = 64, 64

// A Map is an immutable cut of the whole keyspace into pieces, each with a value.
//
// Every request looks up a key, at the client and at the store, and what that costs is cache misses. So the map is
// a shallow tree, with each node's keys packed side by side. Three levels hold about 100,000 pieces.
type Map[V any] struct {
	root   node[V]
	height int // the levels of branches
}

// A node is a leaf, with a value for each start, or a branch, with a child for each.
type node[V any] struct {
	starts   packedKeys
	values   []V
	children []*node[V]
}

// A Piece is a span and its value.
type Piece[V any] struct {
	Span
	Value V
}

// NewMap returns a map of one piece, whose value is zero.
func NewMap[V any]() *Map[V] { return MapOf([]Piece[V]{{}}) }

// MapOf returns a map of pieces that are in order, of which the first begins the keyspace. Each ends where the next starts.
func MapOf[V any](pieces []Piece[V]) *Map[V] {
	return mapOf(leavesOf(valuesOf(pieces), func(i int) []byte { return pieces[i].Start }), 0)
}

func valuesOf[V any](pieces []Piece[V]) []V {
	values := make([]V, len(pieces))
	for i, p := range pieces {
		values[i] = p.Value
	}
	return values
}

// mapOf puts one root over the nodes of a level.
func mapOf[V any](level []*node[V], height int) *Map[V] {
	for ; len(level) > 1; height++ {
		level = branchesOf(level)
	}
	for ; len(level[0].children) == 1; height-- {
		level = level[0].children
	}
	return &Map[V]{*level[0], height}
}

// evenly cuts n things into as few runs of at most size as hold them.
func evenly(n, size int) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for i, runs := 0, (n+size-1)/size; i < runs && yield(n*i/runs, n*(i+1)/runs); {
			i++
		}
	}
}

func leavesOf[V any](values []V, start func(int) []byte) (leaves []*node[V]) {
	for from, to := range evenly(len(values), leafSize) {
		leaves = append(leaves, &node[V]{starts: pack(to-from, func(i int) []byte { return start(from + i) }), values: own(values, from, to)})
	}
	return leaves
}

func branchesOf[V any](children []*node[V]) (branches []*node[V]) {
	for from, to := range evenly(len(children), branchSize) {
		branches = append(branches, &node[V]{starts: pack(to-from, func(i int) []byte { return children[from+i].starts.at(0) }), children: own(children, from, to)})
	}
	return branches
}

// own returns a part of a list that does not keep the rest alive.
func own[T any](list []T, from, to int) []T {
	if to-from == len(list) {
		return list
	}
	return slices.Clone(list[from:to])
}

func (x *Map[V]) leafOf(key []byte) *node[V] {
	n := &x.root
	for range x.height {
		n = n.children[n.starts.floor(key, false)]
	}
	return n
}

// At returns the value of a key.
func (x *Map[V]) At(key []byte) V {
	l := x.leafOf(key)
	return l.values[l.starts.floor(key, false)]
}

// AtEach is At for a few keys, whose waits for memory overlap.
func (x *Map[V]) AtEach(keys [][]byte, values []V) {
	var few [16]*node[V]
	leaves := few[:0]
	for _, key := range keys {
		l := x.leafOf(key)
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
	var end []byte
	for n := &x.root; ; {
		i := n.lastBefore(key)
		if end = n.endOf(i, end); n.children == nil {
			return Piece[V]{Span{n.starts.at(i), end}, n.values[i]}
		}
		n = n.children[i]
	}
}

func (n *node[V]) len() int { return len(n.starts.heads) }

// lastBefore finds the last start before the end of a span.
func (n *node[V]) lastBefore(end []byte) int {
	if len(end) == 0 {
		return n.len() - 1
	}
	return n.starts.floor(end, true)
}

// endOf returns where the i-th piece or child ends, given where the node does.
func (n *node[V]) endOf(i int, end []byte) []byte {
	if i+1 == n.len() {
		return end
	}
	return n.starts.at(i + 1)
}

// Overlapping yields, whole and in order, the pieces that overlap a span.
func (x *Map[V]) Overlapping(span Span) iter.Seq[Piece[V]] {
	return func(yield func(Piece[V]) bool) {
		for key := span.Start; ; {
			l, end := x.leafAndEnd(key)
			for i := l.starts.floor(key, false); i < l.len(); i++ {
				if p := (Piece[V]{Span{l.starts.at(i), l.endOf(i, end)}, l.values[i]}); !Before(p.Start, span.End) || !yield(p) {
					return
				}
			}
			if key = end; len(end) == 0 {
				return
			}
		}
	}
}

func (x *Map[V]) leafAndEnd(key []byte) (n *node[V], end []byte) {
	n = &x.root
	for range x.height {
		i := n.starts.floor(key, false)
		n, end = n.children[i], n.endOf(i, end)
	}
	return n, end
}

// With returns a map in which the pieces that overlap span have been replaced
// by others, which cover the same keys.
func (x *Map[V]) With(span Span, replacement []Piece[V]) *Map[V] {
	return mapOf(x.root.with(span, replacement), x.height)
}

// with returns the nodes that take a node's place, if any. It has pieces in the span, and the replacement goes where the first was.
func (n *node[V]) with(span Span, replacement []Piece[V]) []*node[V] {
	first, last := n.starts.floor(span.Start, false), n.lastBefore(span.End)
	if n.children == nil {
		values := slices.Concat(n.values[:first], valuesOf(replacement), n.values[last+1:])
		if first == last && len(replacement) == 1 && bytes.Equal(replacement[0].Start, n.starts.at(first)) { // as when a range gets a new leader
			return []*node[V]{{starts: n.starts, values: values}}
		}
		return leavesOf(values, func(i int) []byte {
			if i < first {
				return n.starts.at(i)
			} else if i -= first; i < len(replacement) {
				return replacement[i].Start
			}
			return n.starts.at(last + 1 + i - len(replacement))
		})
	}
	changed := n.children[first].with(span, replacement)
	if last > first {
		changed = append(changed, n.children[last].with(span, nil)...)
	}
	if slices.ContainsFunc(changed, (*node[V]).shrunk) { // so that such nodes do not pile up
		if last+1 < n.len() {
			last++
			changed = append(changed, n.children[last])
		} else if first > 0 {
			first--
			changed = slices.Insert(changed, 0, n.children[first])
		}
		changed = respread(changed)
	}
	children := slices.Concat(n.children[:first], changed, n.children[last+1:])
	if first == last && len(changed) == 1 && bytes.Equal(changed[0].starts.at(0), n.starts.at(first)) {
		return []*node[V]{{starts: n.starts, children: children}}
	}
	return branchesOf(children)
}

func (n *node[V]) shrunk() bool {
	return len(n.values) < leafSize/4 && len(n.children) < branchSize/4
}

// respread shares out evenly what some neighbors hold.
func respread[V any](neighbors []*node[V]) []*node[V] {
	var all node[V]
	var starts [][]byte
	for _, n := range neighbors {
		all.values, all.children = append(all.values, n.values...), append(all.children, n.children...)
		for i := range n.values {
			starts = append(starts, n.starts.at(i))
		}
	}
	if all.children != nil {
		return branchesOf(all.children)
	}
	return leavesOf(all.values, func(i int) []byte { return starts[i] })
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

// Diff tells how a map's values differ from an older one's, which may be nil: it calls count with 1 for some of the
// map's pieces, and with -1 for some of the older's. The rest are the same in both, and cost no time.
func (x *Map[V]) Diff(older *Map[V], count func(value V, delta int)) {
	levels, heights := [2][]*node[V]{{&x.root}}, [2]int{x.height}
	if older != nil {
		levels[1], heights[1] = []*node[V]{&older.root}, older.height
	}
	for height := max(heights[0], heights[1]); height >= 0; height-- {
		sides := map[*node[V]]int{}
		for _, n := range slices.Concat(levels[0], levels[1]) {
			sides[n]++
		}
		for side, level := range levels {
			if heights[side] < height {
				continue
			}
			levels[side] = nil
			for _, n := range level {
				if sides[n] > 1 {
					continue
				}
				levels[side] = append(levels[side], n.children...)
				for _, value := range n.values {
					count(value, 1-2*side)
				}
			}
		}
	}
}
