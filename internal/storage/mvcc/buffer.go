package mvcc

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/offheap"
	"github.com/seamkv/seam/internal/storage/pointread"
)

// A buffer takes the place of Pebble's memtable. It holds commits in the order in which they came,
// so a commit costs a copy. A hash table finds a key's entries, and an order (order.go) serves iterators.
//
// It only grows. So a reader needs no lock, and sees one moment by ignoring what lies beyond an offset.
type buffer struct {
	number uint64
	arena
	// cleared is replaced after end has passed the items that it lists.
	cleared atomic.Pointer[clearings]
	_       [64]byte // readers only read the above

	// end is where the last whole commit ends.
	end atomic.Uint32
	// pins counts its readers, of whom the engine is one until the tables have it all. At 0 it is over.
	pins atomic.Int64

	// These are the writer's, until it is sealed.
	next uint32
	// ready is how much of the memory has been faulted in ahead.
	ready     int
	slotsUsed int
	clearing  *clearings
	// reached is how far it brings each track.
	reached []trackMark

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

// An item is a change, in the buffer's memory: the offset of the last item with the same
// hash, the op and the size of the key, the size of the value, and then those two.
type item []byte

const itemHeader = 12

func (it item) previous() uint32 { return binary.LittleEndian.Uint32(it) }
func (it item) op() op           { return op(it[4]) }
func (it item) keyEnd() uint32   { return itemHeader + binary.LittleEndian.Uint32(it[4:])>>8 }
func (it item) size() uint32     { return it.keyEnd() + binary.LittleEndian.Uint32(it[8:]) }
func (it item) key() []byte      { return it[itemHeader:it.keyEnd():it.keyEnd()] }
func (it item) value() []byte    { return it[it.keyEnd():it.size():it.size()] }

func (b *buffer) item(offset uint32) item { return b.memory[offset:] }

// No item is at offset 0, which stands for none.
const firstItem = 1

// bytesPerSlot lets memory run out before the hash table does, unless entries are tiny.
const bytesPerSlot = 128

// newBuffer returns one that has room for so many bytes, and so many items in its hash table.
func newBuffer(size, items int) *buffer {
	owner := new([16]byte)
	return bufferIn(arena{offheap.Make[byte](owner, firstItem+size), offheap.Make[atomic.Uint64](owner, max(size/bytesPerSlot, 2*items)+1), owner})
}

func bufferIn(a arena) *buffer {
	b := &buffer{arena: a, next: firstItem, clearing: new(clearings)}
	b.order.init()
	b.publish()
	b.pins.Store(1)
	return b
}

func (b *buffer) size() int { return int(b.next - firstItem) }

func (b *buffer) fits(size, items int) bool {
	return int(b.next)+size <= len(b.memory) && b.slotsUsed+items <= len(b.slots)*3/4 && len(b.clearing.all) < pointread.MaxMarks
}

// add appends an item, which readers ignore until publish.
func (b *buffer) add(op op, hash uint64, key, value []byte) {
	offset, it := b.next, b.item(b.next)
	binary.LittleEndian.PutUint32(it[4:], uint32(len(key))<<8|uint32(op))
	binary.LittleEndian.PutUint32(it[8:], uint32(len(value)))
	copy(it[itemHeader:], key)
	copy(it[itemHeader+len(key):], value)
	b.next += it.size()
	switch {
	case op.clears():
		span, c := keys.Span{Start: key, End: value}, *b.clearing
		if c.all = c.all.With(span, int64(offset)); op == opDeleteRange {
			c.ranges = c.ranges.With(span, int64(offset))
		}
		b.clearing = &c
	case isHashed(op, key):
		slot, previous := b.slot(hash)
		if previous == 0 {
			b.slotsUsed++
		}
		binary.LittleEndian.PutUint32(it, previous)
		slot.Store(hash&^offsetMask | uint64(offset))
	}
}

// isHashed reports whether a lookup must know of a change.
func isHashed(op op, key []byte) bool { return (op == opSet || op == opDelete) && key[0] == dataPrefix }

func (b *buffer) publish() {
	if b.end.Store(b.next); b.cleared.Load() != b.clearing {
		b.cleared.Store(b.clearing)
	}
}

const offsetMask = 1<<32 - 1

func (b *buffer) home(hash uint64) int { return int(hash & offsetMask * uint64(len(b.slots)) >> 32) }

// slot returns the one for a hash, and the offset that it has.
func (b *buffer) slot(hash uint64) (*atomic.Uint64, uint32) {
	for i := b.home(hash); ; i++ {
		if i == len(b.slots) {
			i = 0
		}
		if found := b.slots[i].Load(); found == 0 || found>>32 == hash>>32 {
			return &b.slots[i], uint32(found)
		}
	}
}

// pin fails if the buffer is over, and then the tables have it and all the earlier ones.
func (b *buffer) pin() bool {
	for {
		if pins := b.pins.Load(); pins == 0 || b.pins.CompareAndSwap(pins, pins+1) {
			return pins > 0
		}
	}
}

func (b *buffer) unpin() { b.pins.Add(-1) }

// A finding is what the buffers know of an entry.
type finding uint8

const (
	notBuffered finding = iota
	// certain may also mean that there is none, here or beneath.
	certain
	// collected leaves it to an iterator.
	collected
)

// longChain is how many of a key's items a lookup passes before it asks the order instead.
const longChain = 32

// seekBuffer is seek within one buffer.
func (f *finder) seekBuffer(b *buffer, hash uint64) (int64, finding) {
	clearedAt := uint32(b.cleared.Load().all.At(f.Target))
	end, prefix := b.end.Load(), f.Target[:prefixLen(f.Target)]
	_, offset := b.slot(hash)
	for passed := 0; offset > clearedAt; offset, passed = b.item(offset).previous(), passed+1 {
		if passed == longChain {
			c := bufferCursor{buffer: b, end: end}
			if c.seek(f.Target); c.key == nil || !bytes.HasPrefix(c.key, prefix) {
				break
			} else if offset = c.offset(); offset < clearedAt {
				return 0, collected
			}
		}
		switch it := b.item(offset); {
		case offset >= end, len(it.key()) != len(f.Target), !bytes.HasPrefix(it.key(), prefix):
		case it.op() != opSet:
			return 0, collected
		case bytes.Compare(it.key(), f.Target) >= 0:
			f.Found = append(f.Found[:0], it.value()...)
			return timestampOf(it.key()), certain
		}
	}
	if clearedAt > 0 {
		return 0, certain
	}
	return 0, notBuffered
}

// seekBuffers is seek for what the tables may lack.
func (f *finder) seekBuffers(buffers []*buffer, hash uint64) (ts int64, found finding) {
	for i := 0; i < len(buffers) && found == notBuffered && buffers[i].pin(); i++ {
		ts, found = f.seekBuffer(buffers[i], hash)
		buffers[i].unpin()
	}
	return ts, found
}
