package mvcc

import (
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Left alone, a flush or a compaction takes a whole core and much of the disk for
// a second, at the same moment on every replica. So each rests after every piece
// that it writes, for as long as the engine can afford to.
const (
	// mostRest is the rest for each unit of work when nothing is behind.
	mostRest = 3
	// longestRest keeps a stall of the disk from being served a second time.
	longestRest = 10 * time.Millisecond
	// Compactions rest less as L0 grows from the first depth to the second. From
	// there on they do not rest at all, and several may run.
	easySublevels, urgentSublevels = 8, 14
)

// Clock is what pacing needs.
type Clock interface {
	Mono() time.Duration
	Sleep(time.Duration)
}

// restShare returns the rest for each unit of one kind of work.
func (e *Engine) restShare(category vfs.DiskWriteCategory) float64 {
	var behind float64
	if category == forFlush { // by how full the next memtable is
		behind = 2 * (float64(e.Unflushed())/float64(e.opts.MemTableBytes) - 1)
	} else {
		behind = float64(e.depth.Load()-easySublevels) / (urgentSublevels - easySublevels)
	}
	if e.awaited.Load() > 0 {
		return 0
	}
	return mostRest * (1 - min(max(behind, 0), 1))
}

// hurry suspends the rests until its result is called.
func (e *Engine) hurry() (done func()) {
	e.awaited.Add(1)
	return func() { e.awaited.Add(-1) }
}

// compactions returns the least and the most that may run at once.
func (e *Engine) compactions() (least, most int) {
	if e.opts.Clock != nil && e.depth.Load() < urgentSublevels {
		return 1, 1
	}
	return 1, max(1, min(runtime.GOMAXPROCS(0)/2, 4))
}

// paceFS lies under tableFS, so its files are written transferBytes at a time.
type paceFS struct {
	vfs.FS
	e *Engine
}

func (fs paceFS) Unwrap() vfs.FS { return fs.FS }

func (fs paceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if clock := fs.e.opts.Clock; err == nil && clock != nil && (category == forFlush || category == forCompaction) {
		f = &pacedFile{f, fs.e, category, clock.Mono()}
	}
	return f, err
}

type pacedFile struct {
	vfs.File
	e        *Engine
	category vfs.DiskWriteCategory
	restedAt time.Duration
}

func (f *pacedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	clock := f.e.opts.Clock
	worked := clock.Mono() - f.restedAt
	if rest := time.Duration(float64(worked) * f.e.restShare(f.category)); rest > 0 {
		clock.Sleep(min(rest, longestRest))
	}
	f.restedAt = clock.Mono()
	return n, err
}
