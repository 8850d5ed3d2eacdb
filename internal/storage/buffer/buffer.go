// Package buffer holds the changes to stored keys that are not yet in the engine's tables. Changes has
// those of one commit, and a Buffer those of many. Neither knows what the keys and the values mean.
package buffer

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/striped"
	"github.com/seamkv/seam/internal/storage/offheap"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// A Buffer takes the place of Pebble's memtable. It holds commits in the order in which they came,
// so a commit costs a copy. A hash table finds a key's entries, and an order (order.go) serves iterators.
//
// It only grows. So a reader needs no lock, and sees one moment by ignoring what lies beyond an offset.
type Buffer struct {
	// Number is its owner's, and is set before the buffer is shared.
	Number uint64
	arena
	// cleared is replaced after end has passed the items that it lists.
	cleared atomic.Pointer[clearings]
	_       [64]byte // readers only read the above

	// end is where the last whole commit ends.
	end atomic.Uint32
	// Pins counts its readers. The engine owns it until the tables have it, and all the earlier ones.
	striped.Pins

	// These are the writer's, until it is sealed.
	next uint32
	// ready is how much of the memory has been faulted in ahead.
	ready     int
	slotsUsed int
	clearing  *clearings

	order order
}

// An arena is a buffer's memory, which a later buffer may take over.
type arena struct {
	memory []byte
	// slots is the hash table. A slot has the upper half of a hash, and the offset of the last item with it.
	slots []atomic.Uint64
	// Both are valid while owner is reachable.
	owner *[16]byte
}

// clearings marks spans of stored keys with the offset of the last item that cleared them.
type clearings struct {
	all pointread.Marks
	// ranges leaves out those whose entries were deleted one by one.
	ranges pointread.Marks
}

// An Item is a change, in the buffer's memory: the offset of the last item with the same
// hash, the op and the size of the key, the size of the value, and then those two.
type Item []byte

// ItemHeader is what an item takes besides its key and its value.
const ItemHeader = 12

func (it Item) previous() uint32 { return binary.LittleEndian.Uint32(it) }
func (it Item) Op() Op           { return Op(it[4]) }
func (it Item) keyEnd() uint32   { return ItemHeader + binary.LittleEndian.Uint32(it[4:])>>8 }
func (it Item) Size() uint32     { return it.keyEnd() + binary.LittleEndian.Uint32(it[8:]) }
func (it Item) Key() []byte      { return it[ItemHeader:it.keyEnd():it.keyEnd()] }
func (it Item) Value() []byte    { return it[it.keyEnd():it.Size():it.Size()] }

// Item returns the one at an offset, followed by the rest of the memory.
func (b *Buffer) Item(offset uint32) Item { return b.memory[offset:] }

// No item is at offset 0, which stands for none.
const firstItem = 1

// bytesPerSlot lets memory run out before the hash table does, unless entries are tiny.
const bytesPerSlot = 128

// New returns one that has room for so many bytes, and so many items in its hash table.
func New(size, items int) *Buffer {
	owner := new([16]byte)
	return bufferIn(arena{offheap.Make[byte](owner, firstItem+size), offheap.Make[atomic.Uint64](owner, max(size/bytesPerSlot, 2*items)+1), owner})
}

func bufferIn(a arena) *Buffer {
	b := &Buffer{arena: a, next: firstItem, clearing: new(clearings)}
	b.order.init()
	b.Publish()
	b.Own()
	return b
}

// Next is the offset that the next item will have.
func (b *Buffer) Next() uint32 { return b.next }

// Size is the bytes that its items take.
func (b *Buffer) Size() int { return int(b.next - firstItem) }

// Fits reports whether there is room for so many more bytes and items.
func (b *Buffer) Fits(size, items int) bool {
	return int(b.next)+size <= len(b.memory) && b.slotsUsed+items <= len(b.slots)*3/4 && len(b.clearing.all) < pointread.MaxMarks
}

