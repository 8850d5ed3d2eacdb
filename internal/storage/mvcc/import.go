package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// maxSmallImport is the most that is installed as a batch, during which other
// commits wait. An ingest makes them wait less, but may force a flush.
const maxSmallImport = 1 << 20

// emptyTableBytes is the most that a table takes beside what grows with it. A page of that is its parity.
const emptyTableBytes = 6 << 10

// A table's index has a whole key for each block, if its keys are alike, and is all in memory until the table is closed.
// So a block is at least keysInBlock times as long as a key, and an import begins another table after maxIndexBytes.
const keysInBlock, maxIndexBytes = 32, 2 << 20

var errImportClosed = errors.New("mvcc: the import takes no more chunks")

type importState int

const (
	importOpen importState = iota
	importFinished
	importEnded // failed, installed or discarded
)

// Import receives a view's export. It changes nothing until it is installed, and
// is used by one goroutine at a time.
type Import struct {
	e            *Engine
	span         keys.Span
	lower, upper []byte
	path         string
	state        importState

	chunks   int64
	sawLast  bool
	previous []byte // the last stored key

	// The entries are kept in small until they outgrow it and spill to tables. The last of those is open.
	small  []byte
	tables []string
	table  *sstable.Writer
	// blockBytes is that table's size of a block, and indexed is at least its index's size times that.
	blockBytes int
	indexed    int64
	// values has the value files, for which apart chooses if it is not nil. spilledBytes is the size of the entries so far.
	values       *valuefile.Writer
	apart        *separator
	spilledBytes int64
}

// NewImport prepares to receive a span. The name of each table that the
// import makes begins with path, and its value files lie beside those. It must be installed or discarded.
func (e *Engine) NewImport(span keys.Span, path string) *Import {
	i := &Import{e: e, span: cloneSpan(span), path: strings.TrimSuffix(path, ".sst"), blockBytes: e.tuning.Levels[0].BlockSize}
	i.lower, i.upper = storedSpan(span)
	i.values = e.values.NewWriterIn(e.disk.PathDir(path))
	i.apart = e.separatorOf(i.values, i.values, i.values)
	return i
}

// Add takes the next chunk, and does not keep it. A chunk that is damaged, out of
// order or outside the span is ErrCorrupt. After an error only Discard is of use.
func (i *Import) Add(chunk []byte) error {
	if i.state != importOpen {
		return errImportClosed
	}
	err := i.add(chunk)
	if err != nil {
		i.state = importEnded
	}
	return err
}

func (i *Import) add(chunk []byte) error {
	if i.sawLast {
		return fmt.Errorf("%w: a chunk after the last", ErrCorrupt)
	}
	entries, last, err := openChunk(chunk, i.chunks)
	if err != nil {
		return err
	}
	if err := eachEntry(entries, i.check); err != nil {
		return err
	}
	i.chunks, i.sawLast = i.chunks+1, last

	if !i.spilled() {
		i.small = append(i.small, entries...)
		if int64(len(i.small)) <= i.e.smallImportBytes() {
			return nil
		}
		entries, i.small = i.small, nil
	}
	return eachEntry(entries, i.write)
}

func (i *Import) spilled() bool { return len(i.tables) > 0 }

// write leaves small values in the tables, as a run does. The first values stay too, or each small range would make a small file.
func (i *Import) write(stored, value []byte) (err error) {
	size := int64(len(stored) + len(value))
	if i.spilledBytes += size; len(value) >= apartInRunsFrom && i.spilledBytes > max(i.e.opts.valueFileBytes()/16, 256<<10) {
		if value, err = i.apart.place(stored, value, nil); err != nil {
			return err
		}
	}
	if i.table == nil || len(stored)*keysInBlock > i.blockBytes || i.indexed/int64(i.blockBytes) > maxIndexBytes {
		for len(stored)*keysInBlock > i.blockBytes {
			i.blockBytes *= 2
		}
		if err := i.nextTable(); err != nil {
			return err
		}
	}
	i.indexed += int64(len(stored)) * int64(min(len(stored)+len(value), i.blockBytes))
	return i.table.Set(stored, value)
}

