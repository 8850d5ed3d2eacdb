package enginefs

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

// failStopFS leaves the folder of a failed engine as a crash would have.
//
// Pebble does not survive an error from a log, a manifest or a sync of its folder:
// it panics, or goes on to delete tables that the manifest may name. So it is told
// of none. The engine fails instead, and from then on nothing that recovery reads
// is written, renamed or removed. No caller is misled, since a commit checks the
// engine after Pebble returns.
//
// A flush that fails is repeated for ever, while Open, or every commit, waits for it.
// So that fails the engine too, and the next try writes its tables to memory.
type failStopFS struct {
	vfs.FS
	failure *Failure
	backoff *Backoff
	// limbo holds the tables that were flushed after the engine failed.
	limbo *vfs.MemFS

	mu sync.Mutex
	// unlisted holds the tables created since the last write to a manifest. They
	// may always be removed, and on a full disk the next start needs their room.
	unlisted map[string]bool
}

func newFailStopFS(disk vfs.FS, failure *Failure, backoff *Backoff) *failStopFS {
	return &failStopFS{FS: disk, failure: failure, backoff: backoff, limbo: vfs.NewMem(), unlisted: map[string]bool{}}
}

// standIn returns a file that is on no disk.
func standIn() (vfs.File, error) {
	return vfs.NewMem().Create("stand-in", vfs.WriteCategoryUnspecified)
}

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	switch {
	case IsTable(name) && category == forFlush:
		return fs.createFlushed(name)
	case IsTable(name) && fs.failure.Err() != nil:
		fs.backoff.wait()
		return nil, fs.failure.Err()
	case IsTable(name) && category == forCompaction:
		return fs.createTable(name, category)
	case IsTable(name):
		if f, err = fs.createTable(name, category); err != nil {
			return nil, err
		}
		return &copiedTable{File: f}, nil
	case isLog(name):
		return fs.FS.Create(name, category)
	case isMarker(fs.PathBase(name)):
		// Pebble syncs a new manifest, but not its name. The marker must not outlast that.
		fs.failure.Try(func() error { return diskfile.SyncDir(fs.FS, fs.PathDir(name)) })
	}
	fs.failure.Try(func() error {
		f, err = fs.FS.Create(name, category)
		return err
	})
	if f == nil || err != nil {
		return standIn()
	}
	return vitalFile{f, fs}, nil
}

func isMarker(name string) bool { return strings.HasPrefix(name, "marker.") }

func (fs *failStopFS) createTable(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil {
		fs.mu.Lock()
		fs.unlisted[name] = true
		fs.mu.Unlock()
	}
	return f, err
}

func (fs *failStopFS) createFlushed(name string) (vfs.File, error) {
	if fs.failure.Err() != nil {
		return fs.limbo.Create(fs.PathBase(name), forFlush)
	}
	f, err := fs.createTable(name, forFlush)
	if err != nil {
		return nil, fs.failure.Set(err)
	}
	return flushOutput{f, fs.failure}, nil
}

func (fs *failStopFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if fs.failure.Err() != nil {
		if f, err := fs.limbo.Open(fs.PathBase(name)); err == nil {
			return f, nil
		}
	}
	f, err := fs.FS.Open(name, opts...)
	if errors.Is(err, ErrDamaged) {
		return nil, fs.failure.Met(err)
	} else if err != nil {
		return nil, err
	}
	return storedFile{f, name, fs.failure}, nil
}

// storedFile fails the engine if it cannot be read, so that nothing is built on a part of
// it. Pebble would repeat for ever a compaction whose table was cut short while open.
type storedFile struct {
	vfs.File
	name    string
	failure *Failure
}

func (f storedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	if !errors.Is(err, io.EOF) {
		err = f.failure.Set(err)
	}
	return n, err
}

func (f storedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		if n == len(p) || !IsTable(f.name) {
			return n, err
		}
		err = damaged("%s ends before byte %d", f.name, offset+int64(len(p)))
	}
	return n, f.failure.Met(err)
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if fs.failure.Set(err) != nil {
		return standIn()
	}
	return vitalFile{dir, fs}, nil
}

func (fs *failStopFS) Rename(from, to string) error {
	fs.failure.Try(func() error { return fs.FS.Rename(from, to) })
	return nil
}

// List hides its error too: an Open that fails late leaves goroutines behind, which panic.
func (fs *failStopFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	_ = fs.failure.Set(err)
	return names, nil
}

// Lock excludes nobody, since a wedged Pebble would never let go.
func (*failStopFS) Lock(string) (io.Closer, error) { return standIn() }

func (fs *failStopFS) Remove(name string) error {
	fs.mu.Lock()
	unlisted := fs.unlisted[name]
	delete(fs.unlisted, name)
	fs.mu.Unlock()
	if fs.failure.Err() != nil && !unlisted {
		return nil
	}
	return fs.FS.Remove(name)
}

// copiedTable is one that Pebble takes in, and could not link. Pebble syncs it last, and ignores
// the error of closing it, though only that seals a table and makes it durable.
type copiedTable struct {
	vfs.File
	closed bool
}

func (f *copiedTable) Sync() error     { return f.Close() }
func (f *copiedTable) SyncData() error { return f.Close() }

func (f *copiedTable) Close() error {
	if f.closed {
		return nil
	}
	f.closed = true
	return f.File.Close()
}

// flushOutput is a table whose errors fail the engine, as well as the flush.
type flushOutput struct {
	vfs.File
	failure *Failure
}

func (f flushOutput) Sync() error     { return f.failure.Set(f.File.Sync()) }
func (f flushOutput) SyncData() error { return f.failure.Set(f.File.SyncData()) }
func (f flushOutput) Close() error    { return f.failure.Set(f.File.Close()) }

func (f flushOutput) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.failure.Set(err)
}

func (f flushOutput) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.failure.Set(err)
}

// vitalFile is a folder, a manifest, a marker that names one, or Pebble's options.
type vitalFile struct {
	vfs.File
	fs *failStopFS
}

func (f vitalFile) Write(p []byte) (int, error) {
	f.fs.failure.Try(func() error {
		f.fs.mu.Lock()
		clear(f.fs.unlisted)
		f.fs.mu.Unlock()
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f vitalFile) Sync() error {
	f.fs.failure.Try(f.File.Sync)
	return nil
}
