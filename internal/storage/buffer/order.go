package buffer

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/storage/pointread"
)

const (
	leafItems = 512
	// The lock is let go after so many items, and a cursor takes so many at a time.
	itemsAtOnce = 64
)

// order has a buffer's items by their keys, and the latest first among those of one key.
//
// It is a list of leaves, each for a span. An item is only appended to its leaf, and a leaf is
// sorted when it is full or is read. A task keeps it nearly up to date, and a reader does the rest.
type order struct {
	mu     sync.Mutex
	leaves []*leaf
	// through is the offset of the first item that it lacks.
	through uint32
	scratch []uint32
}

type leaf struct {
	// It begins at this key and offset.
	key    []byte
	offset uint32
	room   [60]byte // for the key, so that a search finds it close by
	// The first so many are in order.
	sorted  int
	offsets []uint32
}

func (o *order) init() { o.leaves, o.through = []*leaf{{offset: math.MaxUint32}}, firstItem }

func compareItems(aKey []byte, a uint32, bKey []byte, b uint32) int {
	if order := bytes.Compare(aKey, bKey); order != 0 {
		return order
	}
	return cmp.Compare(b, a)
}

func (o *order) leafOf(key []byte, offset uint32) int {
	return sort.Search(len(o.leaves), func(i int) bool { return compareItems(o.leaves[i].key, o.leaves[i].offset, key, offset) > 0 }) - 1
}

// Sort brings the order up to date, so that readers need not.
func (b *Buffer) Sort() {
	b.lockOrder(b.end.Load())
	b.order.mu.Unlock()
}

// lockOrder returns once the order has the items before end, with its lock held.
func (b *Buffer) lockOrder(end uint32) {
	o := &b.order
	o.mu.Lock()
	for n := 1; o.through < end; n++ {
		it := b.Item(o.through)
		if op := it.Op(); op != Link && !op.Clears() {
			b.place(it.Key(), o.through)
		}
		if o.through += it.Size(); n%itemsAtOnce == 0 {
			o.mu.Unlock()
			o.mu.Lock()
		}
	}
}

func (b *Buffer) place(key []byte, offset uint32) {
	o := &b.order
	i := o.leafOf(key, offset)
	l := o.leaves[i]
	if l.offsets = append(l.offsets, offset); len(l.offsets) < leafItems {
		return
	}
	b.sortLeaf(l)
	const half = leafItems / 2
	right := &leaf{offset: l.offsets[half], sorted: half, offsets: append(make([]uint32, 0, leafItems), l.offsets[half:]...)}
	right.key = append(right.room[:0], b.Item(right.offset).Key()...)
	l.offsets, l.sorted = l.offsets[:half], half
	o.leaves = slices.Insert(o.leaves, i+1, right)
}

func (b *Buffer) sortLeaf(l *leaf) {
	if l.sorted == len(l.offsets) {
		return
	}
	compare := func(x, y uint32) int { return compareItems(b.Item(x).Key(), x, b.Item(y).Key(), y) }
	added := append(b.order.scratch[:0], l.offsets[l.sorted:]...)
	b.prefetch(l.offsets[len(l.offsets)-min(len(l.offsets), 8*len(added)):], 64)
	slices.SortFunc(added, compare)
	old := l.offsets[:l.sorted]
	for i, offset := range slices.Backward(added) {
		at, _ := slices.BinarySearchFunc(old, offset, compare)
		copy(l.offsets[at+i+1:], old[at:])
		l.offsets[at+i], old = offset, old[:at]
	}
	l.sorted, b.order.scratch = len(l.offsets), added
}

func (b *Buffer) prefetch(offsets []uint32, size int) {
	for _, offset := range offsets {
		it := b.Item(offset)
		prefetch.Slice(it[:min(size, len(it))])
	}
}

// Cursor walks the keys that a buffer had at one moment, and is on the latest item of each.
type Cursor struct {
	*Buffer
	end       uint32
	clearings *clearings
	// Upper is nil for no bound, and Key is nil at the end.
	Upper, Key []byte

	// taken is a copy of a part of the order.
	taken   [itemsAtOnce]uint32
	at, len int
}

