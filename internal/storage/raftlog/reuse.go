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
	maxFreeBytes = 1 << 20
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
	last := len(b.free[number]) - 1
	if last < 0 {
		return append(make([]byte, 0, size), entry...)
	}
	buffer := b.free[number][last]
	b.free[number][last], b.free[number], b.bytes = nil, b.free[number][:last], b.bytes-size
	return append(buffer, entry...)
}

// takeBack takes what copyOf returned.
func (b *buffers) takeBack(entry []byte) {
	invariant.Poison(entry)
	if len(entry) == 0 || len(entry) > mostBuffer {
		return
	}
	number, size := sizeFor(len(entry))
	for largest := bufferSizes - 1; b.bytes+size > maxFreeBytes; largest-- { // sizes that have gone out of use must not keep the room
		for _, buffer := range b.free[largest] {
			b.bytes -= cap(buffer)
		}
		b.free[largest] = nil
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
