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
// Pebble keeps five old logs at full size for ever, since writing over a file is
// cheaper than extending one. Here one is kept, and only while the engine is busy.
//
// A log that fails does so as under failStopFS, which lies beneath.
type walFS struct {
	vfs.FS
	e *Engine

	mu sync.Mutex
	// unsynced is the last log, if Pebble has closed it and it is not yet synced.
	unsynced vfs.File

	spareMu sync.Mutex
	// spare is the path of an old log that may be written over, if there is one.
	spare  string
	reused bool
}

const spareLog = "SPARE-LOG"

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

// Remove keeps a log as the spare. What it holds does no harm, because every
// record names the log that it was written to.
func (fs *walFS) Remove(name string) error {
	if isLog(name) {
		fs.spareMu.Lock()
		defer fs.spareMu.Unlock()
		if spare := fs.PathJoin(fs.PathDir(name), spareLog); fs.spare == "" && fs.Rename(name, spare) == nil {
			fs.spare = spare
			return nil
		}
	}
	return fs.FS.Remove(name)
}

func (fs *walFS) open(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.spareMu.Lock()
	defer fs.spareMu.Unlock()
	spare := fs.spare
	if fs.spare = ""; spare == "" {
		return fs.FS.Create(name, category)
	}
	fs.reused = true
	if err := fs.Rename(spare, name); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(name, category)
}

// dropSpare deletes the spare in dir, and reports whether any has been used since the last call.
func (fs *walFS) dropSpare(dir string) (reused bool) {
	fs.spareMu.Lock()
	defer fs.spareMu.Unlock()
	_ = fs.FS.Remove(fs.PathJoin(dir, spareLog)) // there may be none
	reused, fs.reused, fs.spare = fs.reused, false, ""
	return reused
}

func (fs *walFS) Unwrap() vfs.FS { return fs.FS }

func (fs *walFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isLog(name) {
		return fs.FS.Create(name, category)
	}
	// The stand-in has no descriptor, so Pebble does not preallocate.
	f, err := standIn()
	return &walFile{File: f, fs: fs, name: name, category: category}, err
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
		fs.e.try(f.SyncData)
		_ = f.Close() // it is synced, or the engine has failed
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
	if f.real, err = fs.open(f.name, f.category); err != nil {
		return err
	}
	return syncFolder(fs.FS, fs.PathDir(f.name))
}

func (f *walFile) Write(p []byte) (int, error) {
	if f.real == nil {
		f.fs.e.try(f.create)
	}
	f.fs.e.try(func() error {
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
			f.fs.e.try(f.real.SyncData)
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

// noRecycling has Pebble delete old logs, as it does only if it takes the cleaner
// for one that archives them.
type noRecycling struct {
	pebble.DeleteCleaner
	archiving // deeper, so it supplies only the mark
}

type archiving struct{ pebble.ArchiveCleaner }
