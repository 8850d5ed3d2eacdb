package enginefs

import (
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBackBytes is how much of a log may be dirty before the kernel is told to write it.
const writeBackBytes = 512 << 10

// logFS stands between Pebble and its write-ahead logs.
//
// Pebble keeps five old logs at full size for ever, since writing over a file is
// cheaper than extending one. Here one is kept, and only while the engine is busy.
//
// A log that fails does so as under failStopFS, which lies beneath.
type logFS struct {
	vfs.FS
	failure *Failure

	mu sync.Mutex
	// spare is the path of an old log that may be written over, if there is one.
	spare  string
	reused bool
}

const spareLog = "SPARE-LOG"

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

// Remove keeps a log as the spare. What it holds does no harm, because every
// record names the log that it was written to.
func (fs *logFS) Remove(name string) error {
	if isLog(name) {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if spare := fs.PathJoin(fs.PathDir(name), spareLog); fs.spare == "" && fs.Rename(name, spare) == nil {
			fs.spare = spare
			return nil
		}
	}
	return fs.FS.Remove(name)
}

func (fs *logFS) open(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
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
func (fs *logFS) dropSpare(dir string) (reused bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	_ = fs.FS.Remove(fs.PathJoin(dir, spareLog)) // there may be none
	reused, fs.reused, fs.spare = fs.reused, false, ""
	return reused
}

func (fs *logFS) Unwrap() vfs.FS { return fs.FS }

func (fs *logFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isLog(name) {
		return fs.FS.Create(name, category)
	}
	// The stand-in has no descriptor, so Pebble does not preallocate.
	blank, err := standIn()
	f := &logFile{File: blank, failure: fs.failure}
	fs.failure.Try(func() (err error) {
		f.real, err = fs.open(name, category)
		return err
	})
	return f, err
}

// logFile is used by one goroutine at a time.
type logFile struct {
	vfs.File
	failure *Failure
	// real is nil if the engine failed before it could be created.
	real              vfs.File
	size, writtenBack int64
}

func (f *logFile) Write(p []byte) (int, error) {
	f.failure.Try(func() error {
		_, err := f.real.Write(p)
		if f.size += int64(len(p)); err == nil && f.size >= f.writtenBack+writeBackBytes {
			f.writtenBack = f.size &^ (4<<10 - 1)
			_, err = f.real.SyncTo(f.writtenBack)
		}
		return err
	})
	return len(p), nil
}

func (f *logFile) Sync() error {
	f.failure.Try(func() error { return f.real.SyncData() })
	return nil
}

func (f *logFile) SyncData() error { return f.Sync() }

func (f *logFile) Close() error {
	if f.real != nil {
		_ = f.real.Close() // it is synced, or the engine has failed
	}
	return f.File.Close()
}

// NoRecycling has Pebble delete old logs, as it does only if it takes the cleaner
// for one that archives them.
type NoRecycling struct {
	pebble.DeleteCleaner
	archiving // deeper, so it supplies only the mark
}

type archiving struct{ pebble.ArchiveCleaner }
