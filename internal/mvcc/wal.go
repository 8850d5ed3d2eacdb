package mvcc

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBackBytes is how much of a log may be dirty before the kernel is told to write it.
const writeBackBytes = 512 << 10

// walFS stands between Pebble and its write-ahead logs, for two reasons.
//
// When a memtable fills, Pebble syncs its log and creates the next, and no commit
// can proceed meanwhile. Here both are put off until the first write to the new
// log, which is made by a goroutine that no commit waits for. The order on disk
// is the same, so a crash still loses only a suffix.
//
// And if a log fails, Pebble panics in whichever goroutine commits next. Here the
// Engine fails instead, and nothing more is written. No caller is misled: a commit
// checks the Engine after Pebble returns.
type walFS struct {
	vfs.FS
	e *Engine

	mu sync.Mutex
	// unsynced is the last log, if Pebble has closed it and it is not yet synced.
	unsynced vfs.File
}

func (fs *walFS) Unwrap() vfs.FS { return fs.FS }

func (fs *walFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".log") {
		return fs.FS.Create(name, category)
	}
	// The stand-in has no descriptor, so Pebble does not preallocate.
	standIn, err := vfs.NewMem().Create("log", category)
	return &walFile{File: standIn, fs: fs, name: name, category: category}, err
}

// swapUnsynced leaves a log to be synced later, and returns the one that was.
func (fs *walFS) swapUnsynced(f vfs.File) vfs.File {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f, fs.unsynced = fs.unsynced, f
	return f
}

// settle syncs and closes the log that was left.
func (fs *walFS) settle() {
	if f := fs.swapUnsynced(nil); f != nil {
		fs.try(f.SyncData)
		_ = f.Close() // it is synced, or the engine has failed
	}
}

func (fs *walFS) try(op func() error) {
	if fs.e.err() == nil {
		if err := op(); err != nil {
			fs.e.fail(err)
		}
	}
}

// walFile is used by one goroutine at a time, and only after the last is closed.
type walFile struct {
	vfs.File
	fs       *walFS
	name     string
	category vfs.DiskWriteCategory

	// real is nil until the first write.
	real              vfs.File
	size, writtenBack int64
}

// create waits for the last log to be durable. Otherwise a crash could tear that
// one, which would then look like damage.
func (f *walFile) create() (err error) {
	fs := f.fs
	if fs.settle(); fs.e.err() != nil {
		return fs.e.err()
	}
	if f.real, err = fs.FS.Create(f.name, f.category); err != nil {
		return err
	}
	dir, err := fs.OpenDir(fs.PathDir(f.name))
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func (f *walFile) Write(p []byte) (int, error) {
	if f.real == nil {
		f.fs.try(f.create)
	}
	f.fs.try(func() error {
		_, err := f.real.Write(p)
		if f.size += int64(len(p)); err == nil && f.size >= f.writtenBack+writeBackBytes {
			f.writtenBack = f.size &^ (4<<10 - 1)
			_, err = f.real.SyncTo(f.writtenBack)
		}
		return err
	})
	return len(p), nil
}

// Sync does nothing unless somebody is waiting for durability, since Pebble is
// then only closing the log.
func (f *walFile) Sync() error {
	if f.fs.e.syncing.Load() > 0 {
		if f.fs.settle(); f.real != nil {
			f.fs.try(f.real.SyncData)
		}
	}
	return nil
}

func (f *walFile) SyncData() error { return f.Sync() }

func (f *walFile) Close() error {
	if f.real != nil {
		f.fs.swapUnsynced(f.real) // its own first write settled the one before
	}
	return f.File.Close()
}

// noRecycling deletes old logs. Pebble would keep five at full size for ever,
// unless it takes the cleaner for one that archives them.
type noRecycling struct {
	pebble.DeleteCleaner
	archiving // deeper, so it supplies only the mark
}

type archiving struct{ pebble.ArchiveCleaner }
