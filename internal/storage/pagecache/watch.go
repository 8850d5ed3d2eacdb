package pagecache

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Watch notices a read that the disk does not answer, among any number that it does. Reads
// are counted in two generations, and a new one begins only when the one before has ended.
type Watch struct {
	reading [2]atomic.Int64
	current atomic.Uint32
	waited  int
	// begun is set by each read, and idle counts the polls since one was.
	begun atomic.Bool
	idle  int
}

// Poll returns for how many calls in a row some read has been waiting. It is for one goroutine.
func (w *Watch) Poll() int {
	if w.idle++; w.begun.Swap(false) {
		w.idle = 0
	}
	if older := 1 - w.current.Load(); w.reading[older].Load() > 0 {
		w.waited++
	} else {
		w.waited = 0
		w.current.Store(older)
	}
	return w.waited
}

// Idle returns for how many calls of Poll in a row no read has begun. It is for the same goroutine.
func (w *Watch) Idle() int { return w.idle }

// begin returns the count that the read must leave when it ends.
func (w *Watch) begin() *atomic.Int64 {
	if !w.begun.Load() {
		w.begun.Store(true)
	}
	reading := &w.reading[w.current.Load()]
	reading.Add(1)
	return reading
}

// Wrap returns a disk whose files are watched in ReadAt and in ReadOnce, and while they are opened for reading.
func (w *Watch) Wrap(disk vfs.FS) vfs.FS { return watchedFS{disk, w} }

type watchedFS struct {
	vfs.FS
	watch *Watch
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer fs.watch.begin().Add(-1)
	return fs.watched(fs.FS.Open(name, opts...))
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.watched(fs.FS.OpenReadWrite(name, category, opts...))
}

func (fs watchedFS) watched(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs.watch}, nil
}

type watchedFile struct {
	vfs.File
	watch *Watch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watch.begin().Add(-1)
	return f.File.ReadAt(p, offset)
}
