package pointread

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
)

// blocksPerRun is how many entries of an index follow one that has a whole key.
const blocksPerRun = 32

// prefetchedRuns is how many runs' heads are fetched from memory at once, which is all of a usual table's.
const prefetchedRuns = 160

// index finds a key's block in a table. It takes about 10 bytes for a block, a fifth of
// what Pebble's takes.
//
// An entry has the block's separator, which is at or after all of its keys and before the
// next block's, less what that shares with the one before. Then come the block's length, and
// the logarithm of how much older than the table it is. A run begins with its first block's offset.
//
// An index is seldom in the processor's cache. So a search finds its run among the heads, which lie side by side.
type index struct {
	entries []byte
	runs    []uint32 // where each begins in entries
	// common begins the first separator of every run but the first, and heads has the keys.Head of what follows it in each.
	common []byte
	heads  []uint64
	newest int64 // the table's latest timestamp
}

func (x *index) bytes() int { return 8*len(x.heads) + 4*len(x.runs) + len(x.common) + len(x.entries) }

// indexBuilder is given a table's blocks in order. They must lie end to end.
type indexBuilder struct {
	index
	separator []byte
	blocks    int
}

func (b *indexBuilder) add(separator []byte, h block.Handle, newest int64) {
	shared := 0
	if b.blocks%blocksPerRun == 0 {
		b.runs = append(b.runs, uint32(len(b.entries)))
		b.entries = binary.AppendUvarint(b.entries, h.Offset)
	} else {
		for shared < min(len(separator), len(b.separator)) && separator[shared] == b.separator[shared] {
			shared++
		}
	}
	b.entries = binary.AppendUvarint(b.entries, uint64(shared))
	b.entries = append(binary.AppendUvarint(b.entries, uint64(len(separator)-shared)), separator[shared:]...)
	b.entries = append(binary.AppendUvarint(b.entries, h.Length), byte(bits.Len64(uint64(b.newest-newest))))
	b.separator, b.blocks = append(b.separator[:0], separator...), b.blocks+1
}

func (b *indexBuilder) finish() index {
	if last := len(b.runs) - 1; last > 0 {
		b.common = keys.CommonPrefix(b.firstSeparator(1), b.firstSeparator(last))
	}
	for run := 1; run < len(b.runs); run++ {
		b.heads = append(b.heads, keys.Head(b.firstSeparator(run)[len(b.common):]))
	}
	return b.index
}

// indexCursor is on one block of a table.
type indexCursor struct {
	separator []byte
	block.Handle
	// newest is no earlier than any timestamp in the block.
	newest int64

	rest  []byte
	inRun int
}

// firstSeparator returns that of a run's first block, which is stored whole.
func (x *index) firstSeparator(run int) []byte {
	c := indexCursor{rest: x.entries[x.runs[run]:]}
	c.number()
	c.number()
	size := c.number()
	return c.rest[:size]
}

// runOf returns the run at which a search for a key begins.
func (x *index) runOf(key []byte) int {
	if len(x.runs) <= prefetchedRuns {
		prefetch.Whole(x.heads)
		prefetch.Whole(x.runs)
	}
	switch bytes.Compare(key[:min(len(key), len(x.common))], x.common) {
	case -1:
		return 0
	case 1:
		return len(x.heads)
	}
	head := keys.Head(key[len(x.common):])
	run, tied := slices.BinarySearch(x.heads, head)
	if !tied {
		return run
	}
	return run + sort.Search(len(x.heads)-run, func(i int) bool {
		return x.heads[run+i] > head || bytes.Compare(x.firstSeparator(run+i+1), key) >= 0
	})
}

func (c *indexCursor) beginRun(x *index, run int) {
	c.rest, c.inRun = x.entries[x.runs[run]:], 0
	prefetch.Slice(c.rest)
}

// seek moves to the first block that may have a key or a later one.
func (c *indexCursor) seek(x *index, key []byte) bool {
	c.beginRun(x, x.runOf(key))
	for c.next(x) {
		if bytes.Compare(c.separator, key) >= 0 {
			return true
		}
	}
	return false
}

func (c *indexCursor) next(x *index) bool {
	if len(c.rest) == 0 {
		return false
	}
	if c.Offset += c.Length + block.TrailerLen; c.inRun%blocksPerRun == 0 {
		c.Offset = c.number()
	}
	shared, size := c.number(), c.number()
	c.separator, c.rest = append(c.separator[:shared], c.rest[:size]...), c.rest[size:]
	c.Length = c.number()
	c.newest = x.newest - int64(uint64(1)<<c.rest[0]>>1)
	c.rest, c.inRun = c.rest[1:], c.inRun+1
	return true
}

func (c *indexCursor) number() uint64 {
	n, size := binary.Uvarint(c.rest)
	c.rest = c.rest[size:]
	return n
}