// Add appends an item, which readers ignore until Publish, and which only a Cursor finds.
func (b *Buffer) Add(op Op, key, value []byte) {
	offset, it := b.next, b.Item(b.next)
	binary.LittleEndian.PutUint32(it[4:], uint32(len(key))<<8|uint32(op))
	binary.LittleEndian.PutUint32(it[8:], uint32(len(value)))
	copy(it[ItemHeader:], key)
	copy(it[ItemHeader+len(key):], value)
	b.next += it.Size()
	if op.Clears() {
		span, c := keys.Span{Start: key, End: value}, *b.clearing
		if c.all = c.all.With(span, int64(offset)); op == DeleteRange {
			c.ranges = c.ranges.With(span, int64(offset))
		}
		b.clearing = &c
	}
}

// AddHashed is Add for an item that Find must know of. A key's items must come oldest first.
func (b *Buffer) AddHashed(op Op, hash uint64, key, value []byte) {
	offset := b.next
	b.Add(op, key, value)
	slot, previous := b.slot(hash)
	if previous == 0 {
		b.slotsUsed++
	}
	binary.LittleEndian.PutUint32(b.Item(offset), previous)
	slot.Store(hash&^offsetMask | uint64(offset))
}

// Publish lets readers see all that was added, and returns how many more bytes that is.
func (b *Buffer) Publish() (bytes int) {
	bytes = int(b.next - b.end.Load())
	if b.end.Store(b.next); b.cleared.Load() != b.clearing {
		b.cleared.Store(b.clearing)
	}
	return bytes
}

const offsetMask = 1<<32 - 1

func (b *Buffer) home(hash uint64) int { return int(hash & offsetMask * uint64(len(b.slots)) >> 32) }

// slot returns the one for a hash, and the offset that it has.
func (b *Buffer) slot(hash uint64) (*atomic.Uint64, uint32) {
	for i := b.home(hash); ; i++ {
		if i == len(b.slots) {
			i = 0
		}
		if found := b.slots[i].Load(); found == 0 || found>>32 == hash>>32 {
			return &b.slots[i], uint32(found)
		}
	}
}

// Prefetch has the processor load where Find and AddHashed begin.
func (b *Buffer) Prefetch(hash uint64) { prefetch.Value(&b.slots[b.home(hash)]) }

// longChain is how many of a key's items a lookup passes before it asks the order instead.
const longChain = 32

// A Finding is what a buffer knows of a key.
type Finding uint8

const (
	// Unknown leaves it to what lies beneath the buffer.
	Unknown Finding = iota
	// Certain may also mean that there is no item, here or beneath.
	Certain
	// Collected leaves it to a Cursor, since an item with the prefix is a deletion.
	Collected
)

// Find returns the first item at or after a target that is as long as that, and shares its first prefixLen bytes.
func (b *Buffer) Find(hash uint64, target []byte, prefixLen int) (Item, Finding) {
	clearedAt := uint32(b.cleared.Load().all.At(target))
	end, prefix := b.end.Load(), target[:prefixLen]
	_, offset := b.slot(hash)
	for passed := 0; offset > clearedAt; offset, passed = b.Item(offset).previous(), passed+1 {
		if passed == longChain {
			c := Cursor{Buffer: b, end: end}
			if c.Seek(target); c.Key == nil || !bytes.HasPrefix(c.Key, prefix) {
				break
			} else if offset = c.offset(); offset < clearedAt {
				return nil, Collected
			}
		}
		switch it := b.Item(offset); {
		case offset >= end, len(it.Key()) != len(target), !bytes.HasPrefix(it.Key(), prefix):
		case it.Op() != Set:
			return nil, Collected
		case bytes.Compare(it.Key(), target) >= 0:
			return it, Certain
		}
	}
	if clearedAt > 0 {
		return nil, Certain
	}
	return nil, Unknown
}
