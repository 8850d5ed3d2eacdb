package mvcc

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS leaves the folder of a failed Engine as a crash would have.
//
// Pebble does not survive an error from a log, a manifest or a sync of its folder:
// it panics, or goes on to delete tables that the manifest may name. So it is told
// of none. The Engine fails instead, and from then on nothing that recovery reads
// is written, renamed or removed. No caller is misled, since a commit checks the
// Engine after Pebble returns.
//
// A flush that fails is repeated for ever, while Open, or every commit, waits for it.
// So that fails the Engine too, and the next try writes its tables to memory.
type failStopFS struct {
	vfs.FS
	e *Engine
	// limbo holds the tables that were flushed after the Engine failed.
	limbo *vfs.MemFS

	mu sync.Mutex
	// unlisted holds the tables created since the last write to a manifest. They
	// may always be removed, and on a full disk the next start needs their room.
	unlisted map[string]bool
}

func newFailStopFS(e *Engine) *failStopFS {
	disk := tableFS{roomFS{e.fs, e.dir, e.opts.KeepFree, &e.backoff}}
	return &failStopFS{FS: disk, e: e, limbo: vfs.NewMem(), unlisted: map[string]bool{}}
}

// try runs op unless the Engine has failed, and fails it if op does.
func (e *Engine) try(op func() error) {
	if e.err() == nil {
		_ = e.failIf(op())
	}
}

func (e *Engine) failIf(err error) error {
	if err != nil {
		e.fail(err)
	}
	return err
}

// standIn returns a file that is on no disk.
func standIn() (vfs.File, error) {
	return vfs.NewMem().Create("stand-in", vfs.WriteCategoryUnspecified)
}

func (fs *failStopFS) Unwrap() vfs.FS { return fs.FS }

func (fs *failStopFS) Create(name string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	switch {
	case isTable(name) && category == forFlush:
		return fs.createFlushed(name)
	case isTable(name) && fs.e.err() != nil:
		fs.e.backoff.wait()
		return nil, fs.e.err()
	case isTable(name):
		return fs.createTable(name, category)
	case isLog(name):
		return fs.FS.Create(name, category)
	case isMarker(fs.PathBase(name)):
		// Pebble syncs a new manifest, but not its name. The marker must not outlast that.
		fs.e.try(func() error { return syncFolder(fs.FS, fs.PathDir(name)) })
	}
	fs.e.try(func() error {
		f, err = fs.FS.Create(name, category)
		return err
	})
	if f == nil || err != nil {
		return standIn()
	}
	return vitalFile{f, fs}, nil
}

func isMarker(name string) bool { return strings.HasPrefix(name, "marker.") }

func syncFolder(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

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
	if fs.e.err() != nil {
		return fs.limbo.Create(fs.PathBase(name), forFlush)
	}
	f, err := fs.createTable(name, forFlush)
	if err != nil {
		return nil, fs.e.failIf(err)
	}
	return flushOutput{f, fs.e}, nil
}

func (fs *failStopFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if fs.e.err() != nil {
		if f, err := fs.limbo.Open(fs.PathBase(name)); err == nil {
			return f, nil
		}
	}
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return storedFile{f, name, fs.e}, nil
}

// storedFile fails the Engine if it cannot be read, so that nothing is built on a part of
// it. Pebble would repeat for ever a compaction whose table was cut short while open.
type storedFile struct {
	vfs.File
	name string
	e    *Engine
}

func (f storedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	if !errors.Is(err, io.EOF) {
		err = f.e.failIf(err)
	}
	return n, err
}

func (f storedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if errors.Is(err, io.EOF) {
		if n == len(p) || !isTable(f.name) {
			return n, err
		}
		err = fmt.Errorf("%w: %s ends before byte %d", ErrDamaged, f.name, offset+int64(len(p)))
	}
	return n, f.e.failIf(err)
}

func (fs *failStopFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if errors.Is(err, os.ErrNotExist) {
		return nil, err
	} else if fs.e.failIf(err) != nil {
		return standIn()
	}
	return vitalFile{dir, fs}, nil
}

func (fs *failStopFS) Rename(from, to string) error {
	fs.e.try(func() error { return fs.FS.Rename(from, to) })
	return nil
}

// List hides its error too: an Open that fails late leaves goroutines behind, which panic.
func (fs *failStopFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	_ = fs.e.failIf(err)
	return names, nil
}

// Lock excludes nobody, since a wedged Pebble would never let go.
func (*failStopFS) Lock(string) (io.Closer, error) { return standIn() }

func (fs *failStopFS) Remove(name string) error {
	fs.mu.Lock()
	unlisted := fs.unlisted[name]
	delete(fs.unlisted, name)
	fs.mu.Unlock()
	if fs.e.err() != nil && !unlisted {
		return nil
	}
	return fs.FS.Remove(name)
}

// flushOutput is a table whose errors fail the Engine, as well as the flush.
type flushOutput struct {
	vfs.File
	e *Engine
}

func (f flushOutput) Sync() error     { return f.e.failIf(f.File.Sync()) }
func (f flushOutput) SyncData() error { return f.e.failIf(f.File.SyncData()) }
func (f flushOutput) Close() error    { return f.e.failIf(f.File.Close()) }

func (f flushOutput) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.e.failIf(err)
}

func (f flushOutput) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.e.failIf(err)
}

// vitalFile is a folder, a manifest, a marker that names one, or Pebble's options.
type vitalFile struct {
	vfs.File
	fs *failStopFS
}

func (f vitalFile) Write(p []byte) (int, error) {
	f.fs.e.try(func() error {
		f.fs.mu.Lock()
		clear(f.fs.unlisted)
		f.fs.mu.Unlock()
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f vitalFile) Sync() error {
	f.fs.e.try(f.File.Sync)
	return nil
}
