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
}

// Poll returns for how many calls in a row some read has been waiting. It is for one goroutine.
func (w *Watch) Poll() int {
	if older := 1 - w.current.Load(); w.reading[older].Load() > 0 {
		w.waited++
	} else {
		w.waited = 0
		w.current.Store(older)
	}
	return w.waited
}

// begin returns the count that the read must leave when it ends.
func (w *Watch) begin() *atomic.Int64 {
	reading := &w.reading[w.current.Load()]
	reading.Add(1)
	return reading
}

// Wrap returns a disk whose read-only files are watched, in ReadAt and in ReadOnce.
func (w *Watch) Wrap(disk vfs.FS) vfs.FS { return watchedFS{disk, w} }

type watchedFS struct {
	vfs.FS
	watch *Watch
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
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
