package pointread

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

const (
	// A scan reads ahead once it has taken this many blocks in a row from a table.
	longStreak   = 4
	maxReadAhead = 128 << 10
)

var errWouldWait = errors.New("pointread: a block is not in memory")

// blockBuffer holds one block of a table. Blocks pass through no cache but the kernel's:
// what was wanted from one goes into the Cache.
type blockBuffer struct {
	stored, plain []byte
	// noWait makes a read fail rather than wait for the disk. Either way it sets cold.
	noWait, cold bool
	// onlyBegin does likewise, but leaves the block on its way.
	onlyBegin bool
	// streak is how many blocks in a row have been read before this one.
	streak int
	ahead  readAhead
	reads  int64
}

// read returns a block whose checksum holds.
func (b *blockBuffer) read(t *tableFile, h block.Handle) ([]byte, error) {
	b.stored = slices.Grow(b.stored[:0], int(h.Length)+block.TrailerLen)[:h.Length+block.TrailerLen]
	if err := b.fill(t, int64(h.Offset)); err != nil {
		return nil, err
	}
	b.reads++
	if err := block.ValidateChecksum(t.checksum, b.stored, h); err != nil {
		return nil, err
	}
	data, compression := b.stored[:h.Length], block.CompressionIndicator(b.stored[h.Length])
	if compression == block.NoCompressionIndicator {
		return data, nil
	}
	size, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	b.plain = slices.Grow(b.plain[:0], size)[:size]
	return b.plain, block.DecompressInto(compression, data, b.plain)
}

func (b *blockBuffer) fill(t *tableFile, offset int64) error {
	if b.streak >= longStreak {
		return b.ahead.read(t, b.stored, offset, b.streak)
	}
	b.ahead.held = b.ahead.held[:0]
	if b.onlyBegin {
		if !pagecache.ReadOrBegin(t.file, b.stored, offset) {
			return errWouldWait
		}
		return nil
	}
	cached, err := pagecache.Read(t.file, b.stored, offset, !b.noWait)
	if b.cold = b.cold || !cached; !cached && b.noWait {
		return errWouldWait
	}
	return err
}

// readAhead reads for a long scan: in large pieces, which do not stay in the kernel's cache.
type readAhead struct {
	held   []byte
	offset int64
}

// read is given the blocks of one table in order.
func (r *readAhead) read(t *tableFile, p []byte, offset int64, streak int) error {
	if offset+int64(len(p)) > r.offset+int64(len(r.held)) || len(r.held) == 0 {
		size := int(min(int64(max(min(streak*len(p), maxReadAhead), len(p))), t.size-offset))
		r.held, r.offset = slices.Grow(r.held[:0], size)[:size], offset
		if n, err := pagecache.ReadOnce(t.file, r.held, offset); n < size {
			return err
		}
	}
	copy(p, r.held[offset-r.offset:])
	return nil
}

// tableCursor is on one entry of a table, which may be a deletion.
type tableCursor struct {
	key, value []byte
	deletion   bool

	at      indexCursor
	inBlock bool // it has read the block that at is on
	blockBuffer
	decoder colblk.DataBlockDecoder
	entries colblk.DataBlockIter
}

// seekInBlock reads the block that the cursor's index is on, and moves to its first entry at
// or after a key. It reports whether there is one.
func (c *tableCursor) seekInBlock(s *Tables, t *table, key []byte) (bool, error) {
	data, err := c.read(t.file, c.at.Handle)
	if err != nil {
		return false, err
	}
	c.decoder.Init(s.schema, data)
	c.entries.InitOnce(s.schema, s.config.Options.Comparer, nil)
	if err := c.entries.Init(&c.decoder, block.NoTransforms); err != nil {
		return false, err
	}
	if key == nil {
		return c.entries.First() != nil && c.take(), nil
	}
	return c.entries.SeekGE(key, 0) != nil && c.take(), nil
}

func (c *tableCursor) take() bool {
	kv := c.entries.KV()
	c.key, c.value = kv.K.UserKey, kv.InPlaceValue()
	c.deletion = kv.Kind() != pebble.InternalKeyKindSet && kv.Kind() != pebble.InternalKeyKindSetWithDelete
	return true
}

// seekPrefix moves to the table's first entry at or after a key, and reports whether that
// has the key's prefix. It reads no block that has nothing later than a timestamp.
func (c *tableCursor) seekPrefix(s *Tables, t *table, key, prefix []byte, after int64) (bool, error) {
	if t.partial && bytes.Compare(key, t.first) < 0 {
		key = t.first
	}
	x := &t.file.index
	// The key may lie between a block's last entry and its separator.
	for ok, tries := x.newest > after && c.at.seek(x, key), 2; ok && tries > 0; tries-- {
		if c.at.newest > after {
			if found, err := c.seekInBlock(s, t, key); found || err != nil {
				return found && bytes.HasPrefix(c.key, prefix) && !t.endsBefore(c.key), err
			}
		}
		ok = bytes.HasPrefix(c.at.separator, prefix) && c.at.next(x)
	}
	return false, nil
}

// seek moves to the table's first entry at or after a key, which is not before the cursor.
func (c *tableCursor) seek(s *Tables, t *table, key []byte) (ok bool, err error) {
	if t.partial && bytes.Compare(key, t.first) < 0 {
		key = t.first
	}
	if c.inBlock && bytes.Compare(key, c.at.separator) <= 0 {
		ok = c.entries.SeekGE(key, 0) != nil && c.take()
	} else if c.streak = 0; c.at.seek(&t.file.index, key) {
		ok, err = c.seekInBlock(s, t, key)
	} else {
		return false, nil
	}
	if !ok && err == nil {
		ok, err = c.nextBlock(s, t)
	}
	c.inBlock = ok
	return ok && !(t.partial && t.endsBefore(c.key)), err
}

// next moves on by one entry. It may stop early if that would be at or after upper.
func (c *tableCursor) next(s *Tables, t *table, upper []byte) (ok bool, err error) {
	if ok = c.entries.Next() != nil && c.take(); !ok && bytes.Compare(c.at.separator, upper) < 0 {
		ok, err = c.nextBlock(s, t)
	}
	return ok && !(t.partial && t.endsBefore(c.key)), err
}

func (c *tableCursor) nextBlock(s *Tables, t *table) (bool, error) {
	if !c.at.next(&t.file.index) {
		return false, nil
	}
	c.streak++
	return c.seekInBlock(s, t, nil)
}
