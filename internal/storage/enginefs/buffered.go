package enginefs

import (
	"bufio"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// transferBytes is how much of a table is read in sequence at a time.
	transferBytes = 256 << 10
	// WriteBytes is how much of one is written, and is on its way to the disk, at a time.
	// Each sync of the Raft log waits behind that much of every table (journal/decisions/sharing-the-disk.md).
	WriteBytes = 128 << 10
	// fullSyncBytes takes its place where the only way to write back is to sync.
	fullSyncBytes = 512 << 10
)

// bufferedFS spares flushes and compactions a system call for each block.
type bufferedFS struct{ vfs.FS }

// IsTable reports whether a file is one of the engine's tables.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !IsTable(name) {
		return f, err
	}
	w := tableWriters.Get().(*bufio.Writer)
	w.Reset(f)
	return &tableWriter{File: f, w: w}, nil
}

// Open buffers the files that Pebble opens for one iterator that goes straight ahead.
func (fs bufferedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if !IsTable(name) || !slices.Contains(opts, vfs.SequentialReadsOption) {
		return fs.FS.Open(name, opts...)
	}
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return &tableReader{File: f, buffer: tableReaders.Get().(*[transferBytes]byte)}, nil
}

var (
	tableWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, WriteBytes) }}
	tableReaders = sync.Pool{New: func() any { return new([transferBytes]byte) }}
)

type tableWriter struct {
	vfs.File
	w    *bufio.Writer
	size int64
	// syncAt is the least length that is worth another SyncTo.
	syncAt int64
}

func (f *tableWriter) Write(p []byte) (int, error) {
	f.size += int64(len(p))
	return f.w.Write(p)
}

func (f *tableWriter) Sync() error     { return f.afterFlush(f.File.Sync) }
func (f *tableWriter) SyncData() error { return f.afterFlush(f.File.SyncData) }

// SyncTo only starts writing back. It leaves the buffer alone, so that writes stay aligned,
// and the kernel can keep the table in large pages.
func (f *tableWriter) SyncTo(length int64) (fullSync bool, err error) {
	if length < f.syncAt {
		return false, nil
	}
	if fullSync, err = f.File.SyncTo(min(length, f.size-int64(f.w.Buffered()))); fullSync {
		f.syncAt = length + fullSyncBytes
	}
	return false, err
}

func (f *tableWriter) afterFlush(sync func() error) error {
	if err := f.w.Flush(); err != nil {
		return err
	}
	return sync()
}

func (f *tableWriter) Close() error {
	err := f.w.Flush()
	tableWriters.Put(f.w)
	f.w = nil
	return errors.Join(err, f.File.Close())
}

type tableReader struct {
	vfs.File
	buffer *[transferBytes]byte
	// What the buffer holds, and from where.
	held   []byte
	offset int64
}

func (f *tableReader) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) > transferBytes/2 {
		return f.File.ReadAt(p, offset)
	}
	if offset < f.offset || offset+int64(len(p)) > f.offset+int64(len(f.held)) {
		before := int(offset % pageBytes)
		f.offset = offset - int64(before)
		n, _ := f.File.ReadAt(f.buffer[:], f.offset)
		if f.held = f.buffer[:n]; n < before+len(p) { // a bad page further on must not fail this read
			return f.File.ReadAt(p, offset)
		}
	}
	return copy(p, f.held[offset-f.offset:]), nil
}

func (f *tableReader) Close() error {
	tableReaders.Put(f.buffer)
	f.buffer, f.held = nil, nil
	return f.File.Close()
}
