package pointread

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// These columns of a data block follow those of its keys.
const trailerColumn, valueColumn = 0, 2

// rows reads the entries of a data block. Pebble's iterator would allocate for each block, which was a tenth of a busy node's garbage.
type rows struct {
	key, value []byte
	deletion   bool

	decoder colblk.DataBlockDecoder
	// keys lies in metadata, and points into the decoder.
	metadata colblk.KeySeekerMetadata
	keys     colblk.KeySeeker
	keyBytes colblk.PrefixBytesIter
	trailers colblk.UnsafeUints
	values   colblk.RawBytes
	// row is the one that key is from, or -1.
	row int
}

// init takes a block that begins at a word. The collector does not look into metadata, so the caller must keep the block.
func (r *rows) init(schema *colblk.KeySchema, block []byte) {
	r.decoder.Init(schema, block)
	clear(r.metadata[:]) // or a write barrier would find pointers to a block that has been freed
	schema.InitKeySeekerMetadata(&r.metadata, &r.decoder)
	columns, first := r.decoder.BlockDecoder(), len(schema.ColumnTypes)
	r.keys, r.row = schema.KeySeeker(&r.metadata), -1
	r.trailers, r.values = columns.Uints(first+trailerColumn), columns.RawBytes(first+valueColumn)
	longestKey := binary.LittleEndian.Uint32(block[schema.HeaderSize:])
	r.keyBytes.Init(int(longestKey), nil)
}

// seekRow moves to the first entry at or after a key, and reports whether there is one.
func (r *rows) seekRow(key []byte) bool {
	row, _ := r.keys.SeekGE(key, r.row, 0)
	return r.moveTo(row)
}

func (r *rows) nextRow() bool { return r.moveTo(r.row + 1) }

func (r *rows) moveTo(row int) bool {
	if row >= r.values.Slices() {
		return false
	}
	r.key, r.value, r.row = r.keys.MaterializeUserKey(&r.keyBytes, r.row, row), r.values.At(row), row
	kind := pebble.InternalKeyKind(r.trailers.At(row))
	r.deletion = kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete
	return true
}
