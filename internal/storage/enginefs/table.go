package enginefs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

// Table reads a sealed table, and gives out no byte that it has not checked. Any number of
// goroutines may call ReadAt and ReadPages at once.
type Table struct {
	vfs.File
	name string
	size int64
	salt uint64
	// sums is nil unless they are kept in memory.
	sums []byte
	bulk bool
	// offset is for Read.
	offset int64
	// instead, if it is set, opens the table anew for a read that has failed (rebuild.go).
	instead func(error) (*Table, error)
}

// OpenTable returns ErrDamaged unless the file is the one that the engine wrote under that
// name. What is read in bulk does not stay in the kernel's cache. The kernel is kept from reading
// ahead: it may ask for megabytes at once, and a request would wait behind them.
func OpenTable(disk vfs.FS, path string, key EngineID, bulk bool) (*Table, error) {
	f, err := disk.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	t := &Table{File: f, name: path, bulk: bulk}
	if err := t.readFooter(key, disk.PathBase(path)); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return t, nil
}

func (t *Table) readFooter(key EngineID, base string) error {
	info, err := t.Stat()
	if err != nil {
		return err
	}
	t.size = info.Size()
	footer := make([]byte, footerBytes)
	if err := t.fill(footer, footerAt(t.size)); err != nil {
		return err
	}
	if t.salt = binary.LittleEndian.Uint64(footer); !bytes.Equal(footer, key.footer(base, t.salt, t.size)) {
		return t.damaged("%s does not have its own seal", t.name)
	}
	return nil
}

// fill reads what must be there, unchecked.
func (t *Table) fill(p []byte, offset int64) error {
	n, err := t.File.ReadAt(p, offset)
	return t.filled(n, err, p, offset)
}

func (t *Table) filled(n int, err error, p []byte, offset int64) error {
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return t.damaged("%s ends before byte %d", t.name, offset+int64(len(p)))
	case pebble.IsCorruptionError(err):
		return &BadTable{t.name, err}
	}
	return err
}

func (t *Table) damaged(format string, args ...any) error {
	return &BadTable{t.name, damaged(format, args...)}
}

// KeepSums spares each later read a second one, and returns the memory that this takes.
func (t *Table) KeepSums() (int64, error) {
	t.sums = make([]byte, parityAt(t.size)-t.size)
	return int64(len(t.sums)), t.fill(t.sums, t.size)
}

// Size is that of the table, less its seal.
func (t *Table) Size() int64 { return t.size }

// Stat leaves out the seal too.
func (t *Table) Stat() (vfs.FileInfo, error) {
	info, err := t.File.Stat()
	if err != nil {
		return nil, err
	}
	return unsealedInfo{info}, nil
}

// Fd gives no way round the checks.
func (*Table) Fd() uintptr { return vfs.InvalidFd }

// ReadPages reads the whole pages around some bytes into a buffer, which it grows as needed,
// and returns those from offset on. It leaves the reading to fill, which may decline to wait.
func (t *Table) ReadPages(buffer *[]byte, offset int64, length int, fill func(f vfs.File, p []byte, offset int64) error) ([]byte, error) {
	if offset+int64(length) > t.size {
		return nil, t.damaged("%s ends before byte %d", t.name, offset+int64(length))
	}
	from := offset - offset%pageBytes
	size := int(min(pagesOf(offset+int64(length))*pageBytes, t.size) - from)
	if cap(*buffer) < size {
		*buffer = make([]byte, size)
	}
	pages := (*buffer)[:size]
	if err := fill(t.File, pages, from); err != nil {
		return nil, err
	}
	return pages[offset-from:], t.check(pages, from)
}

func (t *Table) check(pages []byte, offset int64) error {
	page, sums := offset/pageBytes, t.sums
	if sums != nil {
		sums = sums[sumBytes*page:]
	} else {
		sums = make([]byte, sumBytes*pagesOf(int64(len(pages))))
		if err := t.fill(sums, t.size+sumBytes*page); err != nil {
			return err
		}
	}
	for ; len(pages) > 0; page++ {
		n := min(len(pages), pageBytes)
		if binary.LittleEndian.Uint32(sums) != pageSum(crc32.Checksum(pages[:n], castagnoli), t.salt, page) {
			return t.damaged("the page at %d of %s is not what was written there", page*pageBytes, t.name)
		}
		pages, sums = pages[n:], sums[sumBytes:]
	}
	return nil
}

// scratchBytes holds the pages around most blocks.
const scratchBytes = 8 * pageBytes

var scratch = sync.Pool{New: func() any { return new(make([]byte, scratchBytes)) }}

func (t *Table) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.readAt(p, offset)
	if err == nil || t.instead == nil {
		return n, err
	}
	patched, err := t.instead(err)
	if err != nil {
		return n, err
	}
	defer patched.Close()
	return patched.readAt(p, offset)
}

// readAt reads whole pages straight into p, and the rest by way of a buffer.
func (t *Table) readAt(p []byte, offset int64) (n int, err error) {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	for n < len(p) && err == nil {
		at := offset + int64(n)
		if at >= t.size {
			return n, io.EOF
		}
		rest := p[n : n+int(min(int64(len(p)-n), t.size-at))]
		var got []byte
		if whole := len(rest) - len(rest)%pageBytes; at%pageBytes == 0 && whole >= scratchBytes {
			got, err = t.ReadPages(&rest, at, whole, t.wait)
		} else if got, err = t.ReadPages(buffer, at, min(len(rest), int(scratchBytes-at%pageBytes)), t.wait); err == nil {
			got = got[:copy(rest, got)]
		}
		if err == nil {
			n += len(got)
		}
	}
	return n, err
}

func (t *Table) wait(f vfs.File, p []byte, offset int64) error {
	if !t.bulk {
		return t.fill(p, offset)
	}
	n, err := pagecache.ReadOnce(f, p, offset)
	return t.filled(n, err, p, offset)
}

// Read is for copying a table where it cannot be linked.
func (t *Table) Read(p []byte) (int, error) {
	n, err := t.ReadAt(p, t.offset)
	t.offset += int64(n)
	return n, err
}
