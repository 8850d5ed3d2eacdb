package buffer

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/seamkv/seam/internal/base/keys"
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
	scratch []headed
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

// follows reports whether the leaf begins after an item.
func (l *leaf) follows(key []byte, offset uint32) bool {
	return compareItems(l.key, l.offset, key, offset) > 0
}

func (o *order) leafOf(key []byte, offset uint32) int {
	return sort.Search(len(o.leaves), func(i int) bool { return o.leaves[i].follows(key, offset) }) - 1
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
	for o.through < end {
		group := make([]uint32, 0, itemsAtOnce)
		for ; o.through < end && len(group) < itemsAtOnce; o.through += b.Item(o.through).Size() {
			if op := b.Item(o.through).Op(); op != Link && !op.Clears() {
				group = append(group, o.through)
			}
		}
		for len(group) > 0 {
			group = b.placeSome(group)
		}
		o.mu.Unlock()
		o.mu.Lock()
	}
}

// placeSome places the first few items, and returns the rest. It is leafOf for them side by side, so that their waits for memory overlap.
func (b *Buffer) placeSome(offsets []uint32) (rest []uint32) {
	leaves, group := b.order.leaves, offsets[:min(len(offsets), prefetch.Group)]
	var found [prefetch.Group]int
	for n := len(leaves); n > 1; n -= n / 2 {
		for i := range group {
			prefetch.Value(leaves[found[i]+n/2])
		}
		for i, offset := range group {
			l := leaves[found[i]+n/2]
			found[i] += n / 2 & ((compareItems(l.key, l.offset, b.Item(offset).Key(), offset) - 1) >> 1) // with no branch to mispredict
		}
	}
	for i := range group {
		prefetch.Next(leaves[found[i]].offsets)
	}
	for i, offset := range group {
		if b.place(found[i], offset); len(b.order.leaves) > len(leaves) { // the others may have moved
			return offsets[i+1:]
		}
	}
	return b.placeRun(found[len(group)-1], offsets[len(group):])
}

// placeRun places items for as long as they belong in one leaf, and returns the rest. Keys that are written in order then need no search.
func (b *Buffer) placeRun(i int, offsets []uint32) (rest []uint32) {
	o := &b.order
	for ; len(offsets) > 0; offsets = offsets[1:] {
		key := b.Item(offsets[0]).Key()
		if o.leaves[i].follows(key, offsets[0]) || i+1 < len(o.leaves) && !o.leaves[i+1].follows(key, offsets[0]) {
			break
		}
		b.place(i, offsets[0])
	}
	return offsets
}

func (b *Buffer) place(i int, offset uint32) {
	o := &b.order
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
	b.prefetch(l.offsets[len(l.offsets)-min(len(l.offsets), 8*(len(l.offsets)-l.sorted)):], 64)
	added := b.withHeads(l.offsets[l.sorted:])
	slices.SortFunc(added, func(x, y headed) int {
		if x.head != y.head {
			return cmp.Compare(x.head, y.head)
		}
		return compare(x.offset, y.offset)
	})
	old := l.offsets[:l.sorted]
	for i, item := range slices.Backward(added) {
		from, to := len(old), len(old)
		for step := 1 + len(old)/(i+1); from > 0; step *= 2 { // it belongs about as far from the end as the items are apart
			if from = max(to-step, 0); compare(old[from], item.offset) < 0 {
				from++
				break
			}
			to = from
		}
		at, _ := slices.BinarySearchFunc(old[from:to], item.offset, compare)
		at += from
		copy(l.offsets[at+i+1:], old[at:])
		l.offsets[at+i], old = item.offset, old[:at]
	}
	l.sorted = len(l.offsets)
}

// headed is an item, and the head of its key after what it shares with the others that are being sorted.
type headed struct {
	head   uint64
	offset uint32
}

func (b *Buffer) withHeads(offsets []uint32) []headed {
	common := b.Item(offsets[0]).Key()
	for _, offset := range offsets {
		if key := b.Item(offset).Key(); !bytes.HasPrefix(key, common) {
			common = keys.CommonPrefix(common, key)
		}
	}
	b.order.scratch = b.order.scratch[:0]
	for _, offset := range offsets {
		b.order.scratch = append(b.order.scratch, headed{keys.Head(b.Item(offset).Key()[len(common):]), offset})
	}
	return b.order.scratch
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