// Cursor is for whoever keeps commits out meanwhile.
func (b *Buffer) Cursor(upper []byte) Cursor {
	return Cursor{Buffer: b, end: b.end.Load(), clearings: b.cleared.Load(), Upper: upper}
}

// Cleared marks the spans that the buffer had cleared by the cursor's moment.
func (c *Cursor) Cleared() pointread.Marks { return c.clearings.all }

// RangeDeleted leaves out those whose entries were deleted one by one.
func (c *Cursor) RangeDeleted() pointread.Marks { return c.clearings.ranges }

func (c *Cursor) offset() uint32 { return c.taken[c.at] }

// Current is the item that the cursor is on.
func (c *Cursor) Current() Item { return c.Item(c.offset()) }

// Seek moves to the first key at or after one.
func (c *Cursor) Seek(key []byte) {
	c.take(key, math.MaxUint32)
	c.arrive()
}

// Step moves to the next key.
func (c *Cursor) Step() {
	for passed := c.Key; c.Key != nil && bytes.Equal(c.Key, passed); c.arrive() {
		if c.at++; c.at == c.len {
			c.take(passed, 0)
		}
	}
}

func (c *Cursor) arrive() {
	if c.Key = nil; c.at < c.len {
		if key := c.Current().Key(); c.Upper == nil || bytes.Compare(key, c.Upper) < 0 {
			c.Key = key
		}
	}
	c.prefetch(c.taken[min(c.at+6, c.len):min(c.at+7, c.len)], 256)
}

// take copies from a place in the order on.
func (c *Cursor) take(key []byte, offset uint32) {
	c.at, c.len = 0, 0
	c.lockOrder(c.end)
	defer c.order.mu.Unlock()
	for _, l := range c.order.leaves[c.order.leafOf(key, offset):] {
		for _, next := range l.offsets[c.rank(l, key, offset):] {
			if next < c.end && c.len < len(c.taken) {
				c.taken[c.len], c.len = next, c.len+1
			}
		}
		if c.len > 0 {
			c.prefetch(c.taken[:min(c.len, 6)], 256)
			return
		}
	}
}

// rank sorts a leaf, and counts its items before a place.
func (c *Cursor) rank(l *leaf, key []byte, offset uint32) int {
	c.sortLeaf(l)
	return sort.Search(len(l.offsets), func(i int) bool { return compareItems(c.Item(l.offsets[i]).Key(), l.offsets[i], key, offset) >= 0 })
}

// KeyBefore returns the last key before one, or nil. It does not move the cursor.
func (c *Cursor) KeyBefore(key []byte) []byte {
	c.lockOrder(c.end)
	defer c.order.mu.Unlock()
	for _, l := range slices.Backward(c.order.leaves[:c.order.leafOf(key, math.MaxUint32)+1]) {
		for _, offset := range slices.Backward(l.offsets[:c.rank(l, key, math.MaxUint32)]) {
			if offset < c.end {
				return c.Item(offset).Key()
			}
		}
	}
	return nil
}

// Sets reports whether the item gives its key a value that the buffer does not go on to clear.
func (c *Cursor) Sets() bool {
	return c.Current().Op() == Set && int64(c.offset()) > c.clearings.all.At(c.Key)
}

// Back returns the key that is so many items before one, or nil.
func (c *Cursor) Back(key []byte, items int) []byte {
	c.lockOrder(c.end)
	defer c.order.mu.Unlock()
	leaves := c.order.leaves[:c.order.leafOf(key, math.MaxUint32)+1]
	last := leaves[len(leaves)-1]
	items += len(last.offsets) - c.rank(last, key, math.MaxUint32)
	for _, l := range slices.Backward(leaves) {
		if items -= len(l.offsets); items <= 0 {
			c.sortLeaf(l)
			return c.Item(l.offsets[-items]).Key()
		}
	}
	return nil
}
