package raftlog

import (
	"math/bits"

	"github.com/seamkv/seam/internal/base/invariant"
)

// Entries in memory would be most of a node's garbage, so a batch keeps their memory to use again (journal/decisions/rarer-collections.md).
const (
	// There are two sizes of buffer for each power of two, from leastBuffer to mostBuffer.
	leastBuffer, mostBuffer = 1 << 6, 1 << 14
	bufferSizes             = 2*(14-6) + 1
	// maxFreeBytes is the most that a batch keeps.
	maxFreeBytes = 2 << 20
)

// buffers belong to a batch's owner.
type buffers struct {
	free  [bufferSizes][][]byte
	bytes int
}

// sizeFor returns the number and the size of the least buffer that holds so many bytes.
func sizeFor(bytes int) (number, size int) {
	last := uint(max(bytes, leastBuffer) - 1)
	shift := bits.Len(last) - 2
	halves := int(last>>shift) + 1 // 3 or 4
	return 2*shift + halves - 2*bits.Len(leastBuffer) + 2, halves << shift
}

func (b *buffers) copyOf(entry []byte) []byte {
	if len(entry) == 0 || len(entry) > mostBuffer {
		return append([]byte(nil), entry...)
	}
	number, size := sizeFor(len(entry))
	if len(b.free[number]) == 0 {
		return append(make([]byte, 0, size), entry...)
	}
	return append(b.pop(number), entry...)
}

func (b *buffers) pop(number int) []byte {
	last := len(b.free[number]) - 1
	buffer := b.free[number][last]
	b.free[number][last], b.free[number], b.bytes = nil, b.free[number][:last], b.bytes-cap(buffer)
	return buffer
}

// fullest returns the number of the size whose free buffers have the most bytes.
func (b *buffers) fullest() (fullest int) {
	most := 0
	for number, free := range b.free {
		if len(free) > 0 && len(free)*cap(free[0]) > most {
			fullest, most = number, len(free)*cap(free[0])
		}
	}
	return fullest
}

// takeBack takes what copyOf returned.
func (b *buffers) takeBack(entry []byte) {
	invariant.Poison(entry)
	if len(entry) == 0 || len(entry) > mostBuffer {
		return
	}
	number, size := sizeFor(len(entry))
	for b.bytes+size > maxFreeBytes { // sizes that have gone out of use must not keep the room
		b.pop(b.fullest())
	}
	b.free[number], b.bytes = append(b.free[number], entry[:0]), b.bytes+size
}

// Reuse is Release for entries that nothing points into any more. Later ones may take their memory.
func (b *Batch) Reuse(r *Range, index uint64) {
	if through, first := min(index, r.LastIndex()-uint64(r.unplaced)), r.firstCached(); through >= first {
		for _, entry := range r.cache.all()[:through-first+1] {
			b.buffers.takeBack(entry)
		}
	}
	r.Release(index)
}
