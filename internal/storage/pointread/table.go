package pointread

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/enginefs"
)

// fileOverhead is about what an open table takes beside its filter and index.
const fileOverhead = 1 << 10

var errNotPlain = errors.New("pointread: a table that only Pebble should read")

// tableFile is an open table, with its summary in memory: a filter, an index and the
// sums of its pages. It is immutable, and any number of lookups may read it at once.
type tableFile struct {
	file   *enginefs.Table
	id     tableID
	filter filter
	index  index
	// cleared is its range deletions, which are left to Pebble.
	cleared []keys.Span
	// memory holds the summary, off the Go heap.
	memory block.Value
	demand *demand

	// The rest is for refreshes.
	size, groups, sumBytes int64
	listings               int // how many have it
}

// openTable keeps width columns of the filter. It returns nil for a table that cannot be
// read, which leaves it to Pebble. Damage is reported here, since Pebble reads no filter.
func openTable(c *TablesConfig, name string, width int, replaced *tableFile) *tableFile {
	t := &tableFile{demand: new(demand)}
	if replaced != nil {
		t.demand = replaced.demand
	}
	var err error
	if t.file, err = enginefs.OpenTable(c.FS, c.FS.PathJoin(c.Dir, name), c.EngineID, false); err == nil {
		if err = t.load(c, width); err == nil {
			return t
		}
		_ = t.file.Close() // it was only read
	}
	if pebble.IsCorruptionError(err) {
		c.Damaged(fmt.Errorf("%s: %w", name, err))
	}
	return nil
}

func (t *tableFile) load(c *TablesConfig, width int) error {
	readable, err := sstable.NewSimpleReadable(t.file)
	if err != nil {
		return err
	}
	t.size = readable.Size()
	_ = t.file.Prefetch(t.size-t.size/32, t.size/32) // about where the filter and the index are
	if t.sumBytes, err = t.file.KeepSums(); err != nil {
		return err
	}
	// The reader has nothing to close but the file.
	r, err := sstable.NewReader(context.Background(), readable, c.Options.MakeReaderOptions())
	if err != nil {
		return err
	}
	layout, err := r.Layout()
	if err != nil {
		return err
	}
	property := []byte(r.UserProperties[propertyName])
	if len(property) != 1+tablePropertySize || r.Attributes.Has(sstable.AttributeValueBlocks) {
		return errNotPlain
	}
	t.id = tableID(property[1+blockPropertySize:])
	keyless := len(layout.Filter) == 0 || layout.Filter[0].Length == 0
	if t.cleared, err = rangeDeletions(r); err != nil || keyless {
		return err
	}
	var buffer blockBuffer
	built, err := t.buildIndex(c, layout, &buffer, int64(binary.LittleEndian.Uint64(property[1:])))
	if err != nil {
		return err
	}
	stored, err := buffer.read(t, layout.Filter[0].Handle)
	if err != nil {
		return err
	}
	t.keep(stored, width, built)
	return nil
}

func rangeDeletions(r *sstable.Reader) (spans []keys.Span, err error) {
	it, err := r.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if it == nil || err != nil {
		return nil, err
	}
	defer it.Close()
	s, err := it.First()
	for ; s != nil; s, err = it.Next() {
		spans = append(spans, keys.Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)})
	}
	return spans, err
}

func (t *tableFile) buildIndex(c *TablesConfig, layout *sstable.Layout, buffer *blockBuffer, newest int64) (index, error) {
	b := indexBuilder{index: index{newest: newest}}
	var offset uint64
	for _, part := range layout.Index {
		data, err := buffer.read(t, part)
		if err != nil {
			return index{}, err
		}
		var it colblk.IndexIter
		if err := it.Init(c.Options.Comparer, data, block.NoTransforms); err != nil {
			return index{}, err
		}
		for ok := it.First(); ok; ok = it.Next() {
			// Properties are listed with a number and a length before each.
			h, err := it.BlockHandleWithProperties()
			if err != nil || h.Offset != offset || !bytes.HasPrefix(h.Props, []byte{0, blockPropertySize}) {
				return index{}, errNotPlain
			}
			b.add(it.Separator(), h.Handle, int64(binary.LittleEndian.Uint64(h.Props[2:])))
			offset += h.Length + block.TrailerLen
		}
	}
	return b.finish(), nil
}

// keep moves the summary into one allocation.
func (t *tableFile) keep(storedFilter []byte, width int, x index) {
	t.groups = int64(storedGroups(storedFilter))
	words := int(t.groups) * width
	t.memory = block.Alloc(8*words+x.bytes(), nil)
	rest := t.memory.BlockData() // aligned for words, so the widest come first
	t.filter = narrowFilter(storedFilter, carve[uint64](&rest, words, nil))
	x.heads = carve(&rest, len(x.heads), x.heads)
	x.runs = carve(&rest, len(x.runs), x.runs)
	x.common = carve(&rest, len(x.common), x.common)
	x.entries = carve(&rest, len(x.entries), x.entries)
	t.index = x
}

// carve takes room for n values from the front of some memory, and copies others there.
func carve[T any](memory *[]byte, n int, from []T) []T {
	values := unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(*memory))), n)
	*memory = (*memory)[uintptr(n)*unsafe.Sizeof(values[0]):]
	copy(values, from)
	return values
}

// hasKeys is false for a table of nothing but range deletions.
func (t *tableFile) hasKeys() bool { return t.groups > 0 }

// fixedBytes is the memory that it takes whatever the width of its filter, and columnBytes what each column adds.
func (t *tableFile) fixedBytes() int64 {
	return fileOverhead + t.sumBytes + int64(t.index.bytes())
}
func (t *tableFile) columnBytes() int64 { return 8 * t.groups }
func (t *tableFile) bytes() int64       { return t.fixedBytes() + int64(t.filter.width)*t.columnBytes() }

func (t *tableFile) close() {
	if t.hasKeys() {
		t.memory.Release()
	}
	_ = t.file.Close() // it was only read
}