func (i *Import) nextTable() (err error) {
	if err := i.closeTable(); err != nil {
		return err
	}
	path := fmt.Sprintf("%s.%d.sst", i.path, len(i.tables))
	i.tables, i.indexed = append(i.tables, path), 0
	i.table, err = i.e.createTableOf(path, i.blockBytes)
	return err
}

func (i *Import) check(stored, value []byte) error {
	e, err := parseEntry(stored)
	if err != nil {
		return err
	}
	if bytes.Compare(stored, i.previous) <= 0 || !(keys.Span{Start: i.lower, End: i.upper}).Contains(stored) {
		return fmt.Errorf("%w: stored key %q is out of order or outside %v", ErrCorrupt, stored, i.span)
	}
	i.previous = append(i.previous[:0], stored...)
	if e.kind == kindVersion {
		_, err = decodeVersion(e.timestamp, value)
	}
	return err
}

func eachEntry(entries []byte, fn func(stored, value []byte) error) error {
	for d := (decoder{rest: entries}); d.more(); {
		stored, value := d.bytes(), d.bytes()
		if d.failed {
			return fmt.Errorf("%w: a chunk ends inside an entry", ErrCorrupt)
		}
		if err := fn(stored, value); err != nil {
			return err
		}
	}
	return nil
}

// Finish checks that the export arrived whole, and syncs its files.
func (i *Import) Finish() error {
	if i.state != importOpen {
		return errImportClosed
	}
	i.state = importEnded
	if !i.sawLast {
		return fmt.Errorf("%w: the export was cut off after %d chunks", ErrCorrupt, i.chunks)
	}
	if _, err := i.values.Finish(); err != nil {
		return err
	} else if err := i.closeTable(); err != nil {
		return err
	}
	i.state = importFinished
	return nil
}

func (i *Import) closeTable() error {
	table := i.table
	if table == nil {
		return nil
	}
	i.table = nil
	return table.Close()
}

// Discard ends the import and removes its files. It may be called at any time,
// and again.
func (i *Import) Discard() {
	_ = i.closeTable() // the table is not wanted
	for _, path := range i.tables {
		i.e.remove(path)
	}
	if err := i.values.Discard(); err != nil {
		_ = i.e.failure.Set(fmt.Errorf("removing a staged file: %w", err))
	}
	i.state, i.small, i.tables = importEnded, nil, nil
}

// ImportBytes is the most room that an import takes, for a payload of so many bytes. Each table has an index, a filter and a seal.
func (e *Engine) ImportBytes(payload int64) int64 {
	if payload <= e.smallImportBytes() {
		return payload
	}
	return payload + payload/8 + emptyTableBytes
}

// remove fails the engine if it cannot, since only a start deletes what is left (R13).
func (e *Engine) remove(path string) {
	if err := e.disk.RemoveAll(path); err != nil {
		_ = e.failure.Set(fmt.Errorf("removing a staged file: %w", err))
	}
}

// createTable starts a table to ingest, which closing it syncs.
func (e *Engine) createTable(path string) (*sstable.Writer, error) {
	return e.createTableOf(path, e.tuning.Levels[0].BlockSize)
}

func (e *Engine) createTableOf(path string, blockBytes int) (*sstable.Writer, error) {
	f, err := enginefs.Sealed(e.disk, e.key, e.failure).Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Writing back as it goes keeps the final sync from holding up the Raft log's.
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: e.tuning.BytesPerSync})
	// Not the options of the bottom level, which mark deletions as obsolete.
	opts := e.tuning.MakeWriterOptions(0, e.db.TableFormat())
	opts.DisableValueBlocks = true // as in the tables that Pebble writes
	opts.BlockSize, opts.IndexBlockSize = blockBytes, opts.IndexBlockSize*blockBytes/opts.BlockSize
	return sstable.NewWriter(objstorageprovider.NewFileWritable(f), opts), nil
}

// smallImportBytes is the most that an import may hold without a table of its own.
func (e *Engine) smallImportBytes() int64 { return min(maxSmallImport, e.opts.MemTableBytes/8) }
