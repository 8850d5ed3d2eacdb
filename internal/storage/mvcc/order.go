package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/seamkv/seam/internal/base/prefetch"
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

// lockOrder returns once the order has the items before end, with its lock held.
func (b *buffer) lockOrder(end uint32) {
	o := &b.order
	o.mu.Lock()
	for n := 1; o.through < end; n++ {
		it := b.item(o.through)
		if op := it.op(); op != opLink && !op.clears() {
			b.place(it.key(), o.through)
		}
		if o.through += it.size(); n%itemsAtOnce == 0 {
			o.mu.Unlock()
			o.mu.Lock()
		}
	}
}

func (b *buffer) place(key []byte, offset uint32) {
	o := &b.order
	i := o.leafOf(key, offset)
	l := o.leaves[i]
	if l.offsets = append(l.offsets, offset); len(l.offsets) < leafItems {
		return
	}
	b.sortLeaf(l)
	const half = leafItems / 2
	right := &leaf{offset: l.offsets[half], sorted: half, offsets: append(make([]uint32, 0, leafItems), l.offsets[half:]...)}
	right.key = append(right.room[:0], b.item(right.offset).key()...)
	l.offsets, l.sorted = l.offsets[:half], half
	o.leaves = slices.Insert(o.leaves, i+1, right)
}

func (b *buffer) sortLeaf(l *leaf) {
	if l.sorted == len(l.offsets) {
		return
	}
	compare := func(x, y uint32) int { return compareItems(b.item(x).key(), x, b.item(y).key(), y) }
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

func (b *buffer) prefetch(offsets []uint32, size int) {
	for _, offset := range offsets {
		it := b.item(offset)
		prefetch.Slice(it[:min(size, len(it))])
	}
}

// bufferCursor walks the keys that a buffer had at one moment, and is on the latest item of each.
type bufferCursor struct {
	*buffer
	end       uint32
	clearings *clearings
	// upper is nil for no bound, and key is nil at the end.
	upper, key []byte

	// taken is a copy of a part of the order.
	taken   [itemsAtOnce]uint32
	at, len int
}

func (c *bufferCursor) offset() uint32 { return c.taken[c.at] }
func (c *bufferCursor) current() item  { return c.item(c.offset()) }

// seek moves to the first key at or after one.
func (c *bufferCursor) seek(key []byte) {
	c.take(key, math.MaxUint32)
	c.arrive()
}

func (c *bufferCursor) step() {
	for passed := c.key; c.key != nil && bytes.Equal(c.key, passed); c.arrive() {
		if c.at++; c.at == c.len {
			c.take(passed, 0)
		}
	}
}

func (c *bufferCursor) arrive() {
	if c.key = nil; c.at < c.len {
		if key := c.current().key(); c.upper == nil || bytes.Compare(key, c.upper) < 0 {
			c.key = key
		}
	}
	c.prefetch(c.taken[min(c.at+6, c.len):min(c.at+7, c.len)], 256)
}

// take copies from a place in the order on.
func (c *bufferCursor) take(key []byte, offset uint32) {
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
func (c *bufferCursor) rank(l *leaf, key []byte, offset uint32) int {
	c.sortLeaf(l)
	return sort.Search(len(l.offsets), func(i int) bool { return compareItems(c.item(l.offsets[i]).key(), l.offsets[i], key, offset) >= 0 })
}

// keyBefore returns the last key before one, or nil. It does not move the cursor.
func (c *bufferCursor) keyBefore(key []byte) []byte {
	c.lockOrder(c.end)
	defer c.order.mu.Unlock()
	for _, l := range slices.Backward(c.order.leaves[:c.order.leafOf(key, math.MaxUint32)+1]) {
		for _, offset := range slices.Backward(l.offsets[:c.rank(l, key, math.MaxUint32)]) {
			if offset < c.end {
				return c.item(offset).key()
			}
		}
	}
	return nil
}

// sets reports whether the item gives its key a value that the buffer does not go on to clear.
func (c *bufferCursor) sets() bool {
	return c.current().op() == opSet && int64(c.offset()) > c.clearings.all.At(c.key)
}
