package pointread

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Blob describes a blob file, in which Pebble keeps values apart from their keys.
type Blob struct {
	// ID is how tables refer to it. It stays when the file is rewritten without its garbage.
	ID   uint64
	Name string
	Size int64
}

// ListBlobs returns the blob files that are in use.
func ListBlobs(db *pebble.DB) (blobs []Blob, err error) {
	for {
		// A version may be looked into only while it is held, as an iterator holds the current one.
		version := db.DebugCurrentVersion()
		it, err := db.NewIter(nil)
		if err != nil {
			return nil, err
		}
		if version == db.DebugCurrentVersion() {
			for b := range version.BlobFiles.All() {
				blobs = append(blobs, Blob{uint64(b.FileID), b.Physical.FileNum.String() + ".blob", int64(b.Physical.Size)})
			}
			return blobs, it.Close()
		}
		_ = it.Close() // it has read nothing
	}
}

// blobFile is an open blob file, with its index and the last block that was read.
type blobFile struct {
	*blob.FileReader
	name string
	held

	mu      sync.Mutex
	fetcher blob.ValueFetcher
	buffers block.BufferPool
}

// openBlob returns nil if the file cannot be read. Pebble will then say why.
func openBlob(c *TablesConfig, name string) *blobFile {
	f, err := c.FS.Open(c.FS.PathJoin(c.Dir, name), vfs.RandomReadsOption)
	if err != nil {
		return nil
	}
	b := &blobFile{name: name}
	readable, err := sstable.NewSimpleReadable(f)
	if err == nil {
		b.FileReader, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	if err != nil {
		_ = f.Close() // it was only read
		return nil
	}
	b.buffers.Init(3)
	var kinds pebble.BlobFileInfo
	source := newBlobSource(b, kinds.BlobFileID, kinds.DiskFileNum)
	b.fetcher.Init(source, source, block.ReadEnv{BufferPool: &b.buffers})
	b.held = hold(c, int64(b.IndexHandle().Length)+2*int64(c.Options.Levels[0].BlockSize))
	return b
}

// ReadValueBlock refuses a block that is too large to keep.
func (b *blobFile) ReadValueBlock(ctx context.Context, env block.ReadEnv, r objstorage.ReadHandle, h block.Handle) (block.BufferHandle, error) {
	if h.Length > maxKeptBlock {
		return block.BufferHandle{}, errNotPlain
	}
	return b.FileReader.ReadValueBlock(ctx, env, r, h)
}

func (b *blobFile) close() {
	if b != nil {
		_ = b.fetcher.Close() // it has only read
		b.buffers.Release()
		_ = b.Close()
		b.release()
	}
}

// appendValue appends a value that is in one of the blob files.
func (l *listing) appendValue(dst []byte, v pebble.LazyValue) ([]byte, error) {
	b := l.blobs[uint64(v.Fetcher.BlobFileID)]
	if b == nil || v.Len() > maxKeptBlock {
		return dst, errNotPlain
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	value, _, err := b.fetcher.FetchHandle(context.Background(), v.ValueOrHandle, v.Fetcher.BlobFileID, v.Fetcher.Attribute.ValueLen, nil)
	return append(dst, value...), err
}

func inBlob(v pebble.LazyValue) bool { return v.Fetcher != nil && v.Fetcher.BlobFileID != 0 }

// AppendValue appends a value that one of Pebble's iterators has come to, if that is in a
// blob file. It is cheaper than Pebble, and leaves its cache alone. It may decline.
func (s *Tables) AppendValue(dst []byte, v pebble.LazyValue) (_ []byte, ok bool) {
	if !inBlob(v) || !s.mu.TryRLock() {
		return dst, false
	}
	defer s.mu.RUnlock()
	dst, err := s.listing.appendValue(dst, v)
	return dst, err == nil
}

// The types below are generic only because Pebble does not export those of its numbers.

// blobSource gives a fetcher one file, whichever it asks for.
type blobSource[ID, Number any] struct{ file *blobFile }

func newBlobSource[ID, Number any](b *blobFile, _ ID, _ Number) blobSource[ID, Number] {
	return blobSource[ID, Number]{b}
}

func (blobSource[ID, Number]) Lookup(ID) (_ Number, ok bool) { return *new(Number), true }

func (s blobSource[ID, Number]) GetValueReader(context.Context, Number) (blob.ValueReader, func(), error) {
	return s.file, func() {}, nil
}

// references lists the blob files of a table, which refers to them by position.
type references[ID any] []ID

func newReferences[ID any](ids []ID) references[ID] { return ids }

func (r references[ID]) BlobFileIDByID(i blob.ReferenceID) ID     { return r[i] }
func (references[ID]) IDByBlobFileID(ID) (blob.ReferenceID, bool) { return 0, false } // only writers ask
