package pointread

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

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

// read returns a block. The table's seal vouches for more than the block's own checksum would.
func (b *blockBuffer) read(t *tableFile, h block.Handle) ([]byte, error) {
	stored, err := b.readStored(t, int64(h.Offset), int(h.Length)+block.TrailerLen)
	if err != nil {
		return nil, err
	}
	b.reads++
	data, compression := stored[:h.Length], block.CompressionIndicator(stored[h.Length])
	if compression == block.NoCompressionIndicator {
		b.plain = append(b.plain[:0], data...) // a block must begin at a word
		return b.plain, nil
	}
	size, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	b.plain = slices.Grow(b.plain[:0], size)[:size]
	return b.plain, block.DecompressInto(compression, data, b.plain)
}

func (b *blockBuffer) readStored(t *tableFile, offset int64, length int) ([]byte, error) {
	if b.streak >= longStreak {
		return b.ahead.read(t, offset, length, b.streak)
	}
	b.ahead.held = nil
	return t.file.ReadPages(&b.stored, offset, length, b.fill)
}

func (b *blockBuffer) fill(f vfs.File, p []byte, offset int64) error {
	if b.onlyBegin {
		if !pagecache.ReadOrBegin(f, p, offset) {
			return errWouldWait
		}
		return nil
	}
	cached, err := pagecache.Read(f, p, offset, !b.noWait)
	if b.cold = b.cold || !cached; !cached && b.noWait {
		return errWouldWait
	}
	return err
}

// readAhead reads for a long scan: in large pieces, which do not stay in the kernel's cache.
type readAhead struct {
	buffer, held []byte
	offset       int64
}

// read is given the blocks of one table in order.
func (r *readAhead) read(t *tableFile, offset int64, length, streak int) ([]byte, error) {
	if offset+int64(length) > r.offset+int64(len(r.held)) || len(r.held) == 0 {
		size := max(int(min(int64(streak*length), maxReadAhead, t.size-offset)), length)
		held, err := t.file.ReadPages(&r.buffer, offset, size, readOnce)
		if err != nil {
			r.held = nil
			return nil, err
		}
		r.held, r.offset = held, offset
	}
	return r.held[offset-r.offset:], nil
}

func readOnce(f vfs.File, p []byte, offset int64) error {
	if n, err := pagecache.ReadOnce(f, p, offset); n < len(p) {
		return err
	}
	return nil
}

// tableCursor is on one entry of a table, which may be a deletion.
type tableCursor struct {
	rows
	at      indexCursor
	inBlock bool // it has read the block that at is on
	blockBuffer
}

// seekInBlock reads the block that the cursor's index is on, and moves to its first entry at
// or after a key. It reports whether there is one.
func (c *tableCursor) seekInBlock(s *Tables, t *table, key []byte) (bool, error) {
	data, err := c.read(t.file, c.at.Handle)
	if err != nil {
		return false, err
	}
	if c.init(s.schema, data); key == nil {
		return c.nextRow(), nil
	}
	return c.seekRow(key), nil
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
		ok = c.seekRow(key)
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
	if ok = c.nextRow(); !ok && bytes.Compare(c.at.separator, upper) < 0 {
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
